package ingest

// What an encoder has handed over, and no Sink gets in time.

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

func TestARecorderGetsThePicturesBeforeTheFirstSound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorderRig(t)
		c := r.camera("a")
		c.expectSound()
		c.film(t, 10, 30)
		var seen error
		if got := r.written(); got < 10 {
			seen = fmt.Errorf("it has %d of 10 pictures", got)
		}
		if r.finish(c.session, nil); r.written() != 10 {
			t.Errorf("even without a crash it has %d of 10 pictures", r.written())
		}
		knownbug.Open(t, "A sender that is killed before a new connection's sound has begun loses up to a second of pictures that it had read.", seen)
	})
}

func TestTheSoundOfALongPauseIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
		var sent, kept media.Ticks
		for at := media.Ticks(0); at < 40*media.Second; at += frame {
			for ; sent < at; sent += aacFrame {
				c.sound(stampAt(sent), []byte{1})
			}
			if c.dts = at; at >= 4*media.Second && at < 32*media.Second {
				time.Sleep(frame.Duration())
			} else {
				c.shoot(at%media.Second == 0, frame)
			}
		}
		r.finish(c.session, nil)
		for _, content := range r.contents() {
			kept += media.Ticks(len(content.Audio)) * aacFrame
		}
		var seen error
		if missing := sent - kept; missing > 29*media.Second {
			t.Errorf("%v of sound is missing, which is more than the pause", missing.Duration())
		} else if missing > media.Second {
			seen = fmt.Errorf("%v of sound is missing", missing.Duration())
		}
		knownbug.Open(t, "If the picture stops for over 25 s, the sound of that time is not archived.", seen)
	})
}

// soundAfterPictures has an encoder send some sound, the pictures, and after a pause more sound. It returns how many of those frames are not kept.
func soundAfterPictures(t *testing.T, pictures int, pause time.Duration) (missing int) {
	const early, late = 5, 60
	r := newRig(t)
	c := r.camera("a")
	c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
	for i := range media.Ticks(early + late) {
		if i == early {
			c.film(t, pictures, 30)
			time.Sleep(pause)
		}
		c.sound(stampAt(i*aacFrame), []byte{1})
	}
	r.finish(c.session, nil)
	missing = early + late
	for _, content := range r.contents() {
		missing -= len(content.Audio)
	}
	return missing
}

// ffmpeg gathers sound into packets, and sends the last of them after its last picture. That picture may have filled its chunk.
func TestTheSoundThatComesAfterTheLastPictureIsKept(t *testing.T) {
	for _, pictures := range []int{1, 10, 29, 30, 31, 60} {
		synctest.Test(t, func(t *testing.T) {
			if missing := soundAfterPictures(t, pictures, 0); missing != 0 {
				t.Errorf("after %d pictures, %d frames of sound are missing", pictures, missing)
			}
		})
	}
}

func TestTheSoundThatOutlastsThePictureIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var seen error
		if missing := soundAfterPictures(t, 10, 2*stallAfter); missing != 0 {
			seen = fmt.Errorf("%d frames of sound are missing", missing)
		}
		knownbug.Open(t, "If an encoder hangs up over a second after its last picture, or sends under four pictures a second, the sound after that picture is not archived.", seen)
	})
}

// Another goroutine ends the session while its reader takes on new settings.
func TestAnEncoderIsDismissedWhileItsSoundChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
		c.film(t, 10, 30)
		c.sound(stampAt(0), []byte{1})
		go func() {
			c.in.mu.Lock()
			defer c.in.mu.Unlock()
			time.Sleep(time.Millisecond)
			c.in.dismiss()
		}()
		c.settings.Audio = media.Audio{Rate: 44100, Channels: 2} // as adoptSettings does, with no lock
		time.Sleep(2 * time.Millisecond)
		r.finish(c.session, nil)
		if all := r.contents(); len(all) != 1 || len(all[0].Audio) != 1 {
			t.Error("the last frame of sound is missing")
		}
	})
}
