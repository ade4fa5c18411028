package building

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// candidate is a listing that a visitor might be told of.
type candidate struct {
	*listing
	odds odds
	turn int // how many better places its own tree has
}

// odds orders listings by how likely they are to give a visitor a place at once.
type odds uint8

const (
	sameBuilding odds = iota
	someBuilding
	loneScreen
	noPlace
	absent
	foreign
)

// doorsFor returns the places that a visitor should try, and whether it has any company that can feed others.
// The address may have several buildings, so their trees take turns. Each answer uses up a place, which spreads a crowd that comes at once.
func (a *address) doorsFor(now unit.Instant, visit *wire.Visit, random *rand.Rand) (doors []wire.Door, company bool) {
	var found []candidate
	for i := range a.listings {
		l := &a.listings[i]
		if l.ID == visit.Self.ID || l.Head.Merit&wire.FeedsIndoors == 0 {
			continue
		}
		company, l.Absent = company || l.Head.Tag != visit.Self.Head.Tag, now.Sub(l.at) > tuning.PresentFor || l.missedAt != 0 && now >= l.missedAt
		if attracts(&l.Door, &visit.Self) && (l.Spare > 0 || l.Depth == 0) {
			found = append(found, candidate{listing: l, odds: l.oddsFor(visit)})
		}
	}
	if len(found) == 0 {
		return nil, company
	}
	random.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	slices.SortStableFunc(found, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.odds, b.odds), compareDoors(&a.Door, &b.Door)) })
	turns := map[identity.Tag]int{}
	for i := range found {
		c := &found[i]
		c.turn = turns[c.Head.Tag]
		if c.odds == sameBuilding {
			c.turn /= wire.MaxDoors / 2
		}
		turns[c.Head.Tag]++
	}
	slices.SortStableFunc(found, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(max(a.odds, loneScreen), max(b.odds, loneScreen)), cmp.Compare(a.turn, b.turn))
	})
	for _, c := range found[:min(len(found), wire.MaxDoors)] {
		doors = append(doors, c.Door)
	}
	seeks := visit.Self.Depth == 0 && visit.Self.Head.Merit&wire.AsksOutside == 0
	if first := found[0]; seeks && first.Free > 0 && !first.Absent {
		first.Free--
	}
	return doors, company
}

func (l *listing) oddsFor(visit *wire.Visit) odds {
	switch {
	case slices.Contains(visit.Foreign, l.Head.Tag):
		return foreign
	case l.Absent:
		return absent
	case l.Spare == 0:
		return noPlace
	case visit.Home != 0 && (l.Head.Tag == visit.Home || l.home == visit.Home), l.line != 0 && l.line == visit.Line:
		return sameBuilding
	case l.Head.Screens > 1 || !l.Unreached:
		return someBuilding
	}
	return loneScreen
}

// attracts reports whether a door is in a tree that the seeker wants a place in: its own, or a better one if it is a head.
func attracts(door, seeker *wire.Door) bool {
	if seeker.Depth > 0 {
		return door.Head.Tag == seeker.Head.Tag
	}
	return outranks(door.Head, seeker.Head)
}
