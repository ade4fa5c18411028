package ingest

// Timing, on a clock that takes no real time.

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/app/demo/clip"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const frame = media.Second / 30

var clipSettings = sync.OnceValue(func() media.Settings {
	seconds, _ := clip.Seconds()
	return *seconds[0].Settings
})

// camera is a live encoder whose pictures have real headers and nothing else.
type camera struct {
	// hasLine says that the session is told when each picture has arrived.
	hasLine bool
	*session
	dts    media.Ticks
	hungUp chan struct{}
}

func (r *rig) camera(name string) *camera {
	c := &camera{hungUp: make(chan struct{})}
	c.session = r.newSession(r.t.Context(), source{"RTMP", name}, func() { close(c.hungUp) })
	return c
}

// shoot sends a picture, and lets the time until the next pass.
func (c *camera) shoot(idr bool, length media.Ticks) error {
	units := [][]byte{{0x41, 0x9a, 1}}
	if idr {
		units = [][]byte{clipSettings().SPS, clipSettings().PPS, {0x65, 0x88, 0x84, 1}}
	}
	if c.heard(); c.hasLine {
		c.bytes.came.at = time.Now()
	}
	c.picture(elementary.Stamp{DTS: c.dts, PTS: c.dts, Known: true}, units)
	err := c.err
	c.dts += length
	time.Sleep(length.Duration())
	return err
}

// film sends n pictures, of which the first and every gop-th is an IDR frame.
func (c *camera) film(t testing.TB, n, gop int) {
	t.Helper()
	for i := range n {
		if err := c.shoot(i%gop == 0, frame); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAChunkEndsWithItsLastPicture(t *testing.T) {
	for _, fps := range []float64{10, 23.976, 25, 29.97, 30, 50, 59.94, 60} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			c, perChunk := r.camera("a"), int(fps+0.5)
			at := func(i int) media.Ticks { return media.Ticks(float64(i)*1000/fps) * 90 } // RTMP has milliseconds
			for i := range 20 * perChunk {
				c.shoot(i%perChunk == 0, at(i+1)-at(i))
				if got := len(r.made()); got != (i+1)/perChunk {
					t.Fatalf("%g fps: %d chunks after %d pictures", fps, got, i+1)
				}
			}
		})
	}
}

func TestPicturesLeaveAsTheyCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for i := range 29 {
			c.shoot(i == 0, frame)
			content, err := media.Parse(r.open.data)
			allowed := 3
			if i == 0 || i >= 27 {
				allowed = 0
			}
			if held := i + 1 - len(content.Video); err != nil || held > allowed {
				t.Fatalf("%d pictures are held after picture %d (%v)", held, i, err)
			}
		}
	})
}

func TestChunksFallIntoStepWithKeyframes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.film(t, 42, 30) // then a scene cut moves the keyframes
		c.film(t, 120, 30)
		r.wantShape("BKpKKK")
	})
}

// Whatever the keyframes and the frame rate, there is about one chunk a second.
func TestOneChunkASecond(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		gops := rapid.SliceOfN(rapid.IntRange(1, 300), 1, 4).Draw(t, "gops")
		length := media.Ticks(rapid.IntRange(1500, 9000).Draw(t, "frame length"))
		var s schedule
		var dts, chunks media.Ticks
		for i := 0; dts < 600*media.Second; i++ {
			for n := range gops[i%len(gops)] {
				f := media.Frame{DTS: dts, IDR: n == 0}
				first := dts == 0 || s.full() || s.endsBefore(f)
				if s.add(f, first, dts == 0); first {
					chunks++
				}
				if chunks*chunkLength > dts+maxDebt+2*chunkLength || dts-s.start > chunkLength+maxStretch {
					t.Fatalf("at %v, chunk %d has lasted %v", dts.Duration(), chunks, (dts - s.start).Duration())
				}
				dts += length
			}
		}
	})
}

func TestEveryRareKeyframeStartsAChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.camera("a").film(t, 250*20, 250)
		if shape := r.shape(); strings.Count(shape, "K") != 19 || len(shape) > 250*20/30+3 {
			t.Errorf("chunks are %s", shape)
		}
	})
}

func TestClockJumps(t *testing.T) {
	for name, by := range map[string]media.Ticks{
		"restart": -45 * frame, "back": -time24h, "forward": time24h, "RTMP's wrap": -(1 << 32) * 90,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				c := r.camera("a")
				for i := range 120 {
					if i == 45 {
						c.dts += by
					}
					c.shoot(i%30 == 0, frame)
				}
				r.wantShape("BKKK")
				if all := r.contents(); all[3].Video[0].DTS-all[0].Video[0].DTS != 3*media.Second {
					t.Error("the jump shows in the timeline")
				}
				r.wantWarning(codeClock)
			})
		})
	}
}

const time24h = 24 * 3600 * media.Second

func TestTakeoverFromAFrozenEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		old := r.camera("old")
		old.film(t, 40, 30)
		time.Sleep(stallAfter)
		r.wantShape("BK") // the ten pictures are not kept waiting
		r.wantWarning(codeOffline, "stopped sending")

		newer := r.camera("new")
		newer.shoot(false, frame)
		if r.Status().From != "old" {
			t.Error("an encoder with no keyframe took over")
		}
		newer.film(t, 30, 30)
		<-old.hungUp
		if err := old.shoot(true, frame); !errors.Is(err, ErrReplaced) || !errors.Is(r.finish(old.session, err), ErrReplaced) {
			t.Errorf("the old encoder woke and got %v", err)
		}
		newer.film(t, 30, 30)
		r.wantShape("BKBK")
		r.wantWarning(codeTakeover, "from new", "from old")
		if s := r.Status(); !s.Connected || s.From != "new" || s.FPS != 30 || s.Width != 960 || s.KeyframeS != 1 {
			t.Errorf("status is %+v", s)
		}
		if list := r.health.List(); len(list) != 1 {
			t.Errorf("standing warnings: %v", list)
		}
	})
}

func TestSlowEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for i := range 360 {
			c.shoot(i%30 == 0, frame)
			time.Sleep(10 * time.Millisecond)
		}
		r.wantWarning(codeSlow, "77%", "-preset")
	})
}

func TestEncoderWithNoKeyframe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.sets.Add(clipSettings().SPS)
		c.sets.Add(clipSettings().PPS)
		for range 120 {
			c.shoot(false, frame)
		}
		r.wantShape("")
		r.wantWarning(codeNoKeyframe, "Keyframe Interval")
	})
}

func TestASourceWithOnlySoundIsNotToldAboutKeyframes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for range 5 {
			c.heard()
			time.Sleep(time.Second)
		}
		r.wantWarning(codeNoVideo, "no video")
		r.wantNoWarning(codeNoKeyframe)
	})
}
