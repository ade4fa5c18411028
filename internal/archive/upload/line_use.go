package upload

import (
	"math"
	"sync"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
)

const (
	// The line's best rate fades over rateMemory, since a live feed may have begun to take it.
	rateMemory = 30 * time.Second
	// Its use is judged over leastUsePeriod, or over two strides of each push if that is longer, since bytes are counted in strides.
	leastUsePeriod = time.Second
)

// lineUse tells a line that is narrow from one that slow paths leave idle. It is safe for concurrent use.
type lineUse struct {
	mu     sync.Mutex
	best   unit.Rate // that all pushes have lately carried together; zero until one has ended
	bestAt time.Time

	idle   bool // under half of that was used in the last period
	since  time.Time
	pushed int64 // at the start of this period
}

func (l *lineUse) carried(now time.Time, rate unit.Rate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.best, l.bestAt = max(rate, l.best.Times(math.Exp(-float64(now.Sub(l.bestAt))/float64(rateMemory))), 1), now
}

// sample takes the bytes that have been pushed so far, and how many pushes are under way.
func (l *lineUse) sample(now time.Time, pushed int64, pushes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if period := now.Sub(l.since); l.best == 0 || period >= max(leastUsePeriod, l.best.Time(2*pushes*store.StrideBytes)) {
		l.idle, l.since, l.pushed = unit.RateOf(int(pushed-l.pushed), max(period, 1)) < l.best/2, now, pushed
	}
}

func (l *lineUse) state() (best unit.Rate, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.best, l.idle
}

// timed calls send, and learns from what all pushes carried meanwhile.
func (s *Uploader) timed(bytes int, send func() error) error {
	began, before := s.env.Now(), s.endpoint.Pushed()
	err := send()
	if took := s.env.Since(began); err == nil && took > 0 {
		// Others' strides would overstate the rate during a small piece.
		s.line.carried(s.env.Now(), unit.RateOf(min(int(s.endpoint.Pushed()-before), bytes*len(s.pushes)), took))
	}
	return err
}
