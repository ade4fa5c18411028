package ingest

import (
	"time"

	"umbra/internal/stream/media"
)

// strayAfterSteps is more than the longest run of B-frames, whose stamps leap ahead if the encoder gives only their times of showing.
const strayAfterSteps = 20

// strayStamps mends the timestamp of one picture that is far from those on both sides of it. Everything after it would take
// the step back for a jump of the clock and the step forward for time, and so count that time again and again.
// Only the next picture tells a stray from a jump, so a picture that may be one waits for that.
type strayStamps struct {
	last, step media.Ticks // the last picture's DTS, and the step to it
	lastAt     time.Time   // when it was passed on; zero if it had no stamp
	held       *heldPicture
}

// add calls pass for each picture that can go on.
func (t *strayStamps) add(p heldPicture, pass func(heldPicture)) {
	if held := t.held; held != nil && p.stamp.Known {
		if both := p.stamp.DTS - t.last; both > 0 && both <= 3*t.step {
			shift := t.last + both/2 - held.stamp.DTS
			if abs(held.stamp.PTS-held.stamp.DTS) < abs(shift) { // otherwise only its DTS has strayed
				held.stamp.PTS += shift
			}
			held.stamp.DTS += shift
		}
	}
	t.flush(pass)
	if t.mayBeStray(p) {
		t.held = &p
		return
	}
	t.note(p)
	pass(p)
}

// mayBeStray is never true of a slow camera's picture, or of one that took its time. The next might be long in coming.
func (t *strayStamps) mayBeStray(p heldPicture) bool {
	step := p.stamp.DTS - t.last
	isFast := t.step > 0 && t.step <= maxLinger
	return p.stamp.Known && isFast && (step < -max(t.step, maxStepBack) || step > strayAfterSteps*t.step && time.Since(t.lastAt) < step.Duration()/2)
}

// flush passes on the picture that waits, if one does.
func (t *strayStamps) flush(pass func(heldPicture)) {
	if held := t.held; held != nil {
		t.held = nil
		t.note(*held)
		pass(*held)
	}
}

func (t *strayStamps) note(p heldPicture) {
	if t.step = 0; !t.lastAt.IsZero() && p.stamp.Known {
		t.step = p.stamp.DTS - t.last
	}
	if t.last, t.lastAt = p.stamp.DTS, (time.Time{}); p.stamp.Known {
		t.lastAt = time.Now()
	}
}
