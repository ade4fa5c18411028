package upstream

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// newWatcher returns a viewer that has played, and whose parent has sent it all that there is. Its newest slice is so late.
func newWatcher(now unit.Instant, out *sent, late time.Duration) *Upstream {
	u := newJoiner(now, out)
	u.state.BecomePlaced(false)
	u.player.Chunks = 1
	u.player.Clock.Keep(now, 1)
	give(u, 0, now.Add(-late))
	u.parent.Replace(now, dial(u, now, 3))
	return u
}

func give(u *Upstream, index chunk.Pos, signed unit.Instant) *chunk.Slice {
	s := &chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: chunk.FirstPos(1) + index, Run: 1, Time: signed}}
	u.node.Store.Add(s, false)
	return s
}

func dial(u *Upstream, now unit.Instant, name byte) *parent.Link {
	relay := search.OpenAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, name}), 7000))
	relay.ID.Name = identity.Name(name)
	l := parent.Dial(now, &u.node.Conns, relay)
	l.Feed = &parent.Feed{Head: u.node.Store.Head(), Heartbeat: &wire.Heartbeat{Path: []identity.Tag{relay.ID.Tag()}}}
	return l
}

// inNeed makes u an orphan that will soon lose chunks.
func inNeed(u *Upstream, now unit.Instant) {
	u.state.BecomeOrphaned(now)
	u.state.BecomeInNeed()
}

// The old parent brings each slice first. In the small picture, most of each second then passes with no slice at all.
func TestAViewerThatMustMoveTakesACandidateThatKeepsUp(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	candidate := dial(u, now, 4)
	inNeed(u, now)
	u.state.Press(now)
	u.finder.Attempts = []search.Attempt{{Link: candidate, Requests: 1, Granted: now}}
	u.finder.JudgeTrial(now, candidate, u.node.Store.Tip(), false)
	if u.parent.Link != candidate {
		t.Error("it draws the stream from both")
	}
}

// Screens at one address give the full picture up if their line stays full while their directory is silent, as it is while the origin restarts.
func TestALineOnWhichNothingIsSentIsNotFull(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), 0)
	u.line.Shortfall.Choked, u.line.Shortfall.ArrivedAt = tuning.DownlinkInterval, now
	if !(viewer{u}).Reception(now).Choked {
		t.Fatal("the line is not full while the stream comes")
	}
	now = now.Add(tuning.SqueezedAfter)
	if r := (viewer{u}).Reception(now); r.Choked || r.Strained {
		t.Error("the line is still full, though the parent has nothing to send")
	}
	if u.parent.Link.Feed.Head++; !(viewer{u}).Reception(now).Choked {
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
		if c.searches {
			u.state.BecomeOrphaned(now)
		}
		for second := range 2 * tuning.TellLateFor / time.Second {
			now, out = now.Add(time.Second), nil
			give(u, chunk.Pos(second+1), now.Add(-c.late))
			u.tellLate(now)
		}
		if tells := len(out) > 0 && out[0].Msg.(*wire.Ask).Late; tells != c.want {
			t.Errorf("%s: telling the origin is %v", name, tells)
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
	u.finder.OnLeave(now, u.parent.Link, &wire.Leave{Search: true})
	u.finder.Ask(now, candidate)
	if m := out[len(out)-1].Msg.(*wire.Attach); m.Tip != u.node.Store.Tip().Time {
		t.Errorf("it asks with %+v", m)
	}
}

// A parent that has told a child to go serves it last, so it may seem to fail several times in one search.
func TestAViewerThatMustMoveKeepsItsSearchWhenItsParentFalters(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	relay := search.OpenAt(netip.MustParseAddrPort("203.0.113.4:7000"))
	relay.ID.Name = 4
	inNeed(u, now)
	u.state.Press(now)
	u.finder.Consider(relay)
	u.parent.Link.Feed.Head++
	u.finder.Watch(now)
	now = now.Add(5 * time.Second)
	u.parent.Link.HeardAt = now
	if u.finder.Watch(now); u.parent.Trouble != parent.Stuck || !u.state.InNeed() || len(u.finder.Queue) != 1 {
		t.Errorf("its parent is %v, it asks for %v, and has %d candidates", u.parent.Trouble, u.state.Intent(), len(u.finder.Queue))
	}
}

// It has 3 s. Most candidates in a full tree refuse, and those behind strict routers may never answer.
func TestAViewerThatMustMoveDialsSeveralCandidatesAtOnce(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newWatcher(now, new(sent), time.Second)
	u.state.BecomeMoving(now, wire.Displaced)
	u.state.Press(now)
	u.node.Position.Audience = 1000
	for name := range byte(search.MaxCandidates) {
		relay := search.OpenAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, 10 + name}), 7000))
		relay.ID.Name = identity.Name(10 + name)
		u.finder.Consider(relay)
	}
	if u.finder.Proceed(now); len(u.finder.Attempts) < 2 {
		t.Error("it dials one at a time")
	}
	u.state.BecomeInNeed()
	for range 3 {
		now = now.Add(tuning.RedialAfter)
		u.finder.Proceed(now)
	}
	if len(u.finder.Queue) > 0 {
		t.Errorf("%d candidates wait behind dials that get no answer", len(u.finder.Queue))
	}
}

// While an origin's line sags, all are late, and each request in vain puts the next ones off further.
func TestRequestsThatWereInVainDoNotKeepAViewerUnderASlowParent(t *testing.T) {
	for ahead, searches := range map[chunk.Pos]bool{0: false, 160: true} {
		now := unit.Instant(time.Hour)
		u := newWatcher(now, new(sent), 6*time.Second)
		u.down.Init(u.node, u.Source())
		u.parent.Trouble = parent.Slow
		u.parent.Link.Feed.Head += ahead
		inNeed(u, now)
		for range 12 {
			u.finder.Answered(now, dial(u, now, 5), &wire.Reply{Answer: wire.Stale})
		}
		relay := search.OpenAt(netip.MustParseAddrPort("203.0.113.4:7000"))
		relay.ID.Name = 4
		u.finder.Consider(relay)
		if u.finder.Advance(now); len(u.finder.Attempts) > 0 != searches {
			t.Errorf("with its parent %d slices ahead, it has %d attempts", ahead, len(u.finder.Attempts))
		}
	}
}
