package downstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/ledger"
)

// A relay that wakes from a pause reads the requests that have waited before it calls the trial off.
func TestATrialThatHasHadItsTimeStillTakesASlot(t *testing.T) {
	now := unit.Instant(time.Hour)
	d := withOneChild(now, new(picturesSent), chunk.Full, 1, 0)
	d.node.Uplink.Declare(2500 * unit.Kbps) // two slots
	joiner := &child{link: &link{Conn: new(conn.Conn)}}
	d.node.Account.Grant(now, &joiner.lease, ledger.Rank{Claim: ledger.Joining}, ledger.Adopting, &d.Children.list[0].lease)
	d.Children.add(now, joiner)
	for after, want := range map[time.Duration]bool{time.Second: true, 7 * time.Second: false} {
		orphan := bid{Children: &d.Children, Attach: &wire.Attach{Intent: wire.Need}, now: now.Add(after)}
		if orphan.hasSlot() != want {
			t.Errorf("after %v, an orphan has a slot: %v", after, !want)
		}
	}
}

func TestATrialThatHasHadItsTimeTakesOnlyOneSlot(t *testing.T) {
	now := unit.Instant(time.Hour)
	d := withOneChild(now, new(picturesSent), chunk.Full, 1, 0)
	d.node.Uplink.Declare(3500 * unit.Kbps) // three slots
	holder, joiner := d.Children.list[0], &child{link: &link{Conn: new(conn.Conn)}}
	d.node.Account.Grant(now, &joiner.lease, ledger.Rank{Claim: ledger.Joining}, ledger.Adopting, &holder.lease)
	d.Children.add(now, joiner)
	holder.lease.Invite(now)
	orphan := bid{Children: &d.Children, Attach: &wire.Attach{Intent: wire.Need}, now: now.Add(7 * time.Second)}
	if !orphan.hasSlot() {
		t.Error("two children take three slots")
	}
}
