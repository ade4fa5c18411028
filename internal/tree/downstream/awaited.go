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
	away      bool         // it has not been asked for anything since
	backAt    unit.Instant // when it first was; zero if it has never been away
	restarted bool         // it knows of that audience only from those who ask
	// unknownUntil is when the viewers of the last run have had the time to ask. Until then it keeps all its slots.
	unknownUntil unit.Instant
	silent       bool // most of the children were, in the last round
}

// Restarted says that the node is an origin which may have had an audience. It is told how large, or zero if that is not known.
func (cs *Children) Restarted(now unit.Instant, audience uint32) {
	if cs.awaited = (awaited{viewers: int(audience), away: true, restarted: true}); audience == 0 {
		cs.awaited.unknownUntil = now.Add(tuning.FirstReturn)
	}
}

// Asked takes a question to the origin, with the audience that its sender last heard of.
func (cs *Children) Asked(now unit.Instant, audience uint32) {
	a := &cs.awaited
	if a.away {
		a.away, a.backAt = false, now
	}
	if a.restarted {
		a.viewers = max(a.viewers, int(audience))
	}
}

// noteOutage takes most of the children's falling silent together for an outage of the origin's own line.
func (cs *Children) noteOutage(now unit.Instant) {
	silent := 2*cs.count(func(ch *child) bool { return ch.dormant(now) }) > cs.Len()
	if silent && !cs.awaited.silent {
		cs.awaited = awaited{viewers: cs.viewers() + cs.missing(now), away: true}
	}
	if a := &cs.awaited; a.silent && !silent && a.away && cs.viewers() >= a.viewers {
		*a = awaited{} // it was over before any had gone
	}
	cs.awaited.silent = silent
}

func (cs *Children) viewers() (count int) {
	for _, ch := range cs.list {
		count += int(ch.rank.Size)
	}
	return count
}

// missing returns how many slots are kept for viewers that have yet to return.
func (cs *Children) missing(now unit.Instant) int {
	switch a := &cs.awaited; {
	case now < a.unknownUntil:
		return tuning.MaxSlots
	case a.away || a.backAt != 0 && now.Sub(a.backAt) < tuning.ReturnTime:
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
func (cs *Children) standIn(now unit.Instant, m *wire.Attach) *child {
	if m.Intent != wire.Need || !cs.returns(now, m) {
		return nil
	}
	return cs.firstToGo(func(ch *child) bool {
		return ch.intent == wire.Join && ch.since >= cs.awaited.backAt && ch.rank.Size <= 1 && !ch.trial
	})
}
