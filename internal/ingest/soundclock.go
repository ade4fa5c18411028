package ingest

import "umbra/internal/stream/media"

const (
	// maxSoundJitter is how far a sound frame's stamp may be from its place, as when frames are
	// stamped in bursts, before it is taken for a hole or a jump.
	maxSoundJitter = media.Second / 2
	// driftWindow is how long all stamps must be off to one side before the sound is moved to them.
	driftWindow = media.Second
	// After a hole, stamps are all late by the same time, to within stampRounding. Those of a burst get less late with
	// each frame. So holeStamps in a row that agree with the one before show a hole without the wait for driftWindow.
	holeStamps, stampRounding = 2, media.Second * 3 / 2000
)

// soundClock times AAC frames by counting them, since each lasts exactly as long as the next.
// It follows the encoder's stamps only where they disagree with the count for good.
type soundClock struct {
	format media.Audio
	start  media.Ticks
	count  int64 // frames since start

	windowFrames int64
	least, most  media.Ticks // of the stamps' errors in this window

	lastOff  media.Ticks // the last stamp's error
	agreeing int         // how many stamps in a row had the error of the one before
}

// next returns the time of the next frame. A frame with no stamp follows the last.
func (c *soundClock) next(format media.Audio, stamp media.Ticks, stamped bool) media.Ticks {
	at := stamp
	if c.count > 0 {
		at = c.start + c.format.Span(c.count)
	}
	if !stamped {
		stamp = at
	}
	off := stamp - at
	if format != c.format || abs(off) > maxSoundJitter || stamped && c.showsHole(off) {
		*c, at, off = soundClock{format: format, start: stamp}, stamp, 0
	}
	c.count++
	if c.windowFrames++; c.windowFrames == 1 {
		c.least, c.most = maxSoundJitter, -maxSoundJitter
	}
	if stamped {
		c.least, c.most = min(c.least, off), max(c.most, off)
	}
	if format.Span(c.windowFrames) >= driftWindow && c.least <= c.most {
		// The error nearest to zero is the part that all of the window's stamps share.
		if drift := max(c.least, min(c.most, 0)); abs(drift) > format.Span(1)/2 {
			c.start += drift
		}
		c.windowFrames = 0
	}
	return at
}

// showsHole takes a stamp's error.
func (c *soundClock) showsHole(off media.Ticks) bool {
	if c.agreeing++; abs(off-c.lastOff) > stampRounding {
		c.agreeing = 0
	}
	c.lastOff = off
	return c.agreeing >= holeStamps && off > c.format.Span(1)
}

// skipTo moves the clock on to a stamp that follows a loss, and reports whether frames are missing.
func (c *soundClock) skipTo(stamp media.Ticks) bool {
	missing := c.count > 0 && stamp-c.start-c.format.Span(c.count) > c.format.Span(1)/2
	if missing {
		*c = soundClock{}
	}
	return missing
}

func abs(t media.Ticks) media.Ticks { return max(t, -t) }
