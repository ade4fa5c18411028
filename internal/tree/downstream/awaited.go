package downstream

import (
	"encoding/binary"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// awaited is the audience that an origin had before it restarted or lost its line. Its slots only look free then:
// the queue may well find it first. So it keeps one for each viewer that is missing, until they have had the time to return.
type awaited struct {
	viewers   int
	returned  []identity.ID // those that have used their tickets
	awayAt    unit.Instant  // zero once it has been asked for anything since
	backAt    unit.Instant  // when it first was, and could answer; zero if it has never been away
	mutedAt   unit.Instant  // like awayAt, but zero only once something that it has sent since is known to have arrived
	restarted bool          // it knows of that audience only from those who ask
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

// noteCounterpart takes the other picture's children as a sign that the origin's line works. Those who wait there ask it nothing.
func (cs *Children) noteCounterpart(now unit.Instant, counterpart *Children) {
	a := &cs.awaited
	if a.awayAt != 0 && counterpart.count(func(ch *child) bool { return ch.link.gotAt.Sub(a.awayAt) > tuning.SuspectAfter }) > 0 {
		a.awayAt, a.backAt, a.mutedAt = 0, now, 0
	}
}

// deaf reports whether the child's reports show that nothing reaches it.
func (ch *child) deaf(now unit.Instant) bool {
	return now.Sub(max(ch.link.gotAt, ch.lease.Since())) > tuning.SuspectAfter+tuning.Distance(ch.link.RTT)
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

// IssueTickets makes an origin give each child a ticket, with which it gets its place back after the origin has been away.
func (cs *Children) IssueTickets(t *permit.Tickets) { cs.tickets = t }

func (cs *Children) ticket(at unit.Instant, id identity.ID) wire.Ticket {
	return cs.tickets.Sign(at, binary.BigEndian.AppendUint64([]byte("child "+id.String()), id.Rest))
}

// ticketFor returns nil for a child that has no place of its own.
func (cs *Children) ticketFor(now unit.Instant, ch *child) *wire.Ticket {
	if !ch.settled() {
		return nil
	}
	return new(cs.ticket(now, ch.id()))
}

// standIn returns a leaf that has joined since the origin came back, and so owes its place to an asker that returns late with a ticket from before. It may return nil.
func (cs *Children) standIn(now unit.Instant, id identity.ID, t *wire.Ticket) *child {
	a := &cs.awaited
	if t == nil || a.backAt == 0 || now.Sub(a.backAt) >= tuning.LateReturn || slices.Contains(a.returned, id) {
		return nil
	}
	if age := a.backAt.Sub(t.Issued); age <= 0 || age > tuning.TicketLife || *t != cs.ticket(t.Issued, id) {
		return nil
	}
	return cs.firstToGo(func(ch *child) bool {
		return ch.intent == wire.Join && ch.lease.Since() >= a.backAt && ch.rank.Size <= 1 && !ch.onTrial()
	})
}
