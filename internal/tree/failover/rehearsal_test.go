package failover

import (
	"net/netip"
	"testing"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

func TestARehearsalsViewerIsNoWitnessOfTheOtherOriginsSilence(t *testing.T) {
	const show, rehearsal = 1, 2
	viewer := netip.MustParseAddrPort("198.51.100.1:7400")
	for _, small := range []bool{false, true} {
		for broadcast, want := range map[wire.BroadcastTag]int{show: 1, rehearsal: 0} {
			b := newLoneBackup()
			b.cfg.Broadcast = show
			b.feed("abcde")
			ask := &wire.Ask{Purpose: wire.ToReattach, Self: wire.Contact{ID: identity.ID{Name: 7}}, Broadcast: broadcast}
			if small {
				b.WitnessOfSmall(b.now, viewer, ask)
			} else {
				b.onAsk(b.now, viewer, ask)
			}
			if got := len(b.evidence.witnesses); got != want {
				t.Errorf("a viewer of broadcast %d, small %t, makes %d witnesses", broadcast, small, got)
			}
		}
	}
}
