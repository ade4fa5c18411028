package upstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
)

// newSmall returns a new node of full's process in the small picture's tree.
func newSmall(now unit.Instant, full *Upstream) *Upstream {
	u := newJoiner(now, new(sent))
	u.node.Conns.Picture, u.node.Counterpart, full.node.Counterpart = chunk.Small, full.node, u.node
	u.Pair(full)
	return u
}

func TestAViewerOfTheFullPictureIsNoJoinerInTheSmallTree(t *testing.T) {
	now := unit.Instant(time.Hour)
	full := newWatcher(now, new(sent), time.Second)
	if newSmall(now, full).standing.Joiner() {
		t.Error("it waits behind those who have never watched")
	}
}

func TestAViewerOfTheSmallPictureKeepsThatStandingAndGainsNoOther(t *testing.T) {
	now := unit.Instant(time.Hour)
	full := newJoiner(now, new(sent))
	small := newSmall(now, full)
	if !small.standing.Joiner() {
		t.Fatal("it has watched nothing, and is no joiner")
	}
	small.player.Chunks = 1
	if small.standing.Rise(); newSmall(now, full).standing.Joiner() {
		t.Error("its next node in that tree is a joiner again")
	}
	if !full.standing.Joiner() {
		t.Error("it has left the queue for the full picture")
	}
}

// Such a peer shows its room, because it may be given a place for that. It would refuse every permit.
func TestAPeerWithNoParentIssuesNoPermits(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newJoiner(now, new(sent))
	u.down.Init(u.node, u.Source())
	u.node.Limits, u.node.Rate = &local.ViewerLimits, 2*unit.Mbps
	u.node.Uplink.Measured(20*unit.Mbps, false)
	if u.down.Subtree.SelfOffer(now).Free == 0 || u.Source().CanServe(now, &wire.Attach{Intent: wire.Join}) {
		t.Fatal("it shows no room, or would take a joiner")
	}
	if permits := u.down.Subtree.Permits(now); permits > 0 {
		t.Errorf("it issues %d", permits)
	}
}
