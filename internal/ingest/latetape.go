package ingest

// The pictures that an input in reserve has for a hole are cut into seconds as a sender would cut them,
// and the archive judges them as it does a sender's.

import (
	"math/rand/v2"
	"sync"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// explanation is shared by late pictures in a row of which it is too soon to say why they are late.
// A camera that has hung gives pictures with the dates of a hole too, though they were made after it. It is guarded by lateTape.mu.
type explanation struct {
	why   slicer.Delay
	final bool
}

// lateTape cuts one input's pictures for the holes into seconds. It is a Sink.
type lateTape struct {
	noSink
	mu      sync.Mutex
	awaited *explanation // of the newest pictures, if they need one
	waiting []gop        // for that; nil stands for GOPs that are in no hole
	cutter  cutter
	came    time.Time // the picture that the cutter is taking
	second  sent.Second
	data    []byte
	doubt   time.Duration
}

func (t *lateTape) BeginChunk(st Start) {
	s := &t.second
	s.Number++
	s.Made, s.Lead, s.Delay, s.Late = st.Made, st.Lead, st.Delay, max(0, t.came.Sub(st.Made))
	t.data, t.doubt = nil, st.Unread
}

func (t *lateTape) Write(p []byte) { t.data = append(t.data, p...) }

// explainDelay takes the delay of each picture, and returns the explanation that it awaits, if any.
// An encoder that stops explains no more than a break does. The caller holds in.mu.
func (in *input) explainDelay(delay slicer.Delay, isBreak bool) *explanation {
	t := &in.late
	t.mu.Lock()
	defer t.mu.Unlock()
	if why, final := slicer.Explains(delay, isBreak); t.awaited != nil && (final || len(t.waiting) > slicer.MaxUnexplained) {
		*t.awaited, t.awaited = explanation{why, true}, nil
		in.switcher.cutExplained(in)
	}
	if delay == slicer.Unexplained && t.awaited == nil {
		t.awaited = new(explanation)
	}
	return t.awaited
}

// fillHoles passes on those GOPs of an input in reserve for whose time the show has no picture.
func (sw *switcher) fillHoles(in *input, gops []gop) {
	t := &in.late
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, g := range gops {
		if sw.late == nil || !g[0].second.id.IsZero() { // a sender offers its own
			return
		}
		if !sw.holes.fits(g, sw.wanted.Load() == in) {
			g = nil
		}
		t.waiting = append(t.waiting, g)
	}
	sw.cutExplained(in)
}

// cutExplained cuts the GOPs that wait into seconds, up to the first whose delay may yet be explained. The caller holds in.late.mu.
func (sw *switcher) cutExplained(in *input) {
	t := &in.late
	for ; len(t.waiting) > 0; t.waiting = t.waiting[1:] {
		g := t.waiting[0]
		if len(g) > 0 && g[0].explained != nil && !g[0].explained.final {
			return
		}
		if len(g) == 0 || g[0].explainedDelay() == slicer.AtSource {
			t.second.Tape = 0
			continue
		}
		if t.second.Tape == 0 {
			t.second = sent.Second{ID: sent.ID{Tape: rand.Uint64() | 1}, Telescope: in.name}
			t.cutter = cutter{sink: t, closed: func(facts chunkFacts) { sw.passOnLate(t, facts) }}
			g[0].isBreak = true
		}
		for _, s := range g {
			s.delay, t.came = s.explainedDelay(), s.came
			t.cutter.picture(s)
		}
		t.cutter.close()
	}
	t.waiting = nil
}

// explainedDelay needs the lock of its input's lateTape.
func (s shot) explainedDelay() slicer.Delay {
	if s.explained != nil && s.explained.final {
		return s.explained.why
	}
	return s.delay
}

// passOnLate takes a second that is whole. One whose date is in doubt cannot be judged, so it is set aside.
func (sw *switcher) passOnLate(t *lateTape, facts chunkFacts) {
	if t.doubt >= leastHold && sw.cutOff != nil {
		sw.cutOff(t.data)
		return
	}
	s, pictures := t.second, media.PicturesOf(t.data)
	s.Span, s.Pictures, s.Print = (facts.length - facts.interval).Duration(), pictures.Count, pictures.Print
	s.Took = s.Span
	if s.Delay != slicer.InTransit { // the camera may have hung within the second
		s.Took = max(s.Span, t.came.Sub(s.Made)-s.Late)
	}
	sw.late(s, t.data, func() {
		regained := sw.holes.fill(s.Made, s.Made.Add(facts.length.Duration()))
		sw.lost.Add(-int64(media.TicksOf(regained)))
	})
}
