// Package finder drives a viewer's state machine. It starts the search for a parent that each event calls for,
// steers it, and ends it with a new parent. That is always delivering before the old one is let go.
package finder

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/building"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/measure"
	"umbra/internal/tree/upstream/ask"
	"umbra/internal/tree/upstream/booking"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tree/upstream/standing"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Viewer is what a Finder needs from the parts of a viewer that are above it.
type Viewer interface {
	HearsOfSmall() bool
	// Adopting says that the peer on l is about to become the parent.
	Adopting(now unit.Instant, l *parent.Link)
	// OnHeartbeat takes the first heartbeat of a new parent.
	OnHeartbeat(now unit.Instant, l *parent.Link, m *wire.Heartbeat)
}

// Config is what a Finder works with.
type Config struct {
	Node     *local.Node
	Player   *playout.Player
	Down     *downstream.Downstream
	State    *state.Machine
	Line     *line.Line
	Parent   *parent.Parent
	Standing *standing.Standing
	Asker    *ask.Asker
	Standby  *booking.Standby
	Guide    *building.Guide
	Viewer   Viewer
}

// Finder is the search for a parent.
type Finder struct {
	Config
	search.Search
	Meter       *measure.Meter
	Counterpart *playout.Player // the other picture's, or nil

	// These belong to the search that is under way.
	retryAt  unit.Instant // when the fallbacks are next tried
	backoff  unit.Backoff
	outpaced bool // a peer has had slices that this node lacks

	// These belong to the present parent.
	recovering bool          // it is doing better than its Trouble says
	lead       time.Duration // how far ahead a rescuer must be
	rescuedBy  bool          // it took the node in as an orphan
	onTrialAt  unit.Instant  // since when it has said that the node is on trial; zero if it does not

	stayUntil  unit.Instant // the node does not move by choice before this
	pauseUntil unit.Instant // no trial starts before this, unless the node is cut off
	vainUntil  unit.Instant // each request that was in vain puts this off by vainEvery
	roomAt     unit.Instant // when the node next offers to make room
	vacateAt   unit.Instant // when it may next ask for a place to that end
	feederAt   unit.Instant // when it may next dial a neighbour
	refuge     refuge

	vacateBackoff unit.Backoff // of a relay below a phone
}

// Init prepares f, which must not be copied afterwards, and starts to join.
func (f *Finder) Init(now unit.Instant, c Config, meter *measure.Meter) {
	*f = Finder{Config: c, Meter: meter, Search: search.New(c.Node, c.Line, c.Asker, f)}
	f.State.BecomeJoining(now)
}

// Join starts a search that needs a permit.
func (f *Finder) Join(now unit.Instant) {
	f.State.BecomeJoining(now)
	f.restart(now)
}

// Rescue starts a search for a parent that has failed. A viewer that must move and is in need already keeps its candidates and its claim.
func (f *Finder) Rescue(now unit.Instant) {
	if f.State.InNeed() && f.State.Pressed() {
		f.backoff, f.retryAt = 0, now
		return
	}
	f.State.BecomeOrphaned(now)
	f.restart(now)
}

// move starts a search for a place that is no better than the present one.
func (f *Finder) move(now unit.Instant) {
	f.State.BecomeMoving(now, wire.Displaced)
	f.restart(now)
}

func (f *Finder) restart(now unit.Instant) {
	f.Reset()
	f.backoff, f.retryAt, f.outpaced = 0, now, false
}

// need lets the search take a newer leaf's place.
func (f *Finder) need(now unit.Instant) {
	f.State.BecomeInNeed()
	f.retryAt = now
}

// settle ends the search, and closes the connections that it opened.
func (f *Finder) settle(now unit.Instant) {
	f.State.BecomePlaced(f.Node.Position.OnTrial)
	for f.Queue = nil; len(f.Attempts) > 0; {
		f.abandon(now, f.Attempts[0].Link)
	}
}

// leave gives up the node's place, and sends its children away. The caller then has it join or rest.
func (f *Finder) leave(now unit.Instant) { f.leaveWith(now, &wire.Bye{}) }

func (f *Finder) leaveWith(now unit.Instant, bye *wire.Bye) {
	f.Down.HandOver(now)
	f.Parent.Trouble = parent.Silent // so the parent is not reported as having failed
	f.Node.Conns.CloseWith(now, f.Parent.Link.Conn, bye)
	f.Parent.Last = wire.Contact{}
	f.settle(now)
	f.State.Release()
}

// Rest gives up the viewer's place, or its search for one.
func (f *Finder) Rest(now unit.Instant) {
	if f.Parent.Link != nil {
		f.leave(now)
	}
	f.settle(now)
	f.Standby.EndSearch(now)
	f.Standby.Cancel(now)
	f.State.BecomeResting()
}

// adopt makes l the parent, and only then lets the old one go.
func (f *Finder) adopt(now unit.Instant, l *parent.Link) {
	n, trouble := f.Node, f.Parent.Trouble
	if l.Peer.Features.Has(wire.FeedsLeaves) && f.Down.Children.Len() > 0 { // it has taken a child since it asked
		f.abandon(now, l)
		return
	}
	if !f.Parent.Last.ID.IsZero() {
		f.countMove()
	}
	f.Viewer.Adopting(now, l)
	if trouble != parent.Healthy || f.State.Pressed() {
		n.Position.CalmUntil = now.Add(tuning.CalmFor)
	}
	f.Forget(l)
	f.Standby.Release(l)
	old := f.Parent.Replace(now, l)
	f.recovering, f.lead, f.rescuedBy = false, 0, f.State.Is(state.Orphaned)
	f.settle(now)
	f.State.Release()
	f.pauseOnSlowLine(now)
	f.backoff, f.retryAt = 0, 0
	f.Stay(now)
	// The peer that gives way to this node gets a slot here, or else the one that this node leaves.
	// While room is short that one is kept in any case, because this node must go back if the peer cannot move.
	keepOld := l.Feed.Swap && (f.Down.Children.Staying() >= n.Slots() || n.Position.Short != 0)
	if old != nil {
		if trouble == parent.Stuck || trouble == parent.Slow {
			f.Parent.Avoid(now, old)
		}
		n.Conns.CloseWith(now, old.Conn, &wire.Bye{Failed: trouble == parent.Stuck, Swap: keepOld})
	}
	f.Viewer.OnHeartbeat(now, l, l.Feed.Heartbeat)
	f.Standby.ParentChanged(now)
	n.Rounds.Now(now)
}

func (f *Finder) countMove() {
	c := &f.Node.Counters
	c.Moves++
	switch f.State.Intent() {
	case wire.Climb:
		c.Climbs++
	case wire.Displaced:
		c.Displaced++
	default:
		c.Rescues++
	}
}
