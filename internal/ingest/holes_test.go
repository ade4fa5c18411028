package ingest

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// archiveLate has the archive take the late seconds of one telescope. It returns a function that lists them.
func (r *rig) archiveLate(telescope string) func() []sent.Second {
	var mu sync.Mutex
	var taken []sent.Second
	r.switcher.late = func(s sent.Second, _ []byte, archived func()) {
		if s.Telescope == telescope {
			mu.Lock()
			defer mu.Unlock()
			taken = append(taken, s)
			archived()
		}
	}
	return func() []sent.Second {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(taken)
	}
}

// An encoder connects to a telescope's input after some seconds.
type encoder struct {
	telescope string
	after     float64
	film      []byte
	at        func(float64) float64
}

// play returns when all have hung up.
func (r *rig) play(encoders ...encoder) {
	var running sync.WaitGroup
	for _, e := range encoders {
		r.AddTelescope(e.telescope)
		running.Go(func() {
			time.Sleep(time.Duration(e.after * 1e9))
			r.connect(e.telescope, e.film, e.at)
		})
	}
	running.Wait()
}

func TestAQueueFillsTheTimeBeforeARestartThoughAnotherTelescopeIsBackFirst(t *testing.T) {
	t.Parallel()
	const queued = 14
	fresh, running := filmOf(t, 25, 0), filmOf(t, 25, 100)
	for name, tc := range map[string]struct {
		east        []byte
		least, most int
	}{"an encoder that ran meanwhile": {running, queued - 3, queued}, "the head start of a new one": {fresh, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			late := r.archiveLate("east")
			r.play(encoder{"west", 0, fresh, draining(0, 1)}, encoder{"east", 2, tc.east, draining(queued, 20)})
			if got := len(late()); got < tc.least || got > tc.most {
				t.Errorf("%s: the archive gets %d seconds", name, got)
			}
		})
	}
}

func TestAQueueThatTheArchiveDoesNotWantLeavesTheHoleOpen(t *testing.T) {
	t.Parallel()
	film := filmOf(t, 32, 0)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		late := r.archiveLate("east")
		r.play(encoder{"east", 0, film, outage(5, 27, true)}, encoder{"west", 0.3, film, outage(5, 17, false)}, encoder{"ship", 0.6, film, outage(5, 23, true)})
		if got := len(late()); got < 11 || got > 13 || r.Lost() > time.Second {
			t.Errorf("the archive gets %d seconds of a hole of 12, and %v count as lost", got, r.Lost())
		}
	})
}

func TestACameraThatHasHungGivesNoPicturesForItsHole(t *testing.T) {
	t.Parallel()
	hangs := func(second float64) float64 { return second + 18*min(1, float64(int(second/5))) }
	west := filmOf(t, 20, 0)
	for name, east := range map[string][]byte{"it stays": filmOf(t, 18, 0), "it leaves before that is known": filmOf(t, 8, 0)} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			late := r.archiveLate("east")
			r.play(encoder{"east", 0, east, hangs}, encoder{"west", 18, west, draining(0, 1)})
			for _, s := range late() {
				if name == "it stays" || s.Delay != slicer.Unexplained || s.Made.Add(s.Late).Sub(began) < 23*time.Second {
					t.Errorf("%s: a picture that was made after 23 s is offered as one of %v: %+v", name, s.Made.Sub(began), s)
					return
				}
			}
		})
	}
}

func TestTheTelescopeOnAirReturnsAfterAnOutageInWhichAllMustConnectAnew(t *testing.T) {
	for _, otherStops := range []time.Duration{-300 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			a, b := r.telescope("a", 30), r.telescope("b", 30)
			time.AfterFunc(3*time.Second, func() { a.stalled.Store(true) })
			time.AfterFunc(3*time.Second+otherStops, func() { b.stalled.Store(true) })
			time.Sleep(20 * time.Second)
			bAgain := r.telescope("b", 30)
			time.Sleep(3 * time.Second)
			aAgain := r.telescope("a", 30)
			time.Sleep(3 * time.Second)
			r.finishTelescopes(aAgain, bAgain)
			if got := r.running(); got != "aba" {
				t.Errorf("if b stops %v after a, the stream shows %s", otherStops, got)
			}
		})
	}
}

func TestADoubtfulQueueFromBeforeTheStartIsSetAsideOnlyForTheChosenTelescope(t *testing.T) {
	t.Parallel()
	fresh, running := filmOf(t, 25, 0), filmOf(t, 20, 100)
	for _, chosen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, aside := newRig(t), 0
			r.archiveLate("east")
			r.switcher.cutOff = func([]byte) { aside++ }
			if chosen {
				time.AfterFunc(time.Second, func() { r.Prefer("east") })
			}
			r.play(encoder{"west", 0, fresh, draining(0, 1)}, encoder{"east", 2, running, stalling(draining(14, 3), 9, 2)})
			if aside > 0 != chosen {
				t.Errorf("chosen is %v, and %d seconds are set aside", chosen, aside)
			}
		})
	}
}
