package building

import (
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// callsAtOnce is how many screens a seeker calls together. After a mass failure, some of those that are listed have gone.
const callsAtOnce = 2

// mostFailures is how many lone screens one calls in vain before it takes them all for strangers.
const mostFailures = 12

// visitsBeforeGoing is how many of a new screen's visits go unanswered before it takes a place outside.
const visitsBeforeGoing = 4

// search is a screen's look for a place indoors. A new screen and an orphan keep off the line while it lasts.
type search struct {
	began  unit.Instant // zero while there is none
	asked  unit.Instant // when the screen could first ask the directory
	heard  unit.Instant // when that first answered
	doors  []wire.Door  // from its last answer, which is kept after the search
	apart  bool         // likewise: some screens at the address have failed to reach each other
	lost   identity.ID  // the parent whose loss began the search
	nextAt unit.Instant // when a screen that has a place may look for a better one
}

func (s *Screen) seeking() bool { return s.search.began != 0 }

// meetingTime returns how long a call usually takes to bring a hello.
func (s *Screen) meetingTime() time.Duration {
	trips := 2 * s.visits.took
	if s.browser { // its last visit may have included a handshake
		trips = max(s.visits.took, min(trips, tuning.ProgramSetup))
	}
	return tuning.UsualMeeting + trips
}

// orphaned starts the search of a screen that has lost its parent. An heir goes outside at once instead, and its siblings find it.
func (s *Screen) orphaned(now unit.Instant, lost identity.ID) {
	s.search = search{}
	if !s.heir {
		s.search = search{began: now, lost: lost}
	}
	for _, n := range s.neighbours {
		if s.heir && n.id != lost { // they speak of the old head until they have missed it too
			n.refusedAt = now.Add(tuning.MaxPatience)
		}
	}
	s.watch.restart()
	s.heir, s.visits.called = false, true
	s.visits.hurry()
}

// housed ends the search.
func (s *Screen) housed(now unit.Instant) {
	s.search = search{nextAt: now.Add(unit.Jitter(s.rand, tuning.ImproveEvery))}
	s.watch.restart()
}

// suits reports whether the screen would move to a door's place.
func (s *Screen) suits(d *wire.Door) bool {
	f, place := &s.family, vacancyAt(d)
	switch {
	case s.server || s.node.Quitting || !attracts(d, new(s.door())) || !takes(place, f.best) || int(d.Depth)+f.height >= wire.MaxIndoorDepth:
		return false
	case f.parent == nil:
		return true
	}
	return d.ID != f.parent.id && s.gainsBy(place)
}

// gainsBy reports whether a screen that has a parent should move to a place: to relieve that parent, or to keep the tree shallow.
func (s *Screen) gainsBy(place wire.Vacancy) bool {
	f := &s.family
	depth := len(f.path) - 1
	return place < onlySpare && (f.parent.said.Move || depth+f.height > tuning.ShallowIndoors && int(place)+1 < depth)
}

// seek calls the doors that the directory has named, asks the best neighbour for a place, and ends a search that has no hope left.
func (s *Screen) seek(now unit.Instant) {
	q, f := &s.search, &s.family
	if f.parent != nil && q.began == 0 && now >= q.nextAt {
		q.nextAt = now.Add(unit.Jitter(s.rand, tuning.ImproveEvery))
		if s.gainsBy(f.parent.said.Best) {
			*q = search{began: now}
		}
	}
	if f.asked != nil && now.Sub(f.askedAt) > tuning.GrantTime {
		f.asked.refusedAt, f.asked = now, nil
	}
	if f.parent != nil && q.began == 0 {
		s.meetHeir(now)
		return
	}
	if f.asked == nil {
		f.asked, f.askedAt = s.bestNeighbour(now), now
	}
	if f.asked == nil && now.Sub(s.visits.answeredAt) < tuning.MeetTime {
		s.callDoors(now)
	}
	if q.began != 0 && f.asked == nil && s.hopeless(now) {
		q.began, q.lost, q.nextAt = 0, identity.ID{}, now.Add(unit.Jitter(s.rand, 4*tuning.ImproveEvery))
	}
}

// meetHeir makes a path to the head's heir in good time. When the head has failed, the line is too busy for the cards.
func (s *Screen) meetHeir(now unit.Instant) {
	switch heir := s.family.parentsHeir(); {
	case heir.IsZero() || s.heardFrom(heir) || s.meetings.shuns(now, heir):
	case s.visits.present(now):
		s.meetings.call(now, &wire.Door{ID: heir, Head: s.head()})
	default:
		s.visits.called = true
	}
}

// mayAsk reports whether a neighbour is outside the screen's subtree, and has not failed it.
func (s *Screen) mayAsk(now unit.Instant, n *neighbour) bool {
	fresh := n.said != nil && n.heardAt > n.refusedAt && now.Sub(n.refusedAt) > tuning.GrantTime
	return fresh && n.lease == nil && !slices.Contains(n.said.Path, s.node.ID.Tag()) && !s.meetings.distrusts(now, n.id)
}

func (s *Screen) bestNeighbour(now unit.Instant) (best *neighbour) {
	for _, n := range s.neighbours {
		if !s.mayAsk(now, n) || !s.suits(&n.said.Door) {
			continue
		}
		if best == nil || compareDoors(&n.said.Door, &best.said.Door) < 0 {
			best = n
		}
	}
	return best
}

func (s *Screen) callDoors(now unit.Instant) {
	for i := range s.search.doors {
		d := &s.search.doors[i]
		hopeful := s.mayBeThere(now, d) && s.worthCalling(d)
		probes := s.meetings.failed > 0 && now >= s.meetings.probeAt && !s.meetings.distrusts(now, d.ID)
		if s.meetings.mayCall(now, d) && s.suits(d) && !s.heardFrom(d.ID) && (hopeful || probes) {
			s.meetings.call(now, d)
		}
	}
}

// worthCalling spares strangers each other's calls. A screen that has failed to reach several tries only real buildings.
func (s *Screen) worthCalling(d *wire.Door) bool {
	if slices.Contains(s.meetings.foreign, d.Head.Tag) && s.meetings.failed > wire.MaxDoors {
		return false
	}
	return d.Head.Screens > 1 || s.meetings.failed < mostFailures && !(d.Unreached && d.Absent)
}

func (s *Screen) mayBeThere(now unit.Instant, d *wire.Door) bool {
	return !s.meetings.shuns(now, d.ID) && d.ID != s.search.lost
}

// inBuilding reports whether the screen has good reason to expect a place indoors.
func (s *Screen) inBuilding() bool {
	return s.metAt != 0 || !s.search.apart && s.meetings.refuted == 0 && slices.ContainsFunc(s.search.doors, func(d wire.Door) bool { return !d.Absent })
}

// silenceBorne returns how long a new screen waits for any directory to answer.
func (s *Screen) silenceBorne() time.Duration {
	if s.browser {
		return visitsBeforeGoing * (tuning.VisitAnswerIn + tuning.ProgramSetup)
	}
	return visitsBeforeGoing * tuning.VisitAnswerIn
}

// hopeless reports whether the screen should stop waiting for its neighbours.
func (s *Screen) hopeless(now unit.Instant) bool {
	q, v := &s.search, &s.visits
	if q.asked == 0 && len(v.ranked) > 0 {
		q.asked = now
	}
	longest := tuning.SeekFor + tuning.SeekPerScreen*time.Duration(min(s.crowding.screens, maxListings)*int(s.lot)/math.MaxUint8)
	switch {
	case s.server || !v.possible():
		return true
	case q.asked == 0:
		return false
	case q.heard == 0 && s.metAt != 0:
		return now.Sub(q.asked) > longest
	case q.heard == 0 && v.answeredAt == 0 && s.node.ServersSilent && len(v.ranked) > visitsBeforeGoing: // it has waited for them once already
		return true
	case q.heard == 0: // a line that took long to bring the screen's address may be full of other new screens
		return now.Sub(q.asked) > max(s.silenceBorne(), min(2*q.asked.Sub(q.began), longest))
	case now.Sub(q.heard) > longest:
		return true
	}
	return !slices.ContainsFunc(q.doors, func(d wire.Door) bool { return s.worthWaitingFor(now, &d) })
}

// worthWaitingFor is false for most doors at an address that has strangers, who must not notice the search.
func (s *Screen) worthWaitingFor(now unit.Instant, d *wire.Door) bool {
	if n := s.neighbour(d.ID); n != nil && n.said != nil {
		d = &n.said.Door
	}
	likely := s.inBuilding() || d.Head.Screens >= tuning.ScreensPerDoor
	return likely && !d.Absent && !slices.Contains(s.meetings.foreign, d.Head.Tag) && attracts(d, new(s.door())) && s.mayBeThere(now, d)
}
