package ingest

// What an encoder has handed over, and no Sink gets in time. It goes to the Leftovers.

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// files is a Leftovers in memory.
type files map[string][]byte

func (f files) Keep(name string, data []byte, _ SoundSource) { f.Stash(name, data) }
func (f files) Stash(name string, data []byte)               { f[name] = append(f[name], data...) }
func (f files) Unstash(name string)                          { delete(f, name) }

func (r *rig) keepLeftovers() files {
	f := files{}
	r.switcher.leftovers = f
	return f
}

// soundFrames counts those of one byte in all files.
func (f files) soundFrames(t *testing.T) (count int) {
	for _, data := range f {
		for frame := range slices.Chunk(data, 8) {
			if _, _, ok := elementary.CutADTS(frame); !ok {
				t.Fatalf("%x is no frame of ADTS", frame)
			}
			count++
		}
	}
	return count
}

func TestThePicturesBeforeTheFirstSoundOutlastACrashOfARecorder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorderRig(t)
		kept := r.keepLeftovers()
		c := r.camera("a")
		c.expectSound()
		c.film(t, 10, 30)
		stashed := 0
		for _, data := range kept {
			for _, unit := range bytes.Split(data, []byte{0, 0, 0, 1})[1:] {
				if kind := h264.NALUType(unit[0] & 0x1f); kind == h264.NALUTypeIDR || kind == h264.NALUTypeNonIDR {
					stashed++
				}
			}
		}
		if stashed != 10 {
			t.Errorf("a crash would leave %d of 10 pictures", stashed)
		}
		if r.finish(c.session, nil); r.written() != 10 || len(kept) > 0 {
			t.Errorf("without a crash it has %d of 10 pictures, and %d files", r.written(), len(kept))
		}
	})
}

func TestTheSoundOfALongPauseIsKept(t *testing.T) {
	for _, pause := range []media.Ticks{28 * media.Second, 300 * media.Second} {
		keepsSoundOfPause(t, pause)
	}
}

func keepsSoundOfPause(t *testing.T, pause media.Ticks) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		leftovers := r.keepLeftovers()
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
		var sent, kept media.Ticks
		for at := media.Ticks(0); at < pause+12*media.Second; at += frame {
			for ; sent < at; sent += aacFrame {
				c.sound(stampAt(sent), []byte{1})
			}
			if c.dts = at; at >= 4*media.Second && at < pause+4*media.Second {
				time.Sleep(frame.Duration())
			} else {
				c.shoot(at%media.Second == 0, frame)
			}
		}
		r.finish(c.session, nil)
		for _, content := range r.contents() {
			kept += media.Ticks(len(content.Audio)) * aacFrame
		}
		if left := media.Ticks(leftovers.soundFrames(t)) * aacFrame; kept+left != sent || left > pause+media.Second {
			t.Errorf("of %v of sound, chunks have %v and files %v", sent.Duration(), kept.Duration(), left.Duration())
		}
	})
}

// soundAfterPictures has an encoder send some sound, the pictures, and after a pause more sound. It returns how many of those frames are in no chunk, and how many are in files.
func soundAfterPictures(t *testing.T, pictures int, pause time.Duration) (missing, left int) {
	const early, late = 5, 60
	r := newRig(t)
	leftovers := r.keepLeftovers()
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
	return missing, leftovers.soundFrames(t)
}

// ffmpeg gathers sound into packets, and sends the last of them after its last picture. That picture may have filled its chunk.
func TestTheSoundThatComesAfterTheLastPictureIsKept(t *testing.T) {
	for _, pictures := range []int{1, 10, 29, 30, 31, 60} {
		synctest.Test(t, func(t *testing.T) {
			if missing, left := soundAfterPictures(t, pictures, 0); missing+left != 0 {
				t.Errorf("after %d pictures, %d frames of sound are missing", pictures, missing)
			}
		})
	}
}

func TestTheSoundThatOutlastsThePictureIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if missing, left := soundAfterPictures(t, 10, 2*stallAfter); missing != left {
			t.Errorf("%d frames of sound are in no chunk, and %d are in files", missing, left)
		}
	})
}

func TestAnEncoderThatHangsLeavesOnlyABriefSound(t *testing.T) {
	for frames, brief := range map[media.Ticks]bool{2: true, 60: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			kept, c := r.keepLeftovers(), r.camera("a")
			c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
			c.sound(stampAt(0), []byte{1})
			c.film(t, 10, 30)
			for i := range frames {
				c.sound(stampAt((16+i)*aacFrame), []byte{1})
			}
			time.Sleep(2 * stallAfter)
			r.finish(c.session, nil)
			if names := slices.Collect(maps.Keys(kept)); len(names) != 1 || strings.HasSuffix(names[0], BriefSound) != brief {
				t.Errorf("%d frames are kept as %q", frames, names)
			}
		})
	}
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

func TestTheSoundOfALongExposureOutlastsACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorderRig(t)
		kept := r.keepLeftovers()
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
		c.shoot(true, frame)
		const frames = 400
		for i := range media.Ticks(frames) {
			c.sound(stampAt(i*aacFrame), []byte{1})
			time.Sleep(media.Ticks(aacFrame).Duration())
		}
		if got := kept.soundFrames(t); got <= frames-stashedAtOnce {
			t.Errorf("a crash would leave %d of %d frames", got, frames)
		}
		c.dts = frames * aacFrame
		if c.shoot(true, frame); len(kept) > 0 {
			t.Errorf("the next picture has the sound, and %d files stay", len(kept))
		}
		r.finish(c.session, nil)
	})
}
