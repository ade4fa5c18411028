package play

import (
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

const (
	// mostInTSPlayer is how long a picture may wait in a player of /live.ts. The rest of MaxLag is for its way here, and for the player's own buffer.
	mostInTSPlayer = playout.MaxLag - 3*time.Second
	// mostInHLSPlayer is the same for HLS, on which VLC fills a buffer of 4 s again after a stall.
	mostInHLSPlayer = playout.MaxLag - 5500*time.Millisecond
	// settledAfter chunks in a row that came at the stream's own pace show that a burst is over, and that its delay will stay.
	settledAfter = 2
)

// playerDelay follows a player that shows all that it is given, in real time, as VLC and mpv do. Such a player keeps
// each stall, and the rest of an exposure that a cut has ended, as delay for good. Only leaving video out takes that back.
type playerDelay struct {
	zero    time.Time // when the player shows time zero of the segments' timeline
	came    time.Time // of the last chunk
	length  time.Duration
	leaving bool // the last segment was left out
	settled int  // chunks in a row that were no part of a burst
	// sinceKeyframe is how long after a keyframe the last chunk began, and keyframeEvery is the time between the last two of those.
	sinceKeyframe, keyframeEvery time.Duration
}

// note takes each chunk, whether players get it or not.
func (p *playerDelay) note(c media.Content, came time.Time) {
	switch {
	case c.Break && p.length > mostInHLSPlayer: // a cut has ended a long exposure
		p.settled = settledAfter
	case came.Sub(p.came) >= p.length*3/4:
		p.settled++
	default:
		p.settled = 0
	}
	p.sinceKeyframe += p.length
	if c.Break {
		p.sinceKeyframe, p.keyframeEvery = 0, 0
	} else if c.Settings != nil {
		p.sinceKeyframe, p.keyframeEvery = 0, p.sinceKeyframe
	}
	p.came, p.length = came, (&media.Segment{Video: c.Video}).Length().Duration()
}

// admits reports whether the player would show the segment of the last chunk in time. It admits all of a burst, since an encoder
// that repeats a long exposure sends all of it at once, and the player then has nothing else to show.
func (p *playerDelay) admits(seg *media.Segment, mostInPlayer time.Duration) bool {
	ifShownAtOnce := p.came.Add(-seg.Video[0].DTS.Duration())
	if p.zero.Before(ifShownAtOnce) {
		p.zero = ifShownAtOnce
	}
	// A slow camera's first two pictures come together, and its players need the one in hand.
	limit := mostInPlayer + max(0, p.length-time.Second)
	// The player gets nothing more until a keyframe, so what it has in hand must last until then.
	inHand, untilKeyframe := p.zero.Sub(ifShownAtOnce), p.keyframeEvery-p.sinceKeyframe
	p.leaving = inHand > limit && inHand >= untilKeyframe && (p.leaving || p.settled >= settledAfter)
	return !p.leaving
}
