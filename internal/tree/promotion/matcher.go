// Package promotion moves strong peers, and those with large subtrees, towards the origin.
//
// Each summary carries, for each depth of its subtree, the place whose holder deserves it least and
// the heaviest peer. The first ancestor that sees a pair which would gain from a move tells that peer,
// the climber. A place is thus shown to one climber at a time, and nobody has to search.
package promotion

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	maxMatched = 64
	// noClimber is a route that no peer has.
	noClimber = ^wire.Route(0)
)

// Matcher pairs the places and climbers of one subtree. In each round its node calls Begin,
// adds places and climbers, and then calls Match and Trim.
type Matcher struct {
	depth     int
	probation time.Duration
	places    []wire.Place
	climbers  []wire.Climber
	matched   []match
}

type match struct {
	place   identity.ID
	climber wire.Route
	until   unit.Instant
}

// Begin starts a round at a node of the given depth.
func (m *Matcher) Begin(now unit.Instant, depth int, probation time.Duration) {
	m.matched = slices.DeleteFunc(m.matched, func(p match) bool { return now >= p.until })
	m.depth, m.probation, m.places, m.climbers = depth, probation, m.places[:0], m.climbers[:0]
}

// AddPlace adds a place, unless its slots are all promised to climbers.
func (m *Matcher) AddPlace(p wire.Place) {
	if !m.Taken(&p) {
		m.places = append(m.places, p)
	}
}

// AddClimber adds a peer, unless it has been told of a place already.
func (m *Matcher) AddClimber(c wire.Climber) {
	if !slices.ContainsFunc(m.matched, func(p match) bool { return p.climber == c.Route }) {
		m.climbers = append(m.climbers, c)
	}
}

// Reserve promises one of a relay's places to a joiner, until the given time.
func (m *Matcher) Reserve(relay identity.ID, until unit.Instant) {
	m.matched = bounded.Push(m.matched, match{relay, noClimber, until}, maxMatched)
}

// Taken reports whether the place's slots are all promised.
func (m *Matcher) Taken(place *wire.Place) bool {
	promised := 0
	for _, p := range m.matched {
		if p.place == place.ID {
			promised++
		}
	}
	return promised >= max(1, int(place.Free))
}

// Match returns the advice for the moves that lower the sum of all depths most. It also offers own,
// the place of the node's weakest child, to the strongest descendant, however few that has below it.
func (m *Matcher) Match(now unit.Instant, own *wire.Place) (advice []wire.Advice) {
	for range tuning.MatchesPerRound {
		place, climber := m.bestPair()
		if place < 0 {
			break
		}
		advice = append(advice, m.pair(now, climber, m.places[place].Offer))
	}
	if own == nil || own.Holder.Size == 0 || m.Taken(own) {
		return advice
	}
	if i := m.strongest(func(c *wire.Climber) bool {
		return int(c.Depth) > m.depth+1 && stronger(&c.Rank, &own.Holder) && Outranks(&c.Rank, &own.Holder, m.probation)
	}); i >= 0 {
		advice = append(advice, m.pair(now, i, own.Offer))
	}
	return advice
}

// bestPair returns the indexes of the place and the climber whose move gains most, or -1.
func (m *Matcher) bestPair() (bestPlace, bestClimber int) {
	bestGain, bestPlace, bestClimber := int64(tuning.LeastGain-1), -1, -1
	for i := range m.places {
		place := &m.places[i]
		for j := range m.climbers {
			c := &m.climbers[j]
			levels := int64(c.Depth) - int64(place.Depth) - 1
			if gain := (Weight(&c.Rank) - Weight(&place.Holder)) * levels; levels > 0 && gain > bestGain && Deserves(&c.Rank, place, m.probation) {
				bestGain, bestPlace, bestClimber = gain, i, j
			}
		}
	}
	return bestPlace, bestClimber
}

// strongest returns the index of the climber with the best score among those that match, or -1.
// One that is still on probation needs a little more, because fewer places are open to it.
func (m *Matcher) strongest(match func(*wire.Climber) bool) int {
	best, bestScore := -1, 0.0
	for i := range m.climbers {
		c := &m.climbers[i]
		s := score(&c.Rank)
		if c.Rank.Age < m.probation {
			s = s * 8 / 9
		}
		if match(c) && (best < 0 || s > bestScore) {
			best, bestScore = i, s
		}
	}
	return best
}

func (m *Matcher) pair(now unit.Instant, climber int, to wire.Offer) wire.Advice {
	c := m.climbers[climber]
	m.matched = bounded.Push(m.matched, match{to.ID, c.Route, now.Add(tuning.MatchedFor)}, maxMatched)
	m.climbers = slices.DeleteFunc(m.climbers, func(other wire.Climber) bool { return other.Route == c.Route })
	m.places = slices.DeleteFunc(m.places, func(place wire.Place) bool { return m.Taken(&place) })
	return wire.Advice{Route: c.Route, Depth: c.Depth, To: to}
}

// Trim keeps what a summary carries. For each of the highest levels, and for all the rest together, that
// is the least deserved place and the heaviest climber. It also keeps the strongest climber of all.
func (m *Matcher) Trim() {
	level := func(depth uint8) int { return min(int(depth)-m.depth, wire.MaxLevels-1) }
	var places [wire.MaxLevels]*wire.Place
	var climbers [wire.MaxLevels]*wire.Climber
	for i := range m.places {
		p := &m.places[i]
		if kept := &places[level(p.Depth)]; *kept == nil || p.Depth < (*kept).Depth ||
			p.Depth == (*kept).Depth && Compare(&p.Holder, &(*kept).Holder) < 0 {
			*kept = p
		}
	}
	for i := range m.climbers {
		c := &m.climbers[i]
		if kept := &climbers[level(c.Depth)]; *kept == nil || Weight(&c.Rank) > Weight(&(*kept).Rank) {
			*kept = c
		}
	}
	bestPlaces, bestClimbers := make([]wire.Place, 0, wire.MaxLevels), make([]wire.Climber, 0, wire.MaxLevels+1)
	for i := range wire.MaxLevels {
		if places[i] != nil {
			bestPlaces = append(bestPlaces, *places[i])
		}
		if climbers[i] != nil {
			bestClimbers = append(bestClimbers, *climbers[i])
		}
	}
	if i := m.strongest(func(*wire.Climber) bool { return true }); i >= 0 && !slices.Contains(bestClimbers, m.climbers[i]) {
		bestClimbers = append(bestClimbers, m.climbers[i])
	}
	m.places, m.climbers = append(m.places[:0], bestPlaces...), append(m.climbers[:0], bestClimbers...)
}

// Unmatched returns copies of the places and climbers that are left, for the parent.
func (m *Matcher) Unmatched() ([]wire.Place, []wire.Climber) {
	return slices.Clone(m.places), slices.Clone(m.climbers)
}
