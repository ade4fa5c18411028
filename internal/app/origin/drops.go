package origin

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/slicer"
)

const (
	// The cause of a drop is worked out from the sizes of the source's last recentChunks. The warning
	// is cleared once settledChunks in a row have fitted the rate and none was dropped for quietFor.
	recentChunks, settledChunks = 10, 4
	quietFor                    = 5 * time.Second
	// A source that pauses for stallAfter has stalled. Drops within backlogFor of that come from its backlog.
	stallAfter, backlogFor = 2 * time.Second, 20 * time.Second

	dropWarning = "over-budget"
)

// dropReporter tells the operator why the origin keeps seconds of the source from viewers: they
// are too large, or they came all at once. It is safe for concurrent use.
type dropReporter struct {
	rate   func() unit.Rate // as declared
	health *health.Set

	mu                          sync.Mutex
	sizes                       []int // of the newest chunks, the open one last
	beganAt, resumedAt, dropped time.Time
	drops                       int
}

func (j *dropReporter) beginChunk(now time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.beganAt.IsZero() && now.Sub(j.beganAt) > stallAfter {
		j.resumedAt = now
	}
	j.sizes, j.beganAt = append(newest(j.sizes, recentChunks), 0), now
}

func (j *dropReporter) write(size int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sizes[len(j.sizes)-1] += size
}

// check takes the number of chunks dropped so far, and raises or clears the warning.
func (j *dropReporter) check(now time.Time, drops int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case drops > j.drops:
		j.drops, j.dropped = drops, now
		j.health.Raise(j.cause(now))
	case now.Sub(j.dropped) > quietFor && (now.Sub(j.beganAt) > quietFor || !j.tooLarge(newest(j.sizes, settledChunks+1))):
		j.health.Clear(dropWarning)
	}
}

func (j *dropReporter) cause(now time.Time) health.Warning {
	w := health.Warning{Code: dropWarning, Severity: health.Critical}
	switch {
	case j.tooLarge(j.sizes):
		w.Text = fmt.Sprintf("The source sends more than the declared %v Mbps, so viewers see gaps. Only the archive gets those seconds.", j.rate().InMbps())
		w.Advice = "Lower the encoder's bitrate and cap it (CBR, or -maxrate and -bufsize), or raise the stream's rate on the console."
	case now.Sub(j.resumedAt) < backlogFor:
		w.Text = "The source paused and then sent several seconds at once. Some were dropped, and viewers saw a gap."
		w.Advice = "Check the encoder's computer, and the network between it and the origin."
	default:
		w.Text = "The source sends faster than real time, so seconds are dropped and viewers see gaps."
		w.Advice = "Send one second of stream each second. To play a file with ffmpeg, put -re before -i."
	}
	return w
}

// tooLarge reports whether these chunks would be dropped even if one came each second.
// The last may be unfinished, so it is left out of the mean.
func (j *dropReporter) tooLarge(sizes []int) bool {
	if len(sizes) == 0 {
		return false
	}
	second, sum := float64(j.rate().Bytes(time.Second)), 0
	for _, size := range sizes[:len(sizes)-1] {
		sum += size
	}
	return float64(sum) > slicer.BudgetFactor*second*float64(len(sizes)-1) || float64(slices.Max(sizes)) > slicer.BudgetFactor*slicer.BudgetBurst.Seconds()*second
}

// sent returns the mean and the peak of the source's recent chunks, taking each as a second. They are zero until one is whole.
func (j *dropReporter) sent(now time.Time) (mean, peak unit.Rate, sending bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	whole := j.sizes[:max(0, len(j.sizes)-1)]
	for _, size := range whole {
		rate := unit.RateOf(size, time.Second)
		mean, peak = mean+rate/unit.Rate(len(whole)), max(peak, rate)
	}
	return mean, peak, now.Sub(j.beganAt) < quietFor
}

func newest(sizes []int, count int) []int { return sizes[max(0, len(sizes)-count):] }
