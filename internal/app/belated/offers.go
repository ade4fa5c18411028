package belated

import (
	"context"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/stream/sent"
)

const (
	offerEvery = 500 * time.Millisecond
	// offerFor is how long a second is offered. One that is not wanted may become so, when the next needs it for decoding.
	offerFor = time.Minute
)

// Offers does a sender's job for the late seconds that an encoder has brought straight to the origin. It is safe for concurrent use.
type Offers struct {
	Archive sent.Archive
	// SetAside takes a second that may be wanted, and that the archive has not taken.
	SetAside func(chunk []byte)

	mu      sync.Mutex
	added   []offer
	stopped bool
}

type offer struct {
	second   sent.Second
	chunk    []byte
	archived func()
	until    time.Time
	fate     sent.Fate
}

// Add is an ingest.Config.Late.
func (o *Offers) Add(s sent.Second, chunk []byte, archived func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.stopped {
		o.SetAside(chunk)
		return
	}
	o.added = append(o.added, offer{second: s, chunk: chunk, archived: archived, until: time.Now().Add(offerFor)})
}

// Run offers each second until its fate is known or ctx ends.
func (o *Offers) Run(ctx context.Context) error {
	var open []offer
	for wait.For(ctx, offerEvery) {
		open = append(open, o.takeAdded(false)...)
		for i := range open {
			o.ask(&open[i])
		}
		open = slices.DeleteFunc(open, func(f offer) bool { return o.settle(f, time.Now().After(f.until)) })
	}
	for _, f := range append(open, o.takeAdded(true)...) {
		o.settle(f, true)
	}
	return nil
}

func (o *Offers) takeAdded(stop bool) (added []offer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	added, o.added, o.stopped = o.added, nil, stop
	return added
}

func (o *Offers) ask(f *offer) {
	seconds := []sent.Second{f.second}
	if f.fate = o.Archive.Fates(seconds)[0]; f.fate == sent.Wanted && o.Archive.AddLate(f.second, f.chunk) == nil {
		f.fate = o.Archive.Fates(seconds)[0]
	}
}

// settle reports whether a second is done with. last says that it will not be offered again.
func (o *Offers) settle(f offer, last bool) bool {
	switch {
	case f.fate == sent.Held || f.fate == sent.Archived:
		f.archived()
		return true
	case f.fate == sent.Doubtful || f.fate == sent.Closed || last && f.fate != sent.Unwanted:
		o.SetAside(f.chunk)
		return true
	}
	return last
}
