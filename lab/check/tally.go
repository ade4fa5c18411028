package check

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"umbra/lab/report"
)

// tally sums over some viewers. Tallies merge to the same result however the
// viewers were split among them.
type tally struct {
	seconds              []chunkTally
	lags                 []int64 // by ms
	running, playing     []int   // change at each tick
	owedViewers          int
	lostAdmitted         int64
	lostOutside          int64
	darkAdmitted         int64
	excused, darkExcused int64       // by an origin's outage
	wide                 report.Wide // its counts of chunks
	losses               []report.Loss
	lates                []report.Late
}

// lagBin is the resolution of the lag in the timeline.
const lagBin = 20 * time.Millisecond

// chunkTally is the fate of one of the source's chunks.
type chunkTally struct {
	owed, lost, dark int64
	lags             lagCounts
}

// lagCounts is a histogram of lags. Its last bin has no upper end.
type lagCounts [liveLimit/lagBin + 1]int32

func (c *lagCounts) add(lag time.Duration) { c[(min(lag, liveLimit)+lagBin/2)/lagBin]++ }

// quantile is in seconds, and 0 if there are no lags.
func (c *lagCounts) quantile(q float64) float64 { return binQuantile(c[:], lagBin, q) }

func (t *chunkTally) count(lag time.Duration, lost, dark bool) {
	t.owed++
	if lost {
		t.lost++
	}
	if dark {
		t.dark++
	}
	if lag > 0 {
		t.lags.add(lag)
	}
}

// viewersPerWorker keeps small runs, of which many go at once, on one core.
const viewersPerWorker = 5000

// judgeViewers applies the timing rules to every viewer, in parallel.
func (lv live) judgeViewers(viewers []viewer) *tally {
	tallies := make([]*tally, min(runtime.GOMAXPROCS(0), 1+len(viewers)/viewersPerWorker))
	var workers sync.WaitGroup
	for w := range tallies {
		t := &tally{
			seconds: make([]chunkTally, lv.run.seconds()),
			lags:    make([]int64, longLag+1),
			running: make([]int, lv.run.ticks()),
			playing: make([]int, lv.run.ticks()),
		}
		tallies[w] = t
		workers.Go(func() {
			for i := w; i < len(viewers); i += len(tallies) {
				v := viewers[i]
				behind := v.behindBy(liveLimit)
				v.judgeStates(behind, nil)
				v.judgeTold()
				v.judgeSmallReports()
				v.countChunks(t, lv.run.scenario.MeasureFrom.D())
				lv.countExcused(t, v)
				lv.run.countSpans(t.running, spans{v.life})
				lv.run.countSpans(t.playing, v.playing(behind))
			}
		})
	}
	workers.Wait()
	sum := tallies[0]
	for _, t := range tallies[1:] {
		sum.merge(t)
	}
	return sum
}

func (t *tally) merge(other *tally) {
	for i := range t.seconds {
		t.seconds[i].owed += other.seconds[i].owed
		t.seconds[i].lost += other.seconds[i].lost
		t.seconds[i].dark += other.seconds[i].dark
		addEach(t.seconds[i].lags[:], other.seconds[i].lags[:])
	}
	addEach(t.lags, other.lags)
	addEach(t.running, other.running)
	addEach(t.playing, other.playing)
	t.owedViewers += other.owedViewers
	t.lostAdmitted += other.lostAdmitted
	t.lostOutside += other.lostOutside
	t.darkAdmitted += other.darkAdmitted
	t.excused += other.excused
	t.darkExcused += other.darkExcused
	t.wide.Owed += other.wide.Owed
	t.wide.Lost += other.wide.Lost
	t.wide.LostAdmitted += other.wide.LostAdmitted
	t.losses = append(t.losses, other.losses...)
	t.lates = append(t.lates, other.lates...)
}

type count interface{ int | int32 | int64 }

func addEach[T count](sum, more []T) {
	for i, n := range more {
		sum[i] += n
	}
}

// levels turns changes into the running total.
func levels(changes []int) []int {
	total := slices.Clone(changes)
	for i := 1; i < len(total); i++ {
		total[i] += total[i-1]
	}
	return total
}

// rank is the position, from 1, of quantile q among n values (nearest rank).
func rank(q float64, n int64) int64 { return max(1, int64(math.Ceil(q*float64(n)-1e-9))) }

// binQuantile reads a quantile, in seconds, off a histogram.
func binQuantile[T count](bins []T, width time.Duration, q float64) float64 {
	var n int64
	for _, b := range bins {
		n += int64(b)
	}
	left := rank(q, n)
	for i, b := range bins {
		if left -= int64(b); left <= 0 {
			return (time.Duration(i) * width).Seconds()
		}
	}
	return 0
}

// Quantile sorts values and returns their quantile q, or 0 if there are none.
func Quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[rank(q, int64(len(values)))-1]
}

func ratio[T count | float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}
