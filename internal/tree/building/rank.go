package building

import (
	"cmp"
	"math"
	"math/bits"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

var meritOf = [...]wire.Merit{chunk.Full: wire.GetsFull, chunk.Small: wire.GetsSmall}

// compareHeads orders the claims to lead a building, so that of two trees exactly one moves into the other.
// Sizes count only by their power of two, because they are always a little out of date.
func compareHeads(a, b wire.Head) int {
	return cmp.Or(compareMerits(a, b), cmp.Compare(a.Tag, b.Tag))
}

func compareMerits(a, b wire.Head) int {
	return cmp.Or(cmp.Compare(a.Merit, b.Merit), cmp.Compare(bits.Len16(a.Screens), bits.Len16(b.Screens)))
}

// outranks reports whether the tree with head b should move into the one with head a.
func outranks(a, b wire.Head) bool { return a.Tag != b.Tag && compareHeads(a, b) > 0 }

// A Vacancy is a screen's depth, plus one of these if it has no free place.
const (
	// onlySpare is a place that the screen gives if nobody else has one.
	onlySpare wire.Vacancy = 32
	// onlyLast is its last place, which is for a screen that brings places of its own.
	onlyLast wire.Vacancy = 64

	noVacancy wire.Vacancy = math.MaxUint8
)

func vacancyAt(d *wire.Door) wire.Vacancy {
	depth := wire.Vacancy(d.Depth)
	switch {
	case d.Spare == 0 || d.Depth >= wire.MaxIndoorDepth:
		return noVacancy
	case d.Free > 0:
		return depth
	case d.Spare > 1:
		return onlySpare + depth
	}
	return onlyLast + depth
}

// compareDoors puts the better place first.
func compareDoors(a, b *wire.Door) int {
	return cmp.Or(compareMerits(b.Head, a.Head), cmp.Compare(vacancyAt(a), vacancyAt(b)))
}
