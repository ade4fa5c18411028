package ingest

import (
	"slices"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/slicer"
)

const (
	// Lateness is judged by its least value in each of steadySeconds seconds. It is steady if those are within steadyWithin.
	steadySeconds = 4
	steadyWithin  = 50 * time.Millisecond
	// crystalDrift is more than a sound clock loses in that time.
	crystalDrift = 4 * time.Millisecond
	// mostDriftForgiven is over twice what a clock that runs at slowBelow loses in it, and bounds the harm of a wrong verdict.
	mostDriftForgiven = time.Second
	// driftWarnedOf is how much may be forgiven before the operator hears of it, since it may be an encoder's queue.
	driftWarnedOf = 3 * time.Second
)

// sourceClock says when each picture was made, from its timestamp and the picture that came soonest after its own.
type sourceClock struct {
	dts  media.Ticks // of the last picture, on the encoder's clock
	made time.Time

	least    []time.Duration // the least lateness in each of the last seconds; the last is not over
	secondAt time.Time
	arrivals arrivals
	trend    trend
	rhythm   rhythm
	growing  pacer // at the last verdict
	// lastLate is the lateness of the last picture, and restLate that of the one before the last rest.
	lastLate, restLate time.Duration
	// pause is how long the clock has been found to have paused, at foundAt. It is forgiven at the next keyframe.
	pause   time.Duration
	foundAt time.Time
	// drift is what has been forgiven little by little, less what the source has made up and what a sound clock loses.
	// An encoder that queues its input looks like a slow clock, so the pictures may be that much older than their dates.
	drift time.Duration
}

// date takes the next picture, which was made no later than latest. first says that it is of a new connection, which may be the same encoder's, and rest is how long
// the encoder was silent before it. resumes says that the picture is a keyframe whose date leaps over a pause of the clock.
// It must be a break, or the replay would take the leap for an exposure.
func (c *sourceClock) date(now, latest time.Time, f media.Frame, first bool, rest time.Duration) (_ time.Time, resumes bool) {
	dts := f.DTS
	step := dts - c.dts
	made := c.made.Add(step.Duration() + c.lostInExposure(now, rest))
	if late := latest.Sub(made); c.made.IsZero() || step < -maxStepBack || first && (step <= 0 || late > maxQueued) {
		made, *c = latest, sourceClock{}
	} else if late < 0 {
		made, c.drift, c.trend.forgiven = latest, c.drift+late, c.trend.forgiven+late
	}
	c.drift = max(0, c.drift-max(0, step).Duration()/(steadySeconds*time.Second/crystalDrift))
	c.arrivals.add(now, step.Duration(), len(f.Data))
	c.trend.add(now, now.Sub(made))
	if c.pause == 0 {
		if forgiven, gradual := c.forgiven(now, now.Sub(made)); forgiven > mostDriftForgiven {
			c.pause, c.foundAt = forgiven, now
		} else {
			made, c.drift, c.trend.forgiven = made.Add(forgiven), c.drift+gradual, c.trend.forgiven+forgiven
		}
	}
	if c.pause > 0 && (f.IDR || now.Sub(c.foundAt) > maxStep.Duration()) {
		made, resumes = made.Add(min(c.pause, now.Sub(made))), f.IDR
		c.pause, c.least, c.trend = 0, nil, trend{}
	}
	c.dts, c.made, c.lastLate = dts, made, now.Sub(made)
	return made, resumes
}

// goesOn reports whether the first picture of a new connection has its date from the last one's timestamps.
func (c *sourceClock) goesOn(latest time.Time, dts media.Ticks) bool {
	late := latest.Sub(c.made.Add((dts - c.dts).Duration()))
	return !c.made.IsZero() && dts > c.dts && late > -leastHold && late <= maxQueued
}

// lostInExposure forgives what a slow camera's clock has lost in its last exposure. Nothing was on its way when the encoder began to rest.
func (c *sourceClock) lostInExposure(now time.Time, rest time.Duration) (lost time.Duration) {
	if len(c.arrivals) == 0 {
		return 0
	}
	last, cycle := c.arrivals[len(c.arrivals)-1], c.rhythm.period()
	if c.rhythm.note(now, now.Sub(last.at)-last.held, rest); rest == 0 {
		return 0
	}
	if grown := c.lastLate - c.restLate; grown > 0 && grown.Seconds() <= (1-slowBelow)*cycle.Seconds() {
		lost = grown
	}
	c.restLate, c.drift, c.trend.forgiven = c.lastLate-lost, c.drift+lost, c.trend.forgiven+lost
	return lost
}

// pacer says what decides when pictures come, for lateness that is steady and for one that grows.
func (c *sourceClock) pacer() (steady, growing pacer) {
	if c.rhythm.period() > 0 && !c.arrivals.heldByOrigin() {
		return pacedByTimestamps, pacedByTimestamps
	}
	return c.arrivals.pacer(), c.arrivals.driftPacer()
}

// delay explains the lateness of the picture that has just been dated.
func (c *sourceClock) delay(now time.Time, resumes bool) slicer.Delay {
	if resumes || c.pause > 0 {
		return slicer.AtSource
	}
	if now.Sub(c.made) <= slicer.UsualDelay {
		return slicer.InTransit
	}
	growing := pacerUnknown
	if c.trend.moves(+1) {
		growing = c.growing
	}
	switch catchesUp := c.trend.catchesUp(); {
	case growing == pacedByTimestamps && (!catchesUp || c.rhythm.period() > 0):
		return slicer.AtSource
	case growing == pacedByBytes || catchesUp || c.arrivals.span() > time.Second && c.arrivals.heldByOrigin():
		return slicer.InTransit
	}
	return slicer.Unexplained
}

// forgiven returns how much of a picture's lateness is the fault of the source's clock, and so is none, and how much of that came gradually.
func (c *sourceClock) forgiven(now time.Time, late time.Duration) (forgiven, gradual time.Duration) {
	if n := len(c.least); n > 0 && now.Sub(c.secondAt) < time.Second {
		c.least[n-1] = min(c.least[n-1], late)
		return 0, 0
	}
	if len(c.least) == steadySeconds {
		if fault, ofIt, found := c.clockFault(); found {
			forgiven, gradual, c.least = min(fault, late), min(ofIt, late), nil
		} else {
			c.least = slices.Delete(c.least, 0, 1)
		}
	}
	c.least, c.secondAt = append(c.least, late-forgiven), now
	return forgiven, gradual
}

// clockFault tells a clock that has paused or runs slow from a backlog, whose pictures wait for the line or for the origin.
func (c *sourceClock) clockFault() (fault, gradual time.Duration, found bool) {
	least, newest := slices.Min(c.least), c.least[len(c.least)-1]
	pacer, growing := c.pacer()
	c.growing = growing
	spread := slices.Max(c.least) - least
	// A keyframe that is long on the line lowers the arrivals' speed, but not the spread, whose ends are all but two of the seconds apart.
	keepsUp := c.arrivals.speed() >= slowBelow || spread.Seconds() <= (1-slowBelow)*(steadySeconds-2)
	steady, drifting := spread <= steadyWithin, slices.IsSorted(c.least) && spread < mostDriftForgiven/2 && keepsUp
	switch level, isLevel := c.trend.level(); {
	case isLevel && level > steadyWithin && !c.arrivals.heldByOrigin():
		return level, 0, true
	case steady && pacer == pacedByBytes:
		return min(least, crystalDrift), 0, true
	case steady: // more than this cannot have crept in since the last verdict, so it was a short pause
		return least, min(least, 2*steadyWithin), true
	case drifting && growing == pacedByTimestamps:
		fault = min(newest, mostDriftForgiven)
		return fault, fault, true
	}
	return 0, 0, false
}

// keyframeArrival is a session's last keyframe.
type keyframeArrival struct {
	dts        media.Ticks
	came, made time.Time
	overdue    bool // it came far later than its timestamp says
}

// next takes the next keyframe, and reports whether it is from a backlog that is new, or shrinking.
func (k *keyframeArrival) next(key keyframeArrival) (queued bool) {
	last, late := *k, key.came.Sub(key.made) > stallAfter
	if *k = key; last.came.IsZero() {
		return late
	}
	step, took := (key.dts - last.dts).Duration(), key.came.Sub(last.came)
	k.overdue = took > step+max(step, stallAfter)
	stalled := k.overdue && !last.overdue // a source whose keyframes are all overdue is slow, and will not catch up
	return late && (took < step/20*19 || stalled)
}
