package chain

import (
	"slices"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// An origin marks a chunk as unseen when it begins it. Viewers who come after that can still fetch it, and only the run's later chunks show that they came.

// caughtUpWithin is how far back viewers fetch what they have missed, and a second for the origin to count them.
const caughtUpWithin = 7500 * time.Millisecond

// CaughtUp reports for each of some chunks, which are sorted by number, whether viewers may have played it though it is marked as unseen.
func CaughtUp[C Placed](chunks []C) []bool {
	caught, _ := caughtUp(placesOf(chunks))
	return caught
}

// Tails has the numbers of the unseen chunks at the ends of runs that viewers could still fetch. No later chunk shows whether any came, so none is left out as unaired.
type Tails map[uint64]bool

// TailsOf takes all of a broadcast's chunks, sorted by number.
func TailsOf[C Placed](chunks []C) Tails {
	_, tails := caughtUp(placesOf(chunks))
	return tails
}

func caughtUp(places []Place) ([]bool, Tails) {
	type runName struct {
		clock string
		epoch uint32
	}
	caught, unseen, shown := make([]bool, len(places)), map[runName][]int{}, map[runName]bool{}
	firstRun := map[string]uint32{} // of each clock, among those that were on air
	for i, p := range places {
		run := runName{p.Run, chunk.EpochOf(p.Seq)}
		if p.Unseen && RecordOf(p.Link).Late {
			continue
		}
		if _, known := firstRun[run.clock]; !known {
			firstRun[run.clock] = run.epoch
		}
		switch tookOver := firstRun[run.clock] != run.epoch; {
		case !p.Unseen:
			for _, i := range inReach(places, unseen[run], p) {
				caught[i] = true
			}
			unseen[run], shown[run] = nil, true
		case shown[run] || !tookOver: // a takeover begins with chunks for the archive alone, and never marks the first that it shows
			unseen[run] = append(unseen[run], i)
		}
	}
	tails := Tails{}
	for _, last := range unseen {
		for _, i := range inReach(places, last, Place{}) {
			tails[places[i].Seq] = true
		}
	}
	return caught, tails
}

// inReach returns those of a run's unseen chunks that viewers could fetch if they came as the last of them began. next is the chunk after that one, or zero.
func inReach(places []Place, unseen []int, next Place) []int {
	for at, i := range slices.Backward(unseen) {
		p, length := places[i], time.Second
		if next.Follows(p) {
			length = min(next.Time.Sub(p.Time), media.MaxSpan.Duration())
		}
		if places[unseen[len(unseen)-1]].Time.Sub(p.Time.Add(length)) > caughtUpWithin {
			return unseen[at+1:]
		}
		next = p
	}
	return unseen
}
