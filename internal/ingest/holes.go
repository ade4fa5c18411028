package ingest

// The show can go on after an outage before the pictures of that outage have come, from the queue of an input in reserve.
// They are then cut into seconds as a sender would cut them, and the archive judges them as it does a sender's.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

const (
	// leastHole is more than the show lacks when one input stands in for another in time.
	leastHole = 2 * stallAfter
	// maxHoles is how many are remembered.
	maxHoles = 16
)

// A hole is a time for which the show has no picture.
type hole struct {
	from, to time.Time
	// counted says that it is part of Ingest.Lost.
	counted bool
}

// holes is safe for concurrent use.
type holes struct {
	mu   sync.Mutex
	list []hole
}

func (h *holes) add(next hole) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.list = bounded.Push(h.list, next, maxHoles)
}

// fill reports whether pictures of a certain time belong in a hole: most of them, or a second's worth. It takes that time out of the hole,
// and returns how much of it had been counted as lost.
func (h *holes) fill(from, to time.Time) (fits bool, counted time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, old := range h.list {
		shared := min(to.Sub(from), old.to.Sub(old.from), to.Sub(old.from), old.to.Sub(from))
		if shared <= 0 || shared < min(to.Sub(from)/2, time.Second) {
			continue
		}
		rest := []hole{{old.from, from, old.counted}, {to, old.to, old.counted}}
		h.list = slices.Replace(h.list, i, i+1, slices.DeleteFunc(rest, func(r hole) bool { return !r.to.After(r.from) })...)
		if old.counted {
			counted = shared
		}
		return true, counted
	}
	return false, 0
}

// lateTape cuts one input's pictures for the holes into seconds. It is a Sink.
type lateTape struct {
	noSink
	mu      sync.Mutex
	cutter  cutter
	second  sent.Second
	data    []byte
	doubt   time.Duration
	counted media.Ticks // how much of the rest of the GOP is part of Ingest.Lost
}

func (t *lateTape) BeginChunk(st Start) {
	t.second.Number++
	t.second.Made, t.second.Lead, t.data, t.doubt = st.Made, st.Lead, nil, st.Unread
}

func (t *lateTape) Write(p []byte) { t.data = append(t.data, p...) }

// fillHoles passes on those GOPs of an input in reserve for whose time the show has no picture.
func (sw *switcher) fillHoles(in *input, gops []gop) {
	t := &in.late
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, g := range gops {
		first := g[0]
		if sw.late == nil || !first.second.id.IsZero() { // a sender offers its own
			return
		}
		fits, counted := sw.holes.fill(first.made, g.end())
		if !fits {
			t.second.Tape = 0
			continue
		}
		t.counted = media.TicksOf(counted)
		if t.second.Tape == 0 {
			t.second = sent.Second{ID: sent.ID{Tape: rand.Uint64() | 1}, Telescope: in.name}
			t.cutter = cutter{sink: t, closed: func(facts chunkFacts) { sw.passOnLate(t, facts) }}
			g[0].isBreak = true
		}
		for _, s := range g {
			t.cutter.picture(s)
		}
		t.cutter.close()
	}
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
	regained := min(t.counted, facts.length)
	t.counted -= regained
	sw.late(s, t.data, func() { sw.lost.Add(-int64(regained)) })
}
