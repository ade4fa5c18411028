package census

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Person makes sure that somebody is counted once in each second, whichever of the viewer's two nodes does it.
type Person struct {
	turns [wire.MaxTallies]struct {
		second uint32
		at     unit.Instant // on the local clock
	}
	small bool // the last count was under the small picture
}

// Take reports whether the person has yet to be counted in the second that holds this time on the origin's clock. The caller must then do that.
// A clock that steps back does not bring a second round again while its first count can still be shown.
func (p *Person) Take(now, origin unit.Instant) bool {
	second := secondOf(origin)
	turn := &p.turns[second%wire.MaxTallies]
	if origin == 0 || turn.second == second && now.Sub(turn.at) < tuning.CountLife {
		return false
	}
	turn.second, turn.at = second, now
	return true
}

// ComesToSmall takes each count of the person, and reports whether that is under the small picture and the last was not.
func (p *Person) ComesToSmall(small bool) bool {
	comes := small && !p.small
	p.small = small
	return comes
}
