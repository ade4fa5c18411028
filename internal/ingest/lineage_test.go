package ingest

import (
	"testing"
	"testing/synctest"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

func TestAPlayerGoesOnAtAnotherOriginOnlyWithTheSamePictures(t *testing.T) {
	// film returns a keyframe chunk and one that needs it. Only the keyframe differs between cameras.
	film := func(camera byte) (chunks []media.Content) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			c := r.camera("a")
			c.picture(elementary.Stamp{Known: true}, [][]byte{clipSettings().SPS, clipSettings().PPS, {0x65, 0x88, 0x84, camera}})
			for c.dts = frame; len(r.made()) < 2; {
				c.shoot(false, frame)
			}
			chunks = r.contents()
		})
		return chunks
	}
	for _, c := range []struct {
		camera byte
		place  uint32
	}{{1, 11}, {2, 11}, {1, 900}} {
		var splicer media.Splicer
		splicer.Add(chunk.Number(1, 10), film(1)[0])
		if goesOn := splicer.Add(chunk.Number(2, c.place), film(c.camera)[1]) != nil; goesOn != (c.camera == 1) {
			t.Errorf("camera %d at place %d: goes on is %v", c.camera, c.place, goesOn)
		}
	}
}

func TestAKeyframeChunkNamesThePicturesBeforeItUnlessItIsABreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.camera("a").film(t, 120, 60)
		r.camera("b").film(t, 30, 60)
		r.wantShape("BpKpB")
		c := r.contents()
		if want := c[1].Follows.After(c[1].Video...); c[2].Preceded != want || want == 0 || c[0].Preceded != 0 || c[4].Preceded != 0 {
			t.Errorf("the keyframes name %v, %v and %v, and the second comes after %v", c[0].Preceded, c[2].Preceded, c[4].Preceded, want)
		}
		r.finish(r.current, nil)
	})
}
