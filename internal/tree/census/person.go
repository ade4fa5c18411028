package census

import "umbra/internal/base/unit"

// Person makes sure that somebody is counted once in each second, whichever of the viewer's two nodes does it.
type Person struct{ second uint32 }

// Take reports whether the person has yet to be counted in the second that holds this time on the origin's clock. The caller must then do that.
func (p *Person) Take(origin unit.Instant) bool {
	if !newSecond(origin, p.second) {
		return false
	}
	p.second = secondOf(origin)
	return true
}

// newSecond reports whether a second has begun since the last. A clock that is corrected a little backwards does not bring a second round again.
func newSecond(origin unit.Instant, last uint32) bool {
	now := secondOf(origin)
	return origin != 0 && (now > last || !current(last, now))
}
