package rest

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
)

// An origin whose own line sags makes both pictures late, and its children take their lines for slow.
func TestARestWaitsForTheSmallPictureOnlyIfTheLineMayHaveMadeItLate(t *testing.T) {
	now := unit.Instant(time.Hour)
	small := &Rest{Config: Config{Player: new(playout.Player), Line: new(line.Line), Parent: &parent.Parent{Link: new(parent.Link)}}}
	small.Player.Clock.Keep(now, 1)
	small.Player.Store.Add(&chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: chunk.FirstPos(1), Run: 1, Time: now.Add(-4 * time.Second)}}, false)
	r := Rest{Config: Config{Node: &local.Node{Counterpart: new(local.Node)}}, Counterpart: small, began: now}
	for _, c := range []struct {
		width   line.Width
		choked  time.Duration
		overTCP bool
		want    bool
	}{{line.UnknownWidth, 0, false, true}, {line.MayBeWide, time.Second, false, true}, {line.MayBeWide, 0, false, false}, {line.MayBeWide, 0, true, true}} {
		r.Node.Conns.NAT = &nat.Reachability{Traits: func() nat.Traits { return nat.Traits{OverTCP: c.overTCP} }}
		r.Width, small.Line.Shortfall.Choked = c.width, c.choked
		if got := r.awaitsSmall(now); got != c.want {
			t.Errorf("with %+v, waiting is %v", c, got)
		}
	}
}
