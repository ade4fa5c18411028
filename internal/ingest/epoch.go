package ingest

// An encoder's timestamps go on across its connections. So whoever knows when they began can date all of its queue at once,
// and needs no guess. The origin keeps that on its disk, since a restart is just when encoders come back with queues.

import (
	"maps"
	"time"

	"umbra/internal/stream/media"
)

// An Epoch says at what time of the wall clock an encoder's timestamps began.
type Epoch struct {
	Began time.Time `json:"began"`
	// Reached is how far they have got, so that an encoder which was started anew is not taken for the same.
	// It stops at maxQueued, since one that starts any later than that is too far from Began.
	Reached time.Duration `json:"reached_ns"`
}

// Epochs has the Epoch of each input, by its name.
type Epochs map[string]Epoch

// Epochs returns what the next run should be given as Config.Epochs. It never waits for the Sink.
func (in *Ingest) Epochs() Epochs {
	epochs := Epochs{}
	for _, i := range *in.switcher.inputs.Load() {
		if epoch := i.epoch.Load(); epoch != nil {
			epochs[i.name] = Epoch{time.Now().UTC().Add(-time.Since(epoch.Began)), epoch.Reached}
		}
	}
	return epochs
}

// Near reports whether the two would date every picture alike, as far as that matters.
func (e Epochs) Near(other Epochs) bool {
	return maps.EqualFunc(e, other, func(a, b Epoch) bool {
		return a.Began.Sub(b.Began).Abs() < leastHold/4 && (a.Reached-b.Reached).Abs() < maxAhead
	})
}

// recall takes the input's epoch from an earlier run, and puts it on the clock of this one.
func (in *input) recall(epochs Epochs) {
	if epoch, found := epochs[in.name]; found {
		now := time.Now()
		in.epoch.Store(&Epoch{now.Add(epoch.Began.Sub(now)), epoch.Reached})
	}
}

// noteEpoch is called when a picture has been dated. The caller holds in.mu.
func (s *session) noteEpoch() {
	in := s.in
	if !s.reconnects || in.undated {
		in.epoch.Store(nil)
		return
	}
	stamp := in.clock.dts.Duration()
	in.epoch.Store(&Epoch{in.clock.made.Add(-stamp), min(stamp, maxQueued)})
}

// goesOn reports whether the first picture of a connection has its date from an earlier connection, which may have been in an earlier run.
// latest is when it was made at the latest. The caller holds in.mu.
func (s *session) goesOn(latest time.Time, dts media.Ticks) bool {
	in, q := s.in, &s.queue
	if !q.wasRunning || in.undated {
		return false
	}
	// The encoder or the computer's clock may have been set anew meanwhile, so an epoch gives way to pictures that plainly did not wait.
	if epoch := in.epoch.Load(); epoch != nil && in.clock.made.IsZero() && !(q.beganCalm && q.pacer() == pacedByTimestamps) {
		if recalled := (sourceClock{dts: media.TicksOf(epoch.Reached), made: epoch.Began.Add(epoch.Reached)}); recalled.goesOn(latest, dts) {
			in.clock = recalled
		}
	}
	return in.clock.goesOn(latest, dts)
}
