package building

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// maxMeetings bounds those under way, most of which others have asked for.
	maxMeetings = 32
	// maxShunned bounds the neighbours that a screen remembers to leave alone.
	maxShunned = 64
)

// meetings makes local paths: it carries cards between the screen's carrier and the directory.
type meetings struct {
	s       *Screen
	open    []*meeting
	shunned []shunned
	backoff unit.Backoff
	// foreign are the heads of the trees to which no path has opened. Visits share the slice.
	foreign []identity.Tag
	// failed counts the screens in a row that answered through the directory, and to which no path opened.
	failed int
	// refuted also counts those to which a path should have opened by now.
	refuted int
	// probeAt is when the screen may next make one call in spite of those failures, since a network can change.
	probeAt unit.Instant
}

type meeting struct {
	peer   identity.ID
	by     directory
	door   wire.Door // as the directory listed a peer that this end calls
	began  unit.Instant
	sentAt unit.Instant // zero while this end's card is owed
	// offer is the card of a peer that has called. It is nil if this end has.
	offer      wire.Card
	answeredAt unit.Instant // when the peer first answered this end's call, or zero
}

// patience is short with a lone screen, which is as likely to be a stranger's.
func (m *meeting) patience() time.Duration {
	if m.door.Head.Screens > 1 {
		return tuning.SlowestPath
	}
	return tuning.PathOpensIn
}

type shunned struct {
	peer  identity.ID
	until unit.Instant
	// unreached says that a call to it has failed. Otherwise it has failed as a parent.
	unreached bool
}

func (ms *meetings) with(peer identity.ID, called bool) *meeting {
	if i := slices.IndexFunc(ms.open, func(m *meeting) bool { return m.peer == peer && called == (m.offer != nil) }); i >= 0 {
		return ms.open[i]
	}
	return nil
}

// mayCall reports whether the screen has room for one more call. It calls two screens of one tree, in case one has gone, and one of each further tree.
func (ms *meetings) mayCall(now unit.Instant, door *wire.Door) bool {
	all, sameTree := 0, 0
	for _, m := range ms.open {
		if m.offer != nil || ms.overdue(now, m) {
			continue
		}
		all++
		if m.door.Head.Tag == door.Head.Tag {
			sameTree++
		}
	}
	return all < callsAtOnce || sameTree == 0 && all < wire.MaxDoors && (ms.s.search.apart || door.Head.Screens >= tuning.ScreensPerDoor && door.Head.Merit.Picture() != 0)
}

func (ms *meetings) overdue(now unit.Instant, m *meeting) bool {
	return now.Sub(m.began) > ms.s.meetingTime()
}

// call starts to meet a screen that the directory has named.
func (ms *meetings) call(now unit.Instant, door *wire.Door) {
	if ms.with(door.ID, false) == nil && len(ms.open) < maxMeetings {
		ms.probeAt = now.Add(max(tuning.ProbeEvery, ms.s.visits.crowdPause()))
		ms.open = append(ms.open, &meeting{peer: door.ID, door: *door, by: ms.s.visits.current(), began: now})
	}
}

func (ms *meetings) onRing(now unit.Instant, by directory, ring *wire.Ring) {
	m := ms.with(ring.From, !ring.Answer)
	switch {
	case len(ring.Card) == 0:
	case ring.Answer && m != nil:
		m.answeredAt = cmp.Or(m.answeredAt, now)
		ms.s.lan.Meet(m.peer, ring.Card)
	case ring.Answer:
	case m != nil:
		m.offer, m.sentAt = ring.Card, 0
	case len(ms.open) < maxMeetings-wire.MaxDoors && ms.s.places > 0:
		ms.open = append(ms.open, &meeting{peer: ring.From, by: by, began: now, offer: ring.Card})
	}
}

func (ms *meetings) advance(now unit.Instant) unit.Instant {
	ms.open = slices.DeleteFunc(ms.open, func(m *meeting) bool { return ms.step(now, m) })
	ms.refuted = ms.failed
	for _, m := range ms.open {
		if m.answeredAt != 0 && now.Sub(m.answeredAt) > m.patience() {
			ms.refuted++
			ms.markForeign(m.door.Head.Tag)
		}
	}
	if len(ms.open) == 0 {
		return unit.Never
	}
	return now.Add(tuning.MeetPoll)
}

func (ms *meetings) step(now unit.Instant, m *meeting) (over bool) {
	s, expired := ms.s, now.Sub(m.began) > tuning.MeetTime
	switch {
	case m.offer != nil:
		return expired || ms.send(now, m, s.lan.Answer(m.peer, m.offer))
	case s.heardFrom(m.peer):
		ms.backoff, ms.failed = 0, 0
		ms.foreign = slices.DeleteFunc(slices.Clone(ms.foreign), func(head identity.Tag) bool { return head == m.door.Head.Tag })
		return true
	case expired:
		ms.giveUp(now, m)
		return true
	case s.lan.Reaches(m.peer):
		s.greet(now, m.peer)
	case m.answeredAt == 0 && now.Sub(m.sentAt) >= tuning.RingEvery:
		ms.send(now, m, s.lan.Offer(m.peer))
	}
	return false
}

func (ms *meetings) markForeign(head identity.Tag) {
	if !slices.Contains(ms.foreign, head) && head != ms.s.head().Tag {
		ms.foreign = bounded.Push(slices.Clone(ms.foreign), head, wire.MaxForeign)
	}
}

// send reports whether the card was ready.
func (ms *meetings) send(now unit.Instant, m *meeting, card wire.Card) bool {
	if card == nil {
		return false
	}
	m.sentAt = now
	ms.s.send(now, m.by.addr, &wire.Indoors{Ring: &wire.Ring{Pass: m.by.pass, From: ms.s.node.ID, To: m.peer, Answer: m.offer != nil, Card: card}})
	return true
}

func (ms *meetings) giveUp(now unit.Instant, m *meeting) {
	if m.answeredAt == 0 && !m.door.Absent { // the cards may have been lost on a full line
		ms.shun(shunned{m.peer, now.Add(tuning.FirstShun), true})
		return
	}
	if m.answeredAt != 0 {
		ms.failed++
	}
	ms.shun(shunned{m.peer, now.Add(ms.backoff.Next(ms.s.rand, tuning.FirstShun, tuning.LastShun)), true})
}

func (ms *meetings) shun(peer shunned) {
	ms.shunned = bounded.Push(slices.DeleteFunc(ms.shunned, func(s shunned) bool { return s.peer == peer.peer }), peer, maxShunned)
}

// distrusts reports whether a peer is shunned for what it did as a parent.
func (ms *meetings) distrusts(now unit.Instant, peer identity.ID) bool {
	return slices.ContainsFunc(ms.shunned, func(s shunned) bool { return s.peer == peer && now < s.until && !s.unreached })
}

func (ms *meetings) shuns(now unit.Instant, peer identity.ID) bool {
	return slices.ContainsFunc(ms.shunned, func(s shunned) bool { return s.peer == peer && now < s.until })
}
