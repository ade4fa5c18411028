package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
)

// rush sends n seconds of pictures, each of which takes the given time on the line.
func (c *camera) rush(t testing.TB, seconds int, each time.Duration) {
	for i := range 30 * seconds {
		if err := c.shoot(i%30 == 0, 0); err != nil {
			t.Fatal(err)
		}
		c.dts += frame
		time.Sleep(each)
	}
}

func TestABacklogIsDatedByItsTimestamps(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			c := r.camera("a")
			c.film(t, 90, 30)
			if time.Sleep(12 * time.Second); reconnects {
				dts := c.dts
				c = r.camera("b")
				c.dts, c.pace.reconnects = dts, true
			}
			c.rush(t, 24, frame.Duration()/2)
			c.film(t, 60, 30)
			for i, m := range r.made() {
				if late := m.start.Made.Sub(began) - time.Duration(i)*time.Second; late.Abs() > 10*time.Millisecond || m.start.Early {
					t.Fatalf("reconnects %v: chunk %d is dated %v too late, and early is %v", reconnects, i, late, m.start.Early)
				}
			}
		})
	}
}

func TestAnEncoderWhoseClockPausedIsSoonOnTimeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.film(t, 90, 30)
		time.Sleep(12 * time.Second)
		c.film(t, 300, 30)
		for i, m := range r.made()[3+steadySeconds+1:] {
			if age := m.began.Sub(m.start.Made); age > 10*time.Millisecond {
				t.Errorf("chunk %d is %v old", i, age)
			}
		}
	})
}

func TestAnEncoderThatConnectsWithAQueueDoesNotStayLate(t *testing.T) {
	for first, want := range map[media.Ticks]time.Duration{0: 4 * time.Second, 100 * media.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			c, began := newRig(t).camera("a"), time.Now()
			c.pace.reconnects, c.dts = true, first
			if c.rush(t, 6, 0); (time.Since(began) - want).Abs() > 100*time.Millisecond {
				t.Errorf("six seconds from %v on took %v, and not %v", first.Duration(), time.Since(began), want)
			}
		})
	}
}
