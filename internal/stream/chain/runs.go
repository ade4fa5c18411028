package chain

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

// A second is one chunk, while the show is put together.
type second struct {
	Place
	index        int // in the caller's list
	run          *run
	before, next *second // in its run, or nil
	// at is its date, on the clock that its run shares with those that it has met. It lasts for length.
	at     unit.Instant
	length time.Duration
	slot   *slot
	reel   reel
	// accounted says that it is in the show, that its neighbours there have its pictures, or that a note says why it is left out.
	accounted bool
	// These are for a chunk from a sender.
	sent      sent.ID
	telescope uint32
	inShow    bool
	// competes says that it can displace the seconds of another sender of its own telescope, and be displaced by them.
	competes bool
}

// A run is the chunks of one epoch.
type run struct {
	seconds []second
	after   uint64 // Record.After
	late    bool   // Record.Late
	// fills is the slot of the chunk after which a late run goes, if the show has that.
	fills *slot
	rank  int // in the order in which the runs are merged
	clock *clock
	// clockIsTrue says that the user vouches for all clocks, so that dates can be compared though those never met.
	clockIsTrue bool
	loops       map[uint32]bool // nil until inLoop needs it
	alike       map[*run]bool   // what sharesPictures has found
	// skew is how far its dates are from those of a run that it shares no cut with. Its origin could not measure that.
	skew time.Duration
}

func (r *run) first() *second { return &r.seconds[0] }
func (r *run) last() *second  { return &r.seconds[len(r.seconds)-1] }

// isSentLate reports whether the run has only seconds that their IDs give a place.
func (r *run) isSentLate() bool { return r.late && !r.first().sent.IsZero() && !r.last().sent.IsZero() }

// runsOf parts chunks that are sorted by number, and dates them as their records say.
func runsOf(seconds []second, clocks Clocks) (runs []*run) {
	for len(seconds) > 0 {
		first, count := &seconds[0], 1
		for count < len(seconds) && seconds[count].Run == first.Run && chunk.EpochOf(seconds[count].Seq) == chunk.EpochOf(first.Seq) {
			count++
		}
		record := RecordOf(first.Link)
		r := &run{seconds: seconds[:count], after: record.After, late: record.Late, clock: clocks.of(first.Place), alike: map[*run]bool{}}
		// Before there were records, only the places showed that a run had found the chunk which it continues.
		if n := len(runs); first.Link == "" && n > 0 && runs[n-1].clock == r.clock && chunk.Follows(runs[n-1].last().Seq, first.Seq) {
			r.after = runs[n-1].last().Seq
		}
		r.date()
		runs, seconds = append(runs, r), seconds[count:]
	}
	return runs
}

// keepTogether moves each run up to the one that it continues, past those that have nothing to do with it. A clock that was set back may have numbered them between the two.
func keepTogether(runs []*run) {
	for i, r := range runs {
		to := i
		for to > 0 && !r.beside(runs[to-1]) && !r.knewOf(runs[to-1]) {
			to--
		}
		if to > 0 && r.continues(runs[to-1].first()) {
			copy(runs[to+1:i+1], runs[to:i])
			runs[to] = r
		}
	}
}

// date takes a chunk to last for longestCut at most, unless two long steps in a row show a slow camera.
func (r *run) date() {
	for i := range r.seconds {
		s := &r.seconds[i]
		s.run, s.at, s.length = r, s.Time.Add(-r.clock.ahead), min(r.step(i), max(longestCut, r.step(i-1), r.step(i+1)), media.MaxSpan.Duration())
		if i > 0 {
			s.before, r.seconds[i-1].next = &r.seconds[i-1], s
		}
	}
}

// step returns the time from one chunk to the next. It gives a second if either is missing.
func (r *run) step(i int) time.Duration {
	if i < 0 || i+1 >= len(r.seconds) || !r.seconds[i+1].Follows(r.seconds[i].Place) {
		return time.Second
	}
	return max(0, r.seconds[i+1].Time.Sub(r.seconds[i].Time))
}

// hasMet reports whether the two runs' dates can be compared: they are of one clock, or a record gives the difference.
func (r *run) hasMet(other *run) bool { return r.clock.root == other.clock.root }

// beside reports whether r may hold some of the seconds of an earlier run. If they have not met, they must be of different origins, and overlap by their own dates.
// A run that knew of the other came after it, unless their pictures bear those dates out: its clock may have been set back.
func (r *run) beside(earlier *run) bool {
	return r.hasMet(earlier) || !chunk.SameOrigin(r.first().Seq, earlier.first().Seq) &&
		r.first().at < earlier.last().at.Add(halfChunk) && earlier.first().at < r.last().at.Add(halfChunk) &&
		(!r.knewOf(earlier) || r.sharesPictures(earlier))
}

func (r *run) knewOf(earlier *run) bool {
	return chunk.EpochOf(r.after) >= chunk.EpochOf(earlier.first().Seq)
}

// sharesPictures reports whether some chunk of r has the pictures of one of an earlier run's.
func (r *run) sharesPictures(earlier *run) bool {
	if _, known := r.alike[earlier]; !known {
		prints := map[uint32]bool{}
		for i := range earlier.seconds {
			prints[earlier.seconds[i].Print] = true
		}
		r.alike[earlier] = slices.ContainsFunc(r.seconds, func(s second) bool { return prints[s.Print] })
	}
	return r.alike[earlier]
}

// continues reports whether the record of r puts an earlier run's chunk before all that r showed.
func (r *run) continues(s *second) bool {
	return s.Seq <= r.after && chunk.EpochOf(s.Seq) == chunk.EpochOf(r.after)
}

// mayPrecede reports whether r is dated wholly before a run with lower numbers, and no record says which came first.
func (r *run) mayPrecede(lower *run) bool {
	first := r.first()
	knew := r.knewOf(lower) || first.Link == "" && chunk.SameOrigin(first.Seq, lower.first().Seq)
	return !knew && !r.hasMet(lower) && r.last().at < lower.first().at
}
