package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/stamp"
	"umbra/internal/tuning"
)

// timekeeper keeps the viewer's clock on the origin's time. It asks along with each question for a place,
// and otherwise through the parent. It also passes the requests of the node's children and joiners on.
type timekeeper struct {
	u       *Upstream
	open    []timeRequest
	due     unit.Instant // when the clock should next be set
	askedAt unit.Instant
	misses  int // requests by the route since the last answer
	route   timeRoute
	refine  unit.Backoff // until a slow answer is asked for again
}

// timeRoute is the way by which requests reach the origin. Those that were lost on one say nothing about another.
type timeRoute struct {
	parent *link
	run    uint64 // whose slices that parent sends
}

type timeRequest struct {
	leaf wire.Hash
	at   unit.Instant
}

// agrees reports whether the clock was set by the run whose slices are coming.
func (t *timekeeper) agrees() bool {
	tip := t.u.node.Store.Tip()
	return tip != nil && tip.Run == t.u.player.Clock.Run
}

func (t *timekeeper) wanted(now unit.Instant) bool {
	return now >= t.due || t.u.player.Clock.Now(now) == 0 || t.u.monitor.flowing(now) && !t.agrees()
}

// heardOf says that some peer knows of this run of the origin.
func (t *timekeeper) heardOf(now unit.Instant, run uint64) {
	if run != t.u.player.Clock.Run {
		t.due = now
	}
}

// asking reports whether a question should ask for the time, and awaits the answer if so.
func (t *timekeeper) asking(now unit.Instant, nonce uint64) bool {
	if !t.wanted(now) {
		return false
	}
	t.open, t.askedAt = bounded.Push(t.open, timeRequest{stamp.LeafOf(nonce), now}, maxOpenQuestions), now
	return true
}

func (t *timekeeper) advance(now unit.Instant) unit.Instant {
	u, n, parent := t.u, t.u.node, t.u.parent.link
	if now >= n.Stamps.Due() {
		if root := n.Stamps.Seal(now); parent != nil {
			n.Conns.Send(now, parent.Conn, &wire.StampRequest{Leaf: root})
		}
	}
	if parent == nil || !t.wanted(now) {
		return n.Stamps.Due()
	}
	if tip := n.Store.Tip(); tip != nil && t.route != (timeRoute{parent, tip.Run}) {
		// A viewer that plays a new run by the last one's clock may be saying that it is behind, so it cannot wait.
		if t.route = (timeRoute{parent, tip.Run}); t.misses > 0 && u.player.Admitted() && !t.agrees() {
			t.misses, t.askedAt = 0, 0
		}
	}
	pause := min(tuning.FirstRetry<<min(t.misses, 2), tuning.OrphanRetry) + 2*u.line.distance()
	if now.Sub(t.askedAt) >= pause {
		nonce := n.Rand.Uint64()
		t.asking(now, nonce)
		n.Conns.Send(now, parent.Conn, &wire.StampRequest{Leaf: stamp.LeafOf(nonce)})
		// An ancestor may be holding the answers back. If the stream has stopped too, the origin is more likely away.
		// A joiner cannot skip a gap without the time. It then changes parents too often for an answer to come down the tree.
		stranded := u.player.Clock.Now(now) == 0 && n.Store.Head() != 0 && now.Sub(u.monitor.progressAt) > tuning.StuckAfter
		if t.misses++; stranded || t.misses > tuning.MaxRequests && u.monitor.flowing(now) {
			u.asker.askOrigin(now, wire.ToLookAround)
		}
	}
	return min(n.Stamps.Due(), t.askedAt.Add(pause))
}

// onStamp sets the clock, if the stamp answers the viewer's own request, and otherwise passes it on.
func (t *timekeeper) onStamp(now unit.Instant, m *wire.Stamp) {
	u, n := t.u, t.u.node
	i := slices.IndexFunc(t.open, func(r timeRequest) bool { return r.leaf == m.Leaf })
	if i < 0 {
		n.Stamps.Answer(now, &n.Conns, m)
		return
	}
	// The time is taken to have been signed the moment that it was asked for, so holding it back cannot make old video look live.
	asked, signed, first := t.open[i].at, &m.Time, u.player.Clock.Now(now) == 0
	if !stamp.Valid(m, u.verifier) || !u.player.Clock.Set(now, asked, signed.Time, signed.Run) {
		return
	}
	t.open, t.misses, t.due = slices.Delete(t.open, 0, i+1), 0, now.Add(unit.Jitter(n.Rand, tuning.ClockEvery))
	if now.Sub(asked) > time.Second && t.refine < unit.Backoff(tuning.LastRetry) { // the clock may be that much ahead
		t.due = now.Add(t.refine.Next(n.Rand, time.Second, tuning.LastRetry))
	}
	n.Conns.OriginID = signed.Origin
	if u.twin != nil {
		u.twin.timekeeper.overhear(now, asked, signed)
	}
	if first {
		u.counter.onTime(now)
	}
	if n.Bulletins.Answered(&signed.Bulletin) {
		u.followBulletin()
	}
}

// overhear takes a verified answer to the other picture's request, if this one's stream comes from that run and still lacks its time.
func (t *timekeeper) overhear(now, asked unit.Instant, signed *wire.SignedTime) {
	if tip := t.u.node.Store.Tip(); tip != nil && tip.Run == signed.Run && !t.agrees() {
		t.u.player.Clock.Set(now, asked, signed.Time, signed.Run)
		t.due = now // only its own answer names the origin and brings its tree's bulletin
	}
}
