package ingest

import (
	"slices"
	"sync"
	"time"
)

const (
	// together is how near two encoders' last pictures are if one fault stopped both.
	together = stallAfter / 2
	// mostPatience bounds the wait for an encoder after another is back from the same outage.
	mostPatience = 4 * time.Second
)

// pulse is when an input's pictures came, and when they did not. It tells a telescope that has failed from
// an outage of the origin's own line, in which none can stand in for another.
type pulse struct {
	mu       sync.Mutex
	last     time.Time     // zero while there is no encoder
	longest  time.Duration // a longer wait for a picture is a silence
	silences []silence     // the recent ones
}

type silence struct{ from, to time.Time }

// isRecent reports whether others that shared the silence may still come back. TCP doubles its
// wait at each try, so they take up to as long again.
func (s silence) isRecent(now time.Time) bool {
	return now.Sub(s.to) < min(max(s.to.Sub(s.from), stallAfter), mostPatience)
}

// beat notes a picture of a camera that has lately taken up to exposure over one.
func (p *pulse) beat(now time.Time, exposure time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silences, p.last, p.longest = p.recent(now), now, max(together, 2*exposure)
}

func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last, p.silences = time.Time{}, nil
}

// recent includes the silence that is going on. The caller holds mu.
func (p *pulse) recent(now time.Time) []silence {
	all := slices.DeleteFunc(slices.Clone(p.silences), func(s silence) bool { return !s.isRecent(now) })
	if !p.last.IsZero() && now.Sub(p.last) >= p.longest {
		all = append(all, silence{p.last, now})
	}
	return all
}

// stoppedWith reports whether p's pictures stopped when other's did, and other's may yet come back as well.
func (p *pulse) stoppedWith(other *pulse) bool {
	other.mu.Lock()
	stopped := other.last
	other.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.recent(time.Now()), func(s silence) bool { return s.from.Sub(stopped).Abs() < together })
}
