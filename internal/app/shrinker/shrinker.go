// Package shrinker runs an origin's small picture. It has one made from each full chunk, gives that to the tree,
// and tells the operator when it is worse than it could be.
package shrinker

import (
	"cmp"
	"os/exec"
	"sync"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/small"
)

const (
	program = "ffmpeg"
	// offeredFor is how long viewers are still sent to the small picture once the source's chunks give none.
	offeredFor = 5 * time.Second
)

// Config is what a Shrinker needs.
type Config struct {
	// Asked is the operator's rate for the small picture, or zero for none.
	Asked  unit.Rate
	Upload unit.Rate
	// Full returns the full picture's present rate.
	Full   func() unit.Rate
	Health *health.Set
	// Offer tells the tree the small picture's rate, which is zero while there is none.
	Offer func(unit.Rate)
	// Send gives the tree a small chunk.
	Send func(chunk.Header, []byte)
}

// Shrinker is safe for concurrent use.
type Shrinker struct {
	*small.Maker
	cfg Config

	mu      sync.Mutex
	rate    unit.Rate
	noRate  error     // why that is zero, though the operator asked for more
	offered unit.Rate // what the tree was last told
	method  small.Method
	why     error // as in the newest small.Chunk
	sentAt  time.Time
}

// New returns a Shrinker for a tree that starts with its Rate.
func New(cfg Config) *Shrinker {
	s := &Shrinker{cfg: cfg}
	s.rate, s.noRate = small.RateFor(cfg.Asked, cfg.Full(), cfg.Upload)
	s.offered = s.rate
	s.Maker = small.New(small.Config{Rate: s.rate, FFmpeg: program, Patience: small.DefaultPatience, Made: s.made})
	return s
}

// Rate returns the rate at which the small picture is offered, or zero.
func (s *Shrinker) Rate() unit.Rate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.offered
}

func (s *Shrinker) made(c small.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.method, s.why = c.Method, c.Why
	s.offer()
	if c.Method != small.None {
		s.sentAt = time.Now()
		s.cfg.Send(c.Header, c.Bytes)
	}
}

// offer keeps viewers from waiting for a picture that nothing is made for, and relays from keeping upload for it.
func (s *Shrinker) offer() {
	rate := s.rate
	if s.method == small.None && time.Since(s.sentAt) > offeredFor {
		rate = 0
	}
	if rate != s.offered {
		s.offered = rate
		s.cfg.Offer(rate)
	}
}

// Look follows the full picture's rate, and raises the warnings. It is called each second, with the number of people on the small picture.
func (s *Shrinker) Look(standsBy bool, viewers int) {
	rate, noRate := small.RateFor(s.cfg.Asked, s.cfg.Full(), s.cfg.Upload)
	s.SetRate(rate)
	_, missing := exec.LookPath(program)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.rate, s.noRate = rate, noRate
	if standsBy || rate == 0 {
		s.method, s.why = "", nil
	}
	s.offer()
	s.cfg.Health.RaiseIf(noRate == small.ErrNoUpload, noUpload)
	trouble := cmp.Or(missing, s.why, s.Failure())
	if trouble == nil || s.offered == 0 || s.method == small.Supplied || s.method == small.None {
		s.cfg.Health.Clear(thinnedCode)
	} else {
		s.cfg.Health.Raise(thinned(s.method, trouble, viewers))
	}
}

// Status returns the small picture's part of /status.
func (s *Shrinker) Status() *httpapi.SmallPicture {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := &httpapi.SmallPicture{State: cmp.Or(string(s.method), "waiting"), Mbps: s.offered.InMbps()}
	if s.offered == 0 {
		status.State = "off"
	}
	if why := cmp.Or(s.noRate, s.why); why != nil {
		status.Why = summary(why)
	}
	return status
}
