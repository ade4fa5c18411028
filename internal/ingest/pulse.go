package ingest

import (
	"slices"
	"sync"
	"time"
)

const (
	// shortestSilence is the least wait for a picture that counts as a silence.
	shortestSilence = stallAfter / 2
	// mostPatience bounds the wait for an encoder after another is back from the same outage.
	mostPatience = 5 * time.Second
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
// wait at each try, so they take up to as long again, and one round trip and timeout more.
func (s silence) isRecent(now time.Time) bool {
	return now.Sub(s.to) < min(s.to.Sub(s.from)+shortestSilence, mostPatience)
}

// beat notes a picture of a camera that has lately taken up to exposure over one.
func (p *pulse) beat(now time.Time, exposure time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silences, p.last, p.longest = p.recent(now), now, max(shortestSilence, 2*exposure)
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

// stoppedWith reports whether p's pictures stopped while other's did, and other's may yet come back as well.
// Other may have had a few pictures since, as when its connection starts again slowly.
func (p *pulse) stoppedWith(other *pulse) bool {
	others := other.recentSilences()
	for _, s := range p.recentSilences() {
		if slices.ContainsFunc(others, func(o silence) bool { return s.from.Sub(o.from).Abs() < stallAfter }) {
			return true
		}
	}
	return false
}

// falters reports whether the next picture has taken half as long as a silence, so that the outage may have reached this input too.
func (p *pulse) falters() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.last) >= p.longest/2
}

func (p *pulse) recentSilences() []silence {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recent(time.Now())
}
