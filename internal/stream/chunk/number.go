package chunk

import (
	"time"

	"umbra/internal/base/unit"
)

// A chunk's number has two parts. The high one is its epoch, which ranks the runs of a broadcast: every run
// begins a new epoch, and viewers move to a higher one and never back. The low one is the chunk's place in the
// source, which counts on when a backup origin takes over. Together they fit the 53 bits that JavaScript keeps exact.
const (
	placeBits = 21
	// Places is how many chunks one epoch can hold: 24 days of them.
	Places = 1 << placeBits
)

// Number returns the number of the chunk at a place in an epoch. Epochs count from 1.
func Number(epoch, place uint32) uint64 { return uint64(epoch-1)<<placeBits | uint64(place) }

// EpochOf returns the epoch of a chunk's number.
func EpochOf(seq uint64) uint32 { return uint32(seq>>placeBits) + 1 }

// PlaceOf returns the place in the source of a chunk's number.
func PlaceOf(seq uint64) uint32 { return uint32(seq % Places) }

// SameOrigin reports whether one origin numbered two chunks. The first origin takes the odd epochs, and the backup the even ones.
func SameOrigin(a, b uint64) bool { return EpochOf(a)%2 == EpochOf(b)%2 }

// Follows reports whether chunk next is the source's very next second after chunk last, in the same run or a later one.
func Follows(last, next uint64) bool { return next > last && PlaceOf(next) == PlaceOf(last)+1 }

const (
	// usualLength is how much of the source a chunk holds.
	usualLength = time.Second
	// Two runs count the source alike if their places and their times agree within inStep.
	// They do not after one of them has missed some of the source.
	inStep = 3 * usualLength / 2
)

// Moment is where in the source a chunk lies.
type Moment struct {
	Seq  uint64
	Time unit.Instant
}

// Moment returns where in the source the chunk lies.
func (h *Header) Moment() Moment { return Moment{h.Seq, h.Time} }

// Repeats reports whether m is of a later epoch than last, and yet no further into the source. Both must be timed by one clock.
func (m Moment) Repeats(last Moment) bool {
	if EpochOf(m.Seq) <= EpochOf(last.Seq) {
		return false
	}
	if m.CountsLike(last) {
		return PlaceOf(m.Seq) <= PlaceOf(last.Seq)
	}
	return m.noLater(last)
}

func (m Moment) noLater(last Moment) bool { return m.Time.Sub(last.Time) < usualLength/2 }

// InDoubt reports whether Repeats goes by the places although the times say otherwise. Either may be off by a second:
// one origin's feed may be that much later, or a break in it may have cut a second in two.
func (m Moment) InDoubt(last Moment) bool {
	return EpochOf(m.Seq) > EpochOf(last.Seq) && m.Repeats(last) != m.noLater(last)
}

// CountsLike reports whether the runs of two chunks on one clock count the source alike, so that their places can be compared.
func (m Moment) CountsLike(other Moment) bool {
	byPlace := (time.Duration(PlaceOf(m.Seq)) - time.Duration(PlaceOf(other.Seq))) * usualLength
	return (byPlace - m.Time.Sub(other.Time)).Abs() < inStep
}
