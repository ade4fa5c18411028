package ingest

import (
	"cmp"
	"slices"

	"umbra/internal/stream/media"
)

const (
	chunkLength = media.Second
	// usualInterval is the time between pictures that is assumed until it is known.
	usualInterval = media.Second / 30
	// maxStretch is how much longer a chunk may be in order to end just before an IDR frame.
	maxStretch = media.Second / 4

	// The origin's numbering relies on about one chunk a second. The debt is the time by which chunks
	// that were cut short at an IDR frame have run ahead of that. Above repayDebt, chunks are made a
	// little longer. Above maxDebt, none is cut short, except at a break or an anchor. Two origins
	// must cut one stream alike, and each has breaks and stalls of its own, so those clear the debt.
	repayDebt = media.Second
	maxDebt   = 2 * media.Second
)

// schedule decides where chunks begin and end, from the pictures' DTS alone.
//
// A chunk is full with its last picture, not with the first of the next: the frame rate says
// that no other will fit. So the viewers of a slow camera need not wait for its next picture.
type schedule struct {
	frameRate frameRate
	lastDTS   media.Ticks
	lastIDR   media.Ticks
	gop       media.Ticks // between the last two IDR frames; zero if unknown
	debt      media.Ticks
	anchors   anchors
	anchored  bool // an anchor has set the debt since it was last cleared

	// The chunk that is open, or the last one.
	keyframe        bool
	start, deadline media.Ticks
}

// end is the DTS expected of the next picture.
func (s *schedule) end() media.Ticks { return s.lastDTS + s.frameRate.interval() }

// left is the time from the next picture to the open chunk's end.
func (s *schedule) left() media.Ticks { return s.deadline - s.end() }

// full reports whether the open chunk has had its last picture.
func (s *schedule) full() bool { return s.left() < s.frameRate.interval()/2 }

// endsBefore reports whether f belongs to the next chunk although the open one is not full.
func (s *schedule) endsBefore(f media.Frame) bool {
	at := f.DTS + s.frameRate.interval()/2
	// Players start only where a chunk starts on an IDR frame, so chunks fall into step with them.
	return at > s.deadline || f.IDR && (f.DTS >= s.shortest() || !s.keyframe && s.debt < maxDebt || s.anchors.is(f, f.DTS-s.lastIDR))
}

// shortest is the earliest end that counts as a whole second of the open chunk.
func (s *schedule) shortest() media.Ticks {
	if s.debt >= maxDebt {
		return s.start + chunkLength
	}
	return s.start + chunkLength - s.frameRate.interval()/2
}

// add notes the next picture. first says that it begins a chunk.
func (s *schedule) add(f media.Frame, first, isBreak bool) {
	isAnchor := s.anchors.is(f, f.DTS-s.lastIDR)
	s.anchors.pass(f, f.DTS-s.lastIDR)
	if isBreak {
		s.frameRate, s.gop = frameRate{}, 0
	} else {
		s.frameRate.add(f.DTS - s.lastDTS)
		if f.IDR {
			s.gop = f.DTS - s.lastIDR
		}
	}
	if s.lastDTS = f.DTS; f.IDR {
		s.lastIDR = f.DTS
	}
	if !first {
		return
	}
	if s.debt = max(0, s.debt+chunkLength-(f.DTS-s.start)); isBreak {
		s.debt, s.anchored = 0, false
	} else if isAnchor {
		s.debt, s.anchored = anchorDebt(s.gop), true
	}
	s.keyframe, s.start, s.deadline = f.IDR, f.DTS, f.DTS+chunkLength
	if over := s.lastIDR + s.gop - s.deadline; s.lastIDR+s.gop >= s.shortest() && over <= maxStretch {
		s.deadline += over
	} else if s.debt > repayDebt && !s.inStep() {
		s.deadline += min(s.debt/10, maxStretch)
	}
}

// inStep reports whether keyframes come after whole seconds, and the open chunk began on one of those seconds.
// A longer chunk would repay nothing then, since the next keyframe would cut another short.
func (s *schedule) inStep() bool {
	return wholeSeconds(s.gop) && (s.start-s.lastIDR+s.frameRate.interval()/2)%chunkLength < s.frameRate.interval()
}

func wholeSeconds(gop media.Ticks) bool {
	const rounding = media.Second / 1000
	return gop > chunkLength/2 && (gop+rounding)%chunkLength <= 2*rounding+gop/500
}

// frameRate expects the next picture after the median of the last few intervals, so that a dropped
// frame or a timestamp rounded to milliseconds does not mislead it.
type frameRate struct {
	steps  [5]media.Ticks
	seen   int
	median media.Ticks
}

func (r *frameRate) add(step media.Ticks) {
	r.steps[r.seen%len(r.steps)] = step
	r.seen++
	steps := r.steps
	sorted := steps[:min(r.seen, len(steps))]
	slices.Sort(sorted)
	r.median = sorted[(len(sorted)-1)/2]
}

func (r *frameRate) interval() media.Ticks { return cmp.Or(r.median, usualInterval) }
