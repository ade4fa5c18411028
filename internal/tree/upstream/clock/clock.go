// Package clock keeps a viewer's clock on the origin's time. It asks along with each question for a place,
// and otherwise through the parent. It also passes the requests of the node's children and joiners on.
package clock

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/stamp"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

const (
	// maxOpen bounds the unanswered requests that a stamp is still accepted for.
	maxOpen = 12
	// An answer that takes longer than slowAnswer may set the clock that much ahead, and is asked for again.
	slowAnswer = time.Second
)

// Origin is asked for the time if none comes down the tree.
type Origin interface {
	AskOrigin(now unit.Instant, purpose wire.Purpose)
}

// Config is what a Setter works with.
type Config struct {
	Node     *local.Node
	Player   *playout.Player
	Verifier chunk.Verifier
	Line     *line.Line
	Parent   *parent.Parent
	Origin   Origin
}

// Setter sets a viewer's clock.
type Setter struct {
	Config
	Counterpart *Setter // the other picture's, or nil

	open    []timeRequest
	due     unit.Instant // when the clock should next be set
	askedAt unit.Instant
	misses  int // requests by the route since the last answer
	route   timeRoute
	refine  unit.Backoff // until a slow answer is asked for again
}

// timeRoute is the way by which requests reach the origin. Those that were lost on one say nothing about another.
type timeRoute struct {
	above *parent.Link
	run   uint64 // whose slices that parent sends
}

type timeRequest struct {
	leaf wire.Hash
	at   unit.Instant
}

// Wanted reports whether the viewer is asking for the time.
func (t *Setter) Wanted(now unit.Instant) bool {
	return now >= t.due || t.Player.Clock.Now(now) == 0 || t.Parent.Flowing(now) && !t.Parent.ClockAgrees()
}

// Doubt has the viewer ask for the time again.
func (t *Setter) Doubt(now unit.Instant) { t.due = now }

// HeardOf says that some peer knows of this run of the origin.
func (t *Setter) HeardOf(now unit.Instant, run uint64) {
	if run != t.Player.Clock.Run {
		t.due = now
	}
}

// Asking reports whether a question should ask for the time, and awaits the answer if so.
func (t *Setter) Asking(now unit.Instant, nonce uint64) bool {
	if !t.Wanted(now) {
		return false
	}
	t.open, t.askedAt = bounded.Push(t.open, timeRequest{stamp.LeafOf(nonce), now}, maxOpen), now
	return true
}

// Advance sends the requests that are due, and returns when to call it next.
func (t *Setter) Advance(now unit.Instant) unit.Instant {
	n, above := t.Node, t.Parent.Link
	if now >= n.Stamps.Due() {
		if root := n.Stamps.Seal(now); above != nil {
			n.Conns.Send(now, above.Conn, &wire.StampRequest{Leaf: root})
		}
	}
	if t.mayOverrateLag(now) {
		t.due = min(t.due, now)
	}
	if above == nil || !t.Wanted(now) {
		return n.Stamps.Due()
	}
	if tip := n.Store.Tip(); tip != nil && t.route != (timeRoute{above, tip.Run}) {
		// A viewer that plays a new run by the last one's clock may be saying that it is behind, so it cannot wait.
		if t.route = (timeRoute{above, tip.Run}); t.misses > 0 && t.Player.Admitted() && !t.Parent.ClockAgrees() {
			t.misses, t.askedAt = 0, 0
		}
	}
	pause := min(tuning.FirstRetry<<min(t.misses, 2), tuning.OrphanRetry) + 2*t.Line.Distance()
	if now.Sub(t.askedAt) >= pause {
		if t.misses > 0 {
			t.borrow(now)
		}
		nonce := n.Rand.Uint64()
		t.Asking(now, nonce)
		n.Conns.Send(now, above.Conn, &wire.StampRequest{Leaf: stamp.LeafOf(nonce)})
		// An ancestor may be holding the answers back. If the stream has stopped too, the origin is more likely away.
		// A joiner cannot skip a gap without the time. It then changes parents too often for an answer to come down the tree.
		stranded := t.Player.Clock.Now(now) == 0 && n.Store.Head() != 0 && now.Sub(t.Parent.ProgressAt) > tuning.StuckAfter
		if t.misses++; stranded || t.misses > tuning.MaxRequests && t.Parent.Flowing(now) {
			t.Origin.AskOrigin(now, wire.ToLookAround)
		}
	}
	return min(n.Stamps.Due(), t.askedAt.Add(pause))
}

// mayOverrateLag reports whether all answers have been slow, and it is time to try for a quick one. On a full line that would only add to the queue.
func (t *Setter) mayOverrateLag(now unit.Instant) bool {
	c := &t.Player.Clock
	return c.Margin() > slowAnswer && now.Sub(c.SetAt()) >= tuning.LastRetry && t.Player.Lateness(now) > slowAnswer && t.Parent.Flowing(now) && !t.Line.Shortfall.Full()
}

// borrow takes the other picture's time, if the viewer says that it is behind only because it goes by another run's clock.
// The other picture may have had its answer before this stream began, which is too early for overhear.
func (t *Setter) borrow(now unit.Instant) {
	played, tip := t.Player.Newest(), t.Node.Store.Tip()
	if t.Node.Counterpart == nil || t.Counterpart == nil || played == nil || tip == nil || t.Player.State() != playout.Behind || t.Parent.ClockAgrees() {
		return
	}
	other := &t.Counterpart.Player.Clock
	if other.Run == played.Run && other.Run == tip.Run && other.Now(now).Sub(played.Time) <= playout.MaxLag {
		t.Player.Clock.SetBy(other)
		t.due = now // as in overhear
	}
}

// OnStamp sets the clock, if the stamp answers the viewer's own request, and otherwise passes it on.
func (t *Setter) OnStamp(now unit.Instant, m *wire.Stamp) (set bool) {
	n := t.Node
	i := slices.IndexFunc(t.open, func(r timeRequest) bool { return r.leaf == m.Leaf })
	if i < 0 {
		n.Stamps.Answer(now, &n.Conns, m)
		return false
	}
	// The time is taken to have been signed the moment that it was asked for, so holding it back cannot make old video look live.
	asked, signed := t.open[i].at, &m.Time
	if !stamp.Valid(m, t.Verifier) || !t.Player.Clock.Set(now, asked, signed.Time, signed.Run) {
		return false
	}
	t.open, t.misses, t.due = slices.Delete(t.open, 0, i+1), 0, now.Add(unit.Jitter(n.Rand, tuning.ClockEvery))
	if now.Sub(asked) > slowAnswer && t.refine < unit.Backoff(tuning.LastRetry) {
		t.due = now.Add(t.refine.Next(n.Rand, time.Second, tuning.LastRetry))
	}
	n.Conns.OriginID = signed.Origin
	if t.Counterpart != nil {
		t.Counterpart.overhear(now, asked, signed)
	}
	return true
}

// overhear takes a verified answer to the other picture's request, if this one's stream comes from that run and still lacks its time.
// It also takes a quick answer in place of slow ones.
func (t *Setter) overhear(now, asked unit.Instant, signed *wire.SignedTime) {
	if c := &t.Player.Clock; c.Run == signed.Run && c.Margin() > slowAnswer && now.Sub(asked) <= slowAnswer {
		c.Set(now, asked, signed.Time, signed.Run)
	} else if tip := t.Node.Store.Tip(); tip != nil && tip.Run == signed.Run && !t.Parent.ClockAgrees() {
		t.Player.Clock.Set(now, asked, signed.Time, signed.Run)
		t.due = now // only its own answer names the origin and brings its tree's bulletin
	}
}
