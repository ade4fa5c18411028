package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

func TestMPEGTSInsideRTPIsPlayedOrRefusedByName(t *testing.T) {
	t.Parallel()
	film, header := filmOf(t, 3, 0), []byte{0x80, 33, 0, 1, 0, 0, 0, 1, 0, 0, 0, 1}
	var stream []byte
	for packets := range slices.Chunk(film, 7*188) {
		stream = append(append(stream, header...), packets...)
	}
	r, err := pipeIn(t, stream)
	pictures := 0
	for _, c := range r.contents() {
		pictures += len(c.Video)
	}
	var seen error
	if pictures < 3*25 && !strings.Contains(fmt.Sprint(r.logged(), err), "RTP") {
		seen = fmt.Errorf("%d of 75 pictures go out, and nothing names RTP", pictures)
	}
	knownbug.Open(t, "MPEG-TS that comes wrapped in RTP is not broadcast, and the console blames lost packets.", seen)
}

func TestTimestampsThatStandStillArePlayedOrWarnedOf(t *testing.T) {
	var seen error
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for i := range 300 {
			c.dts = 0
			c.shoot(i%30 == 0, frame)
		}
		if len(r.made()) < 5 && !strings.Contains(r.logged(), "level=WARN") && !strings.Contains(r.logged(), "level=ERROR") {
			seen = fmt.Errorf("10 s make %d chunks, and no warning", len(r.made()))
		}
		r.finish(c.session, nil)
	})
	knownbug.Open(t, "If all of an encoder's pictures have the same timestamp, viewers get none, and the console names no cause.", seen)
}

func TestAStarvedEncodersBacklogInAPipePassesForNoYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 12
	film := filmOf(t, 6, 0)
	var seen error
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		if err := pipePictures(r, film, draining(queued, 1.2)); err != nil {
			t.Fatal(err)
		}
		if younger := r.made()[0].oldest().Sub(began.Add(-queued * time.Second)); younger > noticeable {
			seen = fmt.Errorf("its first second passes for %v younger than it is", younger)
		}
	})
	knownbug.Open(t, "An encoder that is short of processor time, and works off a backlog into the origin's pipe, passes for live.", seen)
}

func TestTwoStrayTimestampsInARowChangeNothing(t *testing.T) {
	var seen error
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		c := r.camera("a")
		for i := range media.Ticks(300) {
			if c.dts = 10*media.Second + i*frame; i%60 == 45 || i%60 == 46 {
				c.dts -= 2 * media.Second
			}
			c.shoot(i%30 == 0, frame)
		}
		if r.finish(c.session, nil); time.Since(began) > 11*time.Second {
			seen = errors.New("10 s of pictures take " + time.Since(began).String())
		}
	})
	knownbug.Open(t, "Two stray timestamps in a row hold the show back by their error.", seen)
}
