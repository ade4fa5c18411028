package play

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

func TestANewTSClientIsNotGivenAPictureFromBeforeAnOutage(t *testing.T) {
	first, next := second(t, 1, true), second(t, 2, true)
	synctest.Test(t, func(t *testing.T) {
		h := New()
		h.Chunk(chunkOf(1, first))
		h.State(playout.Behind)
		if h.cache.view().after(nil) == nil {
			t.Error("a picture that has just come was refused")
		}
		time.Sleep(time.Minute)
		for _, state := range []playout.State{playout.Behind, playout.Live} {
			if h.State(state); h.cache.view().after(nil) != nil {
				t.Errorf("%s: a picture that is a minute old was given", state)
			}
		}
		h.Chunk(chunkOf(2, next))
		if seg := h.cache.view().after(nil); seg == nil || seg.number != 2 {
			t.Errorf("the stream is back, and the client was given %v", seg)
		}
	})
}

func TestFFmpegFollowsAChangeOfSampleRateOverHLS(t *testing.T) {
	s := serve(t)
	for seq, data := range mediatest.Changes(t)[:2] { // 48 kHz, then 44.1 kHz
		s.Chunk(chunkOf(uint64(seq+1), data))
	}
	s.State(playout.Ended)
	log, _ := exec.Command("ffmpeg", "-nostdin", "-i", s.url+"/live.m3u8", "-vn", "-af", "ashowinfo", "-f", "null", "-").CombinedOutput()
	if !strings.Contains(string(log), "rate:48000") {
		t.Fatalf("ffmpeg did not play:\n%s", log)
	}
	var seen error
	if !strings.Contains(string(log), "rate:44100") {
		seen = fmt.Errorf("it decoded %d frames, all as 48 kHz", strings.Count(string(log), "rate:48000"))
	}
	knownbug.Open(t, "After a change of the sound's sample rate, ffmpeg and mpv play HLS at the wrong pitch.", seen)
}

func TestTheLastExposureBeforeACutEndsWithIt(t *testing.T) {
	var splicer media.Splicer
	add := func(seq uint64, edits ...func(*media.Content)) media.Ticks {
		content, err := media.Parse(second(t, 0, true, edits...))
		if err != nil {
			t.Fatal(err)
		}
		return splicer.Add(seq, content).Video[0].DTS
	}
	exposure := add(1, lasting(0, 20*media.Second))
	cut := add(2, lasting(2*media.Second, media.Second), func(c *media.Content) { c.Break = true })
	var seen error
	if shown := (cut - exposure).Duration(); shown > 3*time.Second {
		seen = fmt.Errorf("a picture that was on air for 2 s lasts %v", shown)
	}
	knownbug.Open(t, "A cut away from a camera with long exposures delays players by up to one exposure.", seen)
}
