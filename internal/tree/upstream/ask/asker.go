// Package ask puts a viewer's questions to entry peers, servers and the origin: for a place, for its own address, and for news.
// It decides whom to ask and when. Package finder tries the places that the answers name.
package ask

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/building"
	"umbra/internal/tree/census"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/standing"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Viewer is what an Asker needs from the parts of a viewer that are above it.
type Viewer interface {
	// Fill adds to a question what others have to ask or tell.
	Fill(now unit.Instant, m *wire.Ask, toOrigin bool)
	// Waitlisted reports whether the viewer waits for an opening, and asks nobody for a place.
	Waitlisted(now unit.Instant) bool
	HearsOfSmall() bool
}

// Config is what an Asker works with.
type Config struct {
	Node     *local.Node
	Player   *playout.Player
	Verifier chunk.Verifier
	State    *state.Machine
	Line     *line.Line
	Parent   *parent.Parent
	Standing *standing.Standing
	Guide    *building.Guide
	Viewer   Viewer
}

// Asker asks entry peers one after another, and the origin at a pace of its own, so no entry peer can hold it up for long.
type Asker struct {
	Config
	pace
	questions
	origins
	entryPeers
	answers
	address
	supply
}

// pace is when the viewer next asks for a place.
type pace struct {
	origin, entry turn
	referrals     int  // followed since the last question was wanted
	spread        bool // the question to the origin has been put off once
	// The rescue that began at rescueOf may next ask at rescueAt.
	rescueOf, rescueAt unit.Instant
	urgent             bool
	topAt              unit.Instant // when a hidden origin's server may next ask it out of turn
	quietUntil         unit.Instant // see darkPause

	expectedSlots int  // the least that the measurement under way will give
	hurried       bool // the next question is for open relays
	hurriedOnce   bool // no later one will be
}

// turn is when the origin, or the next entry peer, is asked.
type turn struct {
	due       unit.Instant // zero if no question is wanted
	notBefore unit.Instant
	backoff   unit.Backoff
}

func (t *turn) ask(at unit.Instant) {
	if at = max(at, t.notBefore); t.due == 0 || t.backoff == 0 {
		t.due = min(at, cmp.Or(t.due, at))
	}
}

// AskSoon asks as soon as the last answers allow. A joiner tries entry peers first, unless only the origin has permits for it.
func (a *Asker) AskSoon(now unit.Instant) {
	originAt := now
	if len(a.entries) > 0 {
		a.entry.ask(now)
		if a.State.Intent() == wire.Join && !a.guesses {
			originAt = max(now, a.State.Began().Add(tuning.EntriesFirst+2*a.setupTime()))
		}
	}
	a.origin.ask(originAt)
}

// setupTime returns how much longer the node takes to reach a new peer than one datagram does.
func (a *Asker) setupTime() time.Duration {
	if a.Node.Conns.NAT.Traits().Browser {
		return tuning.ProgramSetup
	}
	return 0
}

// AskForRescue asks for candidates, less often as the rescue goes on. When the origin fails, everyone runs out
// of slices at once, so viewers that have no sign of the stream elsewhere spread their questions by the size of the audience.
func (a *Asker) AskForRescue(now unit.Instant, urgent, hasStandby bool) {
	began := a.State.Began()
	pause := min(now.Sub(began)/tuning.WaitPerRetry, tuning.OrphanRetry/2)
	if !urgent {
		pause = tuning.OrphanRetry + a.CrowdDelay()
		if !hasStandby && len(a.Parent.Fallbacks.All()) == 0 {
			pause = min(pause, tuning.LastRetry) // a parent that names nobody else may also be lying about the audience
		}
	}
	switch {
	case a.rescueOf != began && !urgent:
		a.rescueAt = now.Add(pause / 2)
	case a.rescueOf != began || now >= a.rescueAt || a.rescueAt > now.Add(2*pause) && urgent:
		a.rescueAt = now.Add(pause)
		a.AskSoon(now)
	}
	a.rescueOf, a.urgent = began, urgent
}

// CrowdDelay returns a random delay that spreads a question which the whole audience has.
func (a *Asker) CrowdDelay() time.Duration {
	n := a.Node
	return time.Duration(n.Rand.Float64() * float64(n.Position.Audience) / tuning.CrowdRate * float64(time.Second))
}

// ExpectSlots lets a joiner leave the queue on a rough upload figure, while the exact one is being taken.
func (a *Asker) ExpectSlots(now unit.Instant, slots int) {
	if a.State.TurnedAway() && a.expectedSlots == 0 && slots > 0 {
		a.expectedSlots = slots
		a.skipQueue(now)
	}
}

// SlotsKnown makes a queued joiner that brings room ask at once.
func (a *Asker) SlotsKnown(now unit.Instant) {
	if asked := a.expectedSlots > 0 && len(a.open) > 0; a.State.TurnedAway() && a.Node.SafeSlots() > 0 && !asked {
		a.skipQueue(now)
	}
	a.expectedSlots = 0
}

func (a *Asker) skipQueue(now unit.Instant) {
	a.origin, a.entry, a.referrals, a.spread = turn{}, turn{}, 0, false
	a.AskSoon(now)
}

// Advance asks the questions for a place that are due, and returns when to call it next.
func (a *Asker) Advance(now unit.Instant) unit.Instant {
	if a.origin.due == 0 && a.entry.due == 0 {
		return unit.Never
	}
	n := a.Node
	purpose, wanted := a.purpose()
	if !wanted || a.Viewer.Waitlisted(now) {
		a.origin, a.entry, a.referrals, a.spread = turn{}, turn{}, 0, false
		if !wanted || !a.sheltersOrigin() {
			a.firstOpen = 0
		}
		return unit.Never
	}
	if purpose == wire.ToJoin && now < a.quietUntil && a.Bringing(now) == 0 {
		return a.quietUntil
	}
	if len(a.entries) == 0 {
		a.entry.due = 0
	} else if a.entry.due != 0 && now >= a.entry.due {
		// One silent server suggests that several have failed, and a joiner has no time to wait for each.
		if !a.answered && a.unanswered > 0 && a.unanswered < len(a.entries)-1 && !n.Small() {
			a.askEntry(now, purpose)
		}
		a.entry.due = now.Add(tuning.FirstRetry/2 + a.setupTime() + a.entry.backoff.Next(n.Rand, tuning.FirstRetry, a.patientRetry(now, tuning.FirstRetry)))
		a.askEntry(now, purpose)
	}
	if a.origin.due != 0 && now >= a.origin.due && a.SparesOrigin() {
		a.origin.due = 0
	}
	if a.origin.due != 0 && now >= a.origin.due && !a.spread && a.leavesItToEntries() {
		at := now.Add(min(a.CrowdDelay()/time.Duration(max(1, a.Standing.Size())), tuning.LastRetry))
		a.origin, a.spread = turn{due: at, notBefore: at}, true
	}
	if a.origin.due != 0 && now >= a.origin.due {
		a.AskOrigin(now, purpose)
		a.origin.due = now.Add(tuning.FirstRetry/2 + a.setupTime() + a.origin.backoff.Next(n.Rand, tuning.FirstRetry, a.longestRetry(now)))
		if a.State.TurnedAway() && n.Bulletins.Newest.Ended && now.Sub(a.firstOpen) >= tuning.EndedRetry { // the origin may well have been switched off
			a.origin.due = max(a.origin.due, now.Add(unit.Jitter(n.Rand, tuning.EndedRetry)))
		}
	}
	// While the parent is alive, the whole audience may have this question. Only AskForRescue repeats it then, at the crowd's pace.
	if purpose == wire.ToReattach && !a.urgent {
		a.origin.due, a.entry.due = 0, 0
	}
	return min(cmp.Or(a.origin.due, unit.Never), cmp.Or(a.entry.due, unit.Never))
}

// sheltersOrigin reports whether the node is one of a hidden origin's servers. Such a node asks the origin even while it is waitlisted,
// so it must remember that a question went unanswered, or it would never leave a door that leads nowhere.
func (a *Asker) sheltersOrigin() bool { return a.Node.BelongsAtTop() && !a.Node.Hidden() }

// leavesItToEntries reports whether the node puts off its first question to the origin, the longer the larger the crowd is.
// With a small picture the origin keeps no queue that matters, so entry peers have all that a viewer needs.
func (a *Asker) leavesItToEntries() bool {
	return len(a.entries) > 0 && a.Viewer.HearsOfSmall() && a.Node.Position.Depth() != 1 && !a.Node.BelongsAtTop()
}

// longestRetry is short for the origin's own children, because all others wait for them after it restarts. It is long for a large crowd.
func (a *Asker) longestRetry(now unit.Instant) time.Duration {
	position := &a.Node.Position
	if position.Depth() == 1 {
		return tuning.FirstRetry
	}
	return min(max(census.CrowdPause(position.Audience), now.Sub(a.firstOpen)/tuning.WaitPerRetry), tuning.LastRetry)
}

// patientRetry returns a pause of at least the given length, which grows as the search goes on.
func (a *Asker) patientRetry(now unit.Instant, least time.Duration) time.Duration {
	return min(max(least, now.Sub(a.State.Began())/(2*tuning.WaitPerRetry)), tuning.LastRetry)
}

// purpose returns why the node would ask for a place now, and whether it would.
func (a *Asker) purpose() (wire.Purpose, bool) {
	if a.Guide.StayIn {
		return wire.ToReattach, false
	}
	switch a.State.State() {
	case state.Joining, state.Queued:
		return wire.ToJoin, true
	case state.Orphaned:
		return wire.ToReattach, true
	case state.Moving:
		return wire.ToReattach, a.State.Pressed()
	}
	return wire.ToReattach, false
}

// ResumeRescue lets an orphan ask at once.
func (a *Asker) ResumeRescue(now unit.Instant) { a.rescueAt = now }

// ExpectsSlots reports whether the viewer has asked on a rough upload figure.
func (a *Asker) ExpectsSlots() bool { return a.expectedSlots > 0 }

// ExpectNoSlots says that the measurement has failed.
func (a *Asker) ExpectNoSlots() { a.expectedSlots = 0 }

// Hurried reports whether the viewer has asked for open relays, for want of any picture.
func (a *Asker) Hurried() bool { return a.hurriedOnce }

// hurry has a joiner that has been without any picture for too long ask once for open relays, which are the quickest to reach, if they have room.
func (a *Asker) hurry(now unit.Instant) {
	full := a.Standing.Counterpart
	hasRoom := a.Node.Small() && !a.Node.Position.Short.Has(wire.StrictIPv4)
	if hasRoom && !a.hurriedOnce && a.State.Joins() && a.Standing.Person && full.Newcomer() && now.Sub(full.Born) >= tuning.HurryAfter {
		a.hurriedOnce, a.hurried = true, true
		a.putFirstIfValid(a.smallAt)
		a.entry = turn{due: now}
	}
}

// Round marks a joiner that has waited long as queued. One that has more to offer than it last said asks at once.
// dialling says that the viewer has dialled candidates and could ask none yet, and wantsTime that it is asking for the time.
func (a *Asker) Round(now unit.Instant, dialling, wantsTime bool) {
	n := a.Node
	if purpose, _ := a.purpose(); a.State.TurnedAway() && purpose == wire.ToJoin && a.Standing.Reported(now, n.SafeSlots()) > 0 && (!a.brought || !a.wasOpen && n.Conns.NAT.Open()) && a.firstOpen == 0 {
		a.skipQueue(now)
	}
	if dialling {
		a.hurry(now)
	}
	a.enlist(now)
	// When all servers have been away, only a hidden origin has the stream. Entry peers that offer dead places must not put that question off.
	if purpose, wanted := a.purpose(); wanted && a.sheltersOrigin() && now >= a.topAt {
		a.topAt = now.Add(tuning.SlowRound)
		a.AskOrigin(now, purpose)
	}
	if _, wanted := a.purpose(); !wanted || a.Viewer.Waitlisted(now) {
		a.askingSince, a.entryIsNext = 0, false
	}
	if main, other := n.Conns.NAT.Doubted(); main || other {
		a.checkAddress(now)
	}
	if player := a.Player; player.Waiting == playout.Joining && now.Sub(a.Standing.Born) > tuning.QueuedAfter {
		player.Waiting = playout.Queued
	}
	if _, wanted := a.purpose(); !wanted && now.Sub(a.firstOpen) > tuning.OrphanRetry && !wantsTime {
		a.firstOpen = 0 // the question was not one that is repeated
	}
}
