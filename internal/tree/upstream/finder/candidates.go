package finder

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Intent implements search.Owner.
func (f *Finder) Intent() wire.Intent { return f.State.Intent() }

// Wants implements search.Owner.
func (f *Finder) Wants(id identity.ID, atOrigin bool) bool {
	// After a takeover it may be long before a server learns the new origin's name, and it cannot wait for that to climb there.
	return !f.Guide.StayIn && (f.Parent.Acceptable(id, atOrigin) || id.IsZero() && atOrigin && f.Node.BelongsAtTop())
}

// Dials implements search.Owner.
func (f *Finder) Dials() (atOnce, most int) {
	n, m := f.Node, f.State
	atOnce, most = 2*f.Breadth(), search.MaxAttempts
	switch m.State() {
	case state.Joining, state.Queued:
		if n.Small() && n.Conns.NAT.Traits().Browser { // it has no picture, and each dial takes over a second
			atOnce++
		}
		if f.Asker.Hurried() {
			atOnce += 2
		}
	case state.Orphaned:
		if m.InNeed() && m.Pressed() { // dials that go unanswered would otherwise use up its time to move
			most *= 2
		}
	default:
		// In a crowd, others have usually taken a place by the time that a viewer which must move asks for it.
		if !m.Pressed() || m.Intent() == wire.Climb || n.Position.Audience < tuning.SmallAudience {
			atOnce = 1
		}
	}
	return atOnce, most
}

// Waits implements search.Owner. A joiner that brings room can take a weaker peer's place only once
// its upload is measured, and it prefers such a place to a much lower one that happened to answer first.
func (f *Finder) Waits(now unit.Instant, i int) bool {
	l := f.Attempts[i].Link
	switch {
	case f.Standing.Returns(now): // it had no place indoors, and its own slot comes before one that an orphan could use
		return l.Peer.ID != f.Parent.Last.ID && slices.ContainsFunc(f.Attempts, func(a search.Attempt) bool {
			return a.Link.Peer.ID == f.Parent.Last.ID && a.Link.Dialling() && !a.Unanswered(now)
		})
	case f.Guide.Pause && !l.Indoors():
		return true
	case !f.State.Joins():
		return false
	case f.Asker.ExpectsSlots() && f.Meter.Running():
		return true
	}
	return f.Node.SafeSlots() > 0 && slices.ContainsFunc(f.Attempts[:i], func(a search.Attempt) bool {
		return a.Link.Dialling() && !a.Unanswered(now) && int(a.Link.Peer.Depth)+tuning.LeastLevelsGained <= int(l.Peer.Depth)
	})
}

// Ask implements search.Owner. It asks the peer on l for the stream.
func (f *Finder) Ask(now unit.Instant, l *parent.Link) {
	n, pressed, trouble := f.Node, f.State.Pressed(), f.Parent.Trouble
	m := f.Standing.Attach(now, l, f.Intent())
	m.Head, m.Want = f.Parent.Want(now)
	// A parent that has told this node to go has not failed by falling silent, so its own slot is not free.
	m.Lead, m.Silent = f.lead, trouble == parent.Silent && !pressed
	if f.State.Joins() && !n.Small() {
		m.Played = f.Player.Played
	}
	m.MaySkip, m.Permit, m.Newcomer = f.MaySkip(now), l.Peer.Permit, f.Standing.Joiner()
	if f.State.InNeed() && l.Peer.ID == n.Conns.OriginID {
		m.Ticket = f.Parent.Ticket
	}
	// While the parent delivers, a trial with a peer that is behind cannot succeed, and would use up the time for a move.
	if m.Head != 0 && (!f.State.Is(state.Orphaned) && (!pressed || trouble == parent.Healthy) || n.Narrow) {
		m.Tip = n.Store.Tip().Time
	}
	if m.Head != 0 && f.Player.TwoOrigins { // whatever the intent, the other may be in a later epoch
		m.From = f.Player.NextBegan()
	}
	m.Downlink = f.Line.StartRate(now)
	if l.Feed == nil {
		l.Feed = new(parent.Feed)
	}
	n.Conns.Send(now, l.Conn, m)
}

// GaveUp implements search.Owner.
func (f *Finder) GaveUp(now unit.Instant, a *search.Attempt) {
	l := a.Link
	if a.Granted != 0 {
		if f.Parent.Avoid(now, l); l.Feed.Fed {
			f.pauseUntil = now.Add(tuning.TrialPause)
		}
		f.pauseOnSlowLine(now)
	}
	if f.State.Joins() && f.Asker.KnowsNAT() && !f.Line.Shortfall.Strained() {
		f.Asker.PermitFailed(l.Peer.ID)
	}
	f.Parent.Fallbacks.Remove(l.Peer.ID)
}

// abandon takes a connection out of the search. The standby's goes back to being that.
func (f *Finder) abandon(now unit.Instant, l *parent.Link) {
	if l != f.Standby.Link {
		f.Node.Conns.Close(now, l.Conn)
		return
	}
	asked := f.Awaits(l)
	f.Forget(l)
	if l.Feed = nil; asked {
		f.Standby.Ask(now, l)
	}
}

// Answered takes the reply of a candidate that the search awaits.
func (f *Finder) Answered(now unit.Instant, l *parent.Link, m *wire.Reply) {
	switch {
	case m.Answer != wire.Granted:
		f.Node.Counters.Refusals++
		if m.Answer == wire.Stale && f.Parent.Trouble == parent.Slow {
			f.askedInVain(now)
		}
		f.outpaced = f.outpaced || m.Answer == wire.Full
		if m.Answer == wire.Stale && f.Parent.Trouble == parent.Starved {
			f.Queue = nil // others have nothing newer either, so the break is further up
		} else if f.State.Intent() != wire.Climb {
			f.Consider(m.Offers...)
		}
		f.abandon(now, l)
	case m.Heartbeat == nil || !l.ValidPath(m.Heartbeat.Path, f.Node.ID):
		f.Node.Conns.Close(now, l.Conn)
	default:
		l.Feed.Heartbeat, l.Feed.Swap, f.AttemptOn(l).Granted = m.Heartbeat, m.Swap, now
		// A trial takes the stream twice, which a narrow line cannot carry. It also guards against
		// too little when the parent is failing and the node is a leaf, or the candidate is the origin.
		safe := f.Down.Children.Len() == 0 || l.Peer.ID == f.Node.Conns.OriginID
		if f.State.Joins() || f.Node.Narrow || safe && f.Parent.Trouble != parent.Healthy {
			f.adopt(now, l)
		}
	}
}

// JudgeTrial moves to a candidate that has shown that it can do the job. An orphan needs a slice that
// it lacked, which none of its descendants can have. While the old parent still delivers, keeping up with it is enough.
func (f *Finder) JudgeTrial(now unit.Instant, l *parent.Link, slice *chunk.Slice, progress bool) {
	if a := f.AttemptOn(l); a == nil || a.Granted == 0 {
		return
	}
	n := f.Node
	stillFed := now.Sub(f.Parent.ProgressAt) < n.Tuning.Silence && l.Feed.Head > n.Store.Head()
	closeEnough := tuning.CloseEnough
	// A move that the parent has asked for stays a planned one while that parent delivers, however long the search has taken.
	planned := f.State.Intent() == wire.Displaced || f.State.Pressed() && f.Parent.Trouble == parent.Healthy
	if planned { // the stream makes a round trip to a far successor, so that can never draw level with the old parent
		closeEnough += tuning.Distance(l.RTT)
	}
	if progress || (planned || !f.State.Is(state.Orphaned) || stillFed) && n.Store.Tip().Time.Sub(slice.Time) < closeEnough {
		f.adopt(now, l)
	}
}

// Report reports to the candidates that are on trial.
func (f *Finder) Report(now unit.Instant) {
	for _, a := range f.Attempts {
		if a.Granted != 0 {
			f.Parent.Report(now, a.Link, nil)
		}
	}
}

// Nack asks the parent and the candidates for lost datagrams again, and returns when that is next due.
func (f *Finder) Nack(now unit.Instant) unit.Instant {
	next := f.Parent.Nack(now, f.Parent.Link)
	for _, a := range f.Attempts {
		next = min(next, f.Parent.Nack(now, a.Link))
	}
	return next
}
