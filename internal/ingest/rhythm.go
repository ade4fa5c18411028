package ingest

import "time"

const (
	// leastRest is how long no byte must come for the encoder to have had nothing to send. A full line is never silent so long.
	leastRest = 400 * time.Millisecond
	// A cycle, from the end of one rest to the end of the next, may be this many times as long as the last.
	mostSlowing = 2.5
)

// rhythm notices an encoder that rests for each exposure, and then sends all of it at once. ffmpeg's fps filter does, because
// it can repeat a picture only when the next has come. Its timestamps say nothing of how slow the camera is.
type rhythm struct {
	rests int           // in a row, each with little but that in its cycle
	cycle time.Duration // the last one
	woke  time.Time     // at the end of the last rest
	busy  time.Duration // for how long pictures have been coming since, apart from their waits for the origin
}

// note takes the time since the origin finished with the last picture, and how much of that the encoder rested.
func (r *rhythm) note(now time.Time, waited, rest time.Duration) {
	if r.busy += max(0, waited-rest); rest == 0 {
		return
	}
	cycle := now.Sub(r.woke)
	if r.rests == 0 || r.busy > cycle/2 || cycle.Seconds() > mostSlowing*r.cycle.Seconds() || cycle > maxExposure.Duration()+time.Second {
		r.rests, cycle = 0, rest
	}
	*r = rhythm{rests: r.rests + 1, cycle: cycle, woke: now}
}

// period returns the camera's exposure, or zero if the encoder sends as it goes. One rest may have been a stall.
func (r *rhythm) period() time.Duration {
	if r.rests < 2 || r.busy > r.cycle/2 {
		return 0
	}
	return r.cycle
}
