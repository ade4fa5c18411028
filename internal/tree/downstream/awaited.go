package downstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// awaited is the audience that an origin had before it restarted or lost its line. Its slots only look free then:
// the queue may well find it first. So it keeps one for each viewer that is missing, until they have had the time to return.
type awaited struct {
	viewers   int
	returned  int          // the most of them that have been back
	awayAt    unit.Instant // zero once it has been asked for anything since
	backAt    unit.Instant // when it first was, and could answer; zero if it has never been away
	mutedAt   unit.Instant // like awayAt, but zero only once something that it has sent since is known to have arrived
	restarted bool         // it knows of that audience only from those who ask
	// unknownUntil is when the viewers of the last run have had the time to ask. Until then it keeps all its slots.
	unknownUntil unit.Instant
	silent       bool // most of the children were, in the last round
}

// Restarted says that the node is an origin which may have had an audience. It is told how large, or zero if that is not known.
func (cs *Children) Restarted(now unit.Instant, audience uint32) {
	if cs.awaited = (awaited{viewers: int(audience), awayAt: now, mutedAt: now, restarted: true}); audience == 0 {
		cs.awaited.unknownUntil = now.Add(tuning.FirstReturn)
	}
}

// Asked takes a question to the origin. No viewer can return while the answers do not get out, so the wait for them starts afresh until one has.
func (cs *Children) Asked(now unit.Instant, m *wire.Ask) {
	a := &cs.awaited
	if a.awayAt != 0 && now.Sub(a.awayAt) > tuning.ReturnTime+tuning.ConnTimeout {
		// Its line may have been sound all this while, and the audience gone. If that is still there, the questions will show it.
		a.viewers, a.restarted, a.unknownUntil = 0, true, now.Add(tuning.FirstReturn)
	}
	if a.awayAt != 0 || a.mutedAt != 0 && cs.holding(now) {
		a.awayAt, a.backAt = 0, now
	}
	if m.Answered != 0 {
		a.reached(now.Add(-m.Answered))
	}
	if a.restarted {
		a.viewers = max(a.viewers, int(m.Audience))
	}
}

// reached says that something which the node sent at about the given time has arrived.
func (a *awaited) reached(at unit.Instant) {
	if at >= a.mutedAt {
		a.mutedAt = 0
	}
}

// deaf reports whether the child's reports show that nothing reaches it.
func (ch *child) deaf(now unit.Instant) bool {
	return now.Sub(max(ch.link.gotAt, ch.since)) > tuning.SuspectAfter+tuning.Distance(ch.link.RTT)
}

// noteOutage takes most of the children's falling silent or deaf together for an outage of the origin's own line.
func (cs *Children) noteOutage(now unit.Instant) {
	silent := 2*cs.count(func(ch *child) bool { return ch.dormant(now) || ch.deaf(now) }) > cs.Len()
	if silent && !cs.awaited.silent {
		a, viewers := &cs.awaited, cs.viewers()
		if cs.holding(now) {
			viewers = max(viewers, a.viewers)
		}
		*a = awaited{viewers: viewers, awayAt: now, mutedAt: now, restarted: a.restarted && cs.holding(now), unknownUntil: a.unknownUntil}
	}
	if a := &cs.awaited; a.silent && !silent && a.awayAt != 0 && cs.viewers() >= a.viewers {
		*a = awaited{} // it was over before any had gone
	}
	cs.awaited.silent = silent
	if cs.holding(now) && cs.awaited.backAt != 0 {
		cs.noteReturned()
	}
}

// noteReturned counts the viewers that are back. After the slots have been released, a subtree's size says nothing of that.
func (cs *Children) noteReturned() {
	back := 0
	for _, ch := range cs.list {
		if !cs.joinedSince(ch) && !ch.suspect() {
			back += int(ch.rank.Size)
		}
	}
	cs.awaited.returned = max(cs.awaited.returned, back)
}

func (cs *Children) joinedSince(ch *child) bool {
	return ch.intent == wire.Join && ch.since >= cs.awaited.backAt
}

func (cs *Children) holding(now unit.Instant) bool {
	a := &cs.awaited
	return a.awayAt != 0 || a.backAt != 0 && now.Sub(a.backAt) < tuning.ReturnTime
}

func (cs *Children) viewers() (count int) {
	for _, ch := range cs.list {
		count += int(ch.rank.Size)
	}
	return count
}

// missing returns how many slots are kept for viewers that have yet to return, or that may need them.
func (cs *Children) missing(now unit.Instant) int {
	switch a := &cs.awaited; {
	case now < a.unknownUntil || cs.node.Limits.Lends:
		return tuning.MaxSlots
	case cs.holding(now):
		return max(0, a.viewers-cs.viewers())
	}
	return 0
}

// returns reports whether a request is from a viewer that was watching before the origin was last away.
func (cs *Children) returns(now unit.Instant, m *wire.Attach) bool {
	since := now.Sub(cs.awaited.backAt)
	return m.Intent >= wire.Rescue && m.Lead == 0 && cs.awaited.backAt != 0 && since < tuning.LateReturn && m.Rank.Age > since
}

// standIn returns a child that has joined since the origin came back, and must give its place to a viewer in need that has returned late, or nil.
// That it was watching is only its word, so children give way one at a time, and no more of them than there are viewers missing.
func (cs *Children) standIn(now unit.Instant, m *wire.Attach) *child {
	if a := &cs.awaited; m.Intent != wire.Need || !cs.returns(now, m) || a.returned >= a.viewers || now.Sub(cs.displacedAt) < tuning.EvictEvery {
		return nil
	}
	return cs.firstToGo(func(ch *child) bool { return cs.joinedSince(ch) && ch.rank.Size <= 1 && !ch.trial })
}
