package upstream

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
	"umbra/lab/knownbug"
)

// newWatcher returns a viewer that has played, and whose parent has sent it all that there is. Its newest slice is so late.
func newWatcher(now unit.Instant, out *sent, late time.Duration) *Upstream {
	u := newJoiner(now, out)
	u.finder.end(now)
	u.player.Chunks = 1
	u.player.Clock.Keep(now, 1)
	give(u, 0, now.Add(-late))
	u.parent.replace(dial(u, now, 3))
	return u
}

func give(u *Upstream, index chunk.Pos, signed unit.Instant) *chunk.Slice {
	s := &chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: chunk.FirstPos(1) + index, Run: 1, Time: signed}}
	u.node.Store.Add(s, false)
	return s
}

func dial(u *Upstream, now unit.Instant, name byte) *link {
	relay := openAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, name}), 7000))
	relay.ID.Name = identity.Name(name)
	l := &link{Conn: u.node.Conns.Dial(now, relay), feed: &feed{head: u.node.Store.Head(), heartbeat: &wire.Heartbeat{Path: []identity.Tag{relay.ID.Tag()}}}}
	l.Role = l
	return l
}

// Screens at one address give the full picture up if their line stays full while their directory is silent, as it is while the origin restarts.
func TestALineOnWhichNothingIsSentIsNotFull(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), 0)
	u.shortfall.choked, u.shortfall.arrivedAt = tuning.DownlinkInterval, now
	if !u.indoors.Reception(now).Choked {
		t.Fatal("the line is not full while the stream comes")
	}
	now = now.Add(tuning.SqueezedAfter)
	var seen error
	if r := u.indoors.Reception(now); r.Choked || r.Strained {
		seen = errors.New("the line is still full, though the parent has nothing to send")
	}
	knownbug.Open(t, "After a restart of the origin, a viewer at a carrier's address can take the silence for a full line, and stay on the small picture for half a minute or more.", seen)
}
