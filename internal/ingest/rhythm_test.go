package ingest

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/slicer"
)

// expose waits for each of count exposures, and then sends it at once as 30 pictures for each second.
func (c *camera) expose(t testing.TB, count, seconds int, takes time.Duration) {
	for range count {
		time.Sleep(takes)
		c.bytes.rested.Add(int64(takes))
		c.rush(t, seconds, 0)
	}
}

func TestATelescopeThatRepeatsItsExposuresStaysOnAir(t *testing.T) {
	for _, seconds := range []int{2, 4, 15} {
		synctest.Test(t, func(t *testing.T) {
			r, exposure := newRig(t), time.Duration(seconds)*time.Second
			c := r.camera("main")
			c.film(t, 30, 30)
			b := r.telescope("b", 30)
			c.expose(t, 3, seconds, exposure)
			r.Prefer("")
			c.expose(t, 1, seconds, exposure)
			for range 3 {
				if time.Sleep(exposure - time.Millisecond); r.OnAir() != "" {
					t.Fatalf("in an exposure of %v, %q is on air", exposure, r.OnAir())
				}
				c.bytes.rested.Add(int64(exposure))
				c.rush(t, seconds, 0)
			}
			r.mu.Lock()
			keptAlive := len(r.keptAlive)
			r.mu.Unlock()
			if last := r.made()[len(r.made())-1].start; (last.Burst-exposure).Abs() > time.Second/10 || keptAlive == 0 {
				t.Errorf("with exposures of %v, the source was kept alive %d times, and a chunk began with %+v", exposure, keptAlive, last)
			}
			if time.Sleep(2*exposure + 2*time.Second); r.OnAir() != "b" {
				t.Errorf("the camera has stopped, and %q is on air", r.OnAir())
			}
			r.finishTelescopes(b)
		})
	}
}

func TestAStallIsNotTakenForAnExposure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for range 4 {
			c.film(t, 300, 30)
			c.expose(t, 1, 8, 8*time.Second)
		}
		for i, m := range r.made() {
			if m.start.Burst != 0 {
				t.Fatalf("chunk %d is part of a burst of %v", i, m.start.Burst)
			}
		}
	})
}

func TestTheSlowClockOfACameraWithLongExposuresIsForgiven(t *testing.T) {
	for _, seconds := range []int{1, 2, 10} {
		synctest.Test(t, func(t *testing.T) {
			r, exposure := newRig(t), time.Duration(seconds)*time.Second
			c := r.camera("a")
			c.film(t, 30, 30)
			c.expose(t, 200/seconds, seconds, exposure*107/100)
			last := r.made()[len(r.made())-1]
			if age := last.began.Sub(last.start.Made); age > 4*time.Second || last.start.Doubt < 10*time.Second {
				t.Errorf("with exposures of %v, the last chunk is %v old, and its doubt is %v", exposure, age, last.start.Doubt)
			}
		})
	}
}

func TestTheSlowClockOfACameraWhosePicturesAreRepeatedIsForgiven(t *testing.T) {
	for _, repeats := range []int{2, 3, 6} {
		var c sourceClock
		began := time.Unix(1e9, 0)
		for n := range 30 * 200 {
			size, dts := 20, media.Ticks(n)*frame
			if n%30 == 0 {
				size = 12800
			} else if n%repeats == 0 {
				size = 800 * repeats
			}
			came := began.Add((dts-media.Ticks(n%repeats)*frame).Duration()*107/100 + time.Duration(n%repeats)*time.Millisecond)
			dated, resumes := c.date(came, came, media.Frame{DTS: dts, IDR: n%30 == 0, Data: make([]byte, size)}, n == 0, 0)
			if age := came.Sub(dated); age > slicer.UsualDelay {
				t.Fatalf("with %d repeats, picture %d is %v old, and its delay is %v", repeats, n, age, c.delay(came, resumes))
			}
		}
	}
}

func TestOnlyALongSilenceIsARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		go func() {
			defer to.Close()
			for _, silence := range []time.Duration{leastRest / 2, 3 * time.Second, leastRest / 2} {
				time.Sleep(silence)
				to.Write([]byte("x"))
			}
		}()
		bytes := new(readAhead)
		bytes.start(t.Context(), from)
		if io.ReadAll(bytes); bytes.takeRest() != 3*time.Second || bytes.takeRest() != 0 {
			t.Error("the rest is not 3 s, once")
		}
	})
}
