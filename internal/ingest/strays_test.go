package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
)

func TestAStrayTimestampChangesNothing(t *testing.T) {
	const seconds = 20
	for _, off := range []media.Ticks{-5 * media.Second, -2 * media.Second, -media.Second / 2, media.Second, 2 * media.Second, 5 * media.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			c := r.camera("a")
			c.hasLine = true
			for i := range media.Ticks(seconds * 30) {
				if c.dts = media.Second*10 + i*frame; i%60 == 45 {
					c.dts += off
				}
				c.shoot(i%30 == 0, frame)
			}
			r.finish(c.session, nil)
			contents := r.contents()
			lasts := contents[len(contents)-1].Video[0].DTS - contents[0].Video[0].DTS
			if took := time.Since(began); len(contents) != seconds || lasts != (seconds-1)*media.Second || took > seconds*time.Second {
				t.Errorf("%v off: it takes %v to make %d chunks, of which the last begins at %v", off.Duration(), took, len(contents), lasts.Duration())
			}
			for i, m := range r.made() {
				if m.start.Doubt > noticeable {
					t.Errorf("%v off: second %d is in doubt: %+v", off.Duration(), i, m.start)
					return
				}
			}
		})
	}
}
