package ingest

import (
	"math"
	"time"
)

const (
	// maxArrivals is steadySeconds of the fastest camera.
	maxArrivals = steadySeconds * maxStatedFPS
	// arrivalJitter is how far, in seconds, a picture strays from its time for no reason.
	arrivalJitter = 0.005
	// A line has to stand idle for leastIdle seconds, among leastIdleRun pictures or more, to show that it has no queue.
	leastIdle, leastIdleRun = 0.08, 3
)

// A pacer is what decides when a source's pictures come.
type pacer int

const (
	pacerUnknown      pacer = iota
	pacedByTimestamps       // they come as they are made, large or small
	pacedByBytes            // they queue for a line, or for the origin
)

// arrival is one picture. stamp and bytes are running totals.
type arrival struct {
	at           time.Time
	stamp, bytes float64
	held         time.Duration // how long the origin took over it
}

// arrivals is the pictures of the last steadySeconds, oldest first.
type arrivals []arrival

func (a *arrivals) add(now time.Time, step time.Duration, size int) {
	var last arrival
	if n := len(*a); n > 0 {
		last = (*a)[n-1]
	}
	*a = append(*a, arrival{at: now, stamp: last.stamp + step.Seconds(), bytes: last.bytes + float64(size)})
	for len(*a) > maxArrivals || now.Sub((*a)[0].at) > steadySeconds*time.Second {
		*a = (*a)[1:]
	}
}

// passedOn notes that the origin has finished with the newest picture.
func (a arrivals) passedOn(now time.Time) { a[len(a)-1].held = now.Sub(a[len(a)-1].at) }

func (a arrivals) span() time.Duration { return a[len(a)-1].at.Sub(a[0].at) }

// speed is how fast the timestamps run.
func (a arrivals) speed() float64 { return (a[len(a)-1].stamp - a[0].stamp) / a.span().Seconds() }

// heldByOrigin reports whether the source has waited for the origin for most of the time.
func (a arrivals) heldByOrigin() bool {
	var held time.Duration
	for _, p := range a {
		held += p.held
	}
	return held > a.span()/2
}

// pacer asks which predicts the arrivals clearly better: the timestamps, or the bytes. They differ because pictures differ in size.
func (a arrivals) pacer() pacer {
	byStamps, byBytes := a.misfit(func(p arrival) float64 { return p.stamp }), a.misfit(func(p arrival) float64 { return p.bytes })
	switch {
	case a.heldByOrigin():
		return pacedByBytes
	case byStamps < byBytes/2 || a.lineIdles():
		return pacedByTimestamps
	case byBytes < byStamps/2:
		return pacedByBytes
	}
	return pacerUnknown
}

// clumps returns the last of each run of pictures that came together, as a picture and its repeats do.
func (a arrivals) clumps() (last arrivals) {
	for i, p := range a {
		if i+1 == len(a) || a[i+1].at.Sub(p.at).Seconds() > (a[i+1].stamp-p.stamp)/3 {
			last = append(last, p)
		}
	}
	return last
}

// driftPacer is the pacer of lateness that grows. The first picture of a clump is large and waits longest, as it would for a
// full line. So the bytes count only if they explain when the clumps came as well.
func (a arrivals) driftPacer() pacer {
	pacer, clumps := a.pacer(), a.clumps()
	if pacer == pacedByTimestamps || a.heldByOrigin() || len(clumps) > len(a)*2/3 {
		return pacer
	}
	if len(clumps) <= 2*leastIdleRun {
		return pacerUnknown
	}
	return clumps[:len(clumps)-1].pacer() // the last may not be over
}

// lineIdles reports whether some pictures came one by one at their timestamps' pace, though the line could have brought them
// leastIdle sooner. Nothing was queued then, however long the keyframes take: in a backlog, small pictures come faster than large ones.
func (a arrivals) lineIdles() bool {
	rate := (a[len(a)-1].bytes - a[0].bytes) / a.span().Seconds()
	for i, from := range a {
		for j := i + 1; j < len(a) && a[j].offPace(a[j-1]) < (a[j].stamp-a[j-1].stamp)/2; j++ {
			idle := a[j].at.Sub(from.at).Seconds() - (a[j].bytes-from.bytes)/rate
			if j-i >= leastIdleRun && idle >= leastIdle && a[j].offPace(from) < idle/4 {
				return true
			}
		}
	}
	return false
}

// offPace is by how many seconds the time since an earlier picture differs from what their timestamps say.
func (p arrival) offPace(earlier arrival) float64 {
	return math.Abs(p.at.Sub(earlier.at).Seconds() - (p.stamp - earlier.stamp))
}

// misfit is the variance of the arrival times about the straight line that best predicts them from a measure.
func (a arrivals) misfit(measure func(arrival) float64) float64 {
	var x, y, xx, xy, yy float64
	n := float64(len(a))
	for _, p := range a {
		m, t := measure(p)-measure(a[0]), p.at.Sub(a[0].at).Seconds()
		x, y, xx, xy, yy = x+m/n, y+t/n, xx+m*m/n, xy+m*t/n, yy+t*t/n
	}
	variance := yy - y*y
	if spread := xx - x*x; spread > 0 {
		variance -= (xy - x*y) * (xy - x*y) / spread
	}
	return variance + arrivalJitter*arrivalJitter
}
