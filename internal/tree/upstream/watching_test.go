package upstream

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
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

// The old parent brings each slice first. In the small picture, most of each second then passes with no slice at all.
func TestAViewerThatMustMoveTakesACandidateThatKeepsUp(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	candidate := dial(u, now, 4)
	u.finder.begin(now, wire.Need)
	u.finder.urgent, u.finder.attempts = true, []attempt{{link: candidate, requests: 1, granted: now}}
	u.finder.judgeTrial(now, candidate, u.node.Store.Tip(), false)
	if u.parent.link != candidate {
		t.Error("it draws the stream from both")
	}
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
	if r := u.indoors.Reception(now); r.Choked || r.Strained {
		t.Error("the line is still full, though the parent has nothing to send")
	}
	if u.parent.link.feed.head++; !u.indoors.Reception(now).Choked {
		t.Error("the line is not full, though nothing gets through")
	}
}

func TestAViewerHoldsJoinersBackForAsLongAsItLacksAParent(t *testing.T) {
	for name, c := range map[string]struct {
		late           time.Duration
		searches, want bool
	}{
		"it finds no parent":         {9 * time.Second, true, true},
		"it is late, and loses none": {5 * time.Second, false, false},
	} {
		var out sent
		now := unit.Instant(time.Hour)
		u := newWatcher(now, &out, c.late)
		u.finder.active = c.searches
		for second := range 2 * tuning.TellLateFor / time.Second {
			now, out = now.Add(time.Second), nil
			give(u, chunk.Pos(second+1), now.Add(-c.late))
			u.lateness.advance(now)
		}
		if tells := len(out) > 0 && out[0].Msg.(*wire.Ask).Late; tells != c.want {
			t.Errorf("%s: telling the origin is %v", name, tells)
		}
	}
}

// An origin whose own line sags makes both pictures late, and its children take their lines for slow.
func TestARestWaitsForTheSmallPictureOnlyIfTheLineMayHaveMadeItLate(t *testing.T) {
	now := unit.Instant(time.Hour)
	u, small := newWatcher(now, new(sent), 9*time.Second), newWatcher(now, new(sent), 4*time.Second)
	u.twin, u.node.Twin, u.rest.began = small, small.node, now
	for _, c := range []struct {
		width  Width
		choked time.Duration
		want   bool
	}{{UnknownWidth, 0, true}, {MayBeWide, time.Second, true}, {MayBeWide, 0, false}} {
		u.rest.width, small.shortfall.choked = c.width, c.choked
		if got := u.rest.awaitsSmall(now); got != c.want {
			t.Errorf("with %+v, waiting is %v", c, got)
		}
	}
}

// A candidate refuses if it is behind that time. It would otherwise send seconds that the viewer has, until the time for the move was over.
func TestAViewerThatMustMoveSaysHowFarItHasGot(t *testing.T) {
	var out sent
	now := unit.Instant(time.Hour)
	u := newWatcher(now, &out, time.Second)
	candidate := dial(u, now, 4)
	u.down.Init(u.node, u.Source())
	u.finder.urgent = true
	u.request(now, candidate, wire.Displaced)
	if m := out[len(out)-1].Msg.(*wire.Attach); m.Tip != u.node.Store.Tip().Time {
		t.Errorf("it asks with %+v", m)
	}
}

// A parent that has told a child to go serves it last, so it may seem to fail several times in one search.
func TestAViewerThatMustMoveKeepsItsSearchWhenItsParentFalters(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	relay := openAt(netip.MustParseAddrPort("203.0.113.4:7000"))
	relay.ID.Name = 4
	u.finder.begin(now, wire.Need)
	u.finder.urgent = true
	u.finder.consider(relay)
	if u.monitor.alarm(now, stuck); u.finder.intent != wire.Need || len(u.finder.queue) != 1 {
		t.Errorf("it asks for %v, and has %d candidates", u.finder.intent, len(u.finder.queue))
	}
}

// It has 3 s. Most candidates in a full tree refuse, and those behind strict routers may never answer.
func TestAViewerThatMustMoveDialsSeveralCandidatesAtOnce(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	u.finder.begin(now, wire.Displaced)
	u.finder.urgent, u.node.Position.Audience = true, 1000
	for name := range byte(maxCandidates) {
		relay := openAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, 10 + name}), 7000))
		relay.ID.Name = identity.Name(10 + name)
		u.finder.consider(relay)
	}
	if u.finder.dialMore(now); len(u.finder.attempts) < 2 {
		t.Error("it dials one at a time")
	}
	u.finder.intent = wire.Need
	for range 3 {
		now = now.Add(tuning.RedialAfter)
		u.finder.dialMore(now)
	}
	if len(u.finder.queue) > 0 {
		t.Errorf("%d candidates wait behind dials that get no answer", len(u.finder.queue))
	}
}

// While an origin's line sags, all are late, and each request in vain puts the next ones off further.
func TestRequestsThatWereInVainDoNotKeepAViewerUnderASlowParent(t *testing.T) {
	for ahead, searches := range map[chunk.Pos]bool{0: false, 2 * farAhead: true} {
		now := unit.Instant(time.Hour)
		u := newWatcher(now, new(sent), 6*time.Second)
		u.down.Init(u.node, u.Source())
		u.monitor.trouble = slow
		u.parent.link.feed.head += ahead
		u.finder.begin(now, wire.Need)
		for range 3 * vainAtOnce {
			u.finder.askedInVain(now)
		}
		relay := openAt(netip.MustParseAddrPort("203.0.113.4:7000"))
		relay.ID.Name = 4
		u.finder.consider(relay)
		if u.finder.advance(now); len(u.finder.attempts) > 0 != searches {
			t.Errorf("with its parent %d slices ahead, it has %d attempts", ahead, len(u.finder.attempts))
		}
	}
}
