package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
)

// commentate has a camera send sound all the time, and a keyframe whenever shoots says so.
func (c *camera) commentate(lasts media.Ticks, shoots func(at media.Ticks) bool) {
	c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
	var sent media.Ticks
	for at := media.Ticks(0); at < lasts; at += frame {
		for ; sent < at; sent += aacFrame {
			c.sound(stampAt(sent), []byte{1})
		}
		if c.dts = at; shoots(at) {
			c.shoot(true, frame)
		} else {
			time.Sleep(frame.Duration())
		}
	}
	c.in.finish(c.session, nil)
}

func TestTheSoundThatWasOnAirIsKeptAtACutAndNoOther(t *testing.T) {
	for name, tc := range map[string]struct {
		shoots      func(media.Ticks) bool
		cutAt       time.Duration
		least, most time.Duration
	}{
		"a cut 16 s into an exposure":   {func(at media.Ticks) bool { return at%(20*media.Second) == 0 }, 56 * time.Second, 16 * time.Second, 17500 * time.Millisecond},
		"a cut from an ordinary camera": {func(media.Ticks) bool { return true }, 56 * time.Second, 0, 0},
		"a camera that dies after 55 s": {func(at media.Ticks) bool { return at < 55*media.Second }, 0, 0, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			kept, done := r.keepLeftovers(), make(chan struct{})
			go func() {
				defer close(done)
				r.camera("east").commentate(90*media.Second, tc.shoots)
			}()
			time.Sleep(45 * time.Second)
			west := r.telescope("west", 30)
			if tc.cutAt > 0 {
				time.Sleep(time.Until(began.Add(tc.cutAt)))
				r.Cut("west")
			}
			<-done
			r.finishTelescopes(west)
			if got := (media.Ticks(kept.soundFrames(t)) * aacFrame).Duration(); got < tc.least || got > tc.most {
				t.Errorf("%s: files have %v of sound", name, got)
			}
		})
	}
}
