package ingest

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A picture is whole only when the next one begins, so the first two come together. If they passed for a queue,
// the sound would keep the look at it open, and a viewer's HLS would leave an exposure out to take the delay back.
func TestALiveCameraWithLongExposuresHasNoQueue(t *testing.T) {
	t.Parallel()
	const lasts = 20 * time.Second
	film := encode(t, "-f lavfi -i color=s=32x32:r=1/5 "+sound+x264+"-tune zerolatency -g 1 -t 20")
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		from, to := io.Pipe()
		defer from.Close()
		came := make(chan time.Time, len(film)/188)
		go func() { // nearly all of it is sound, so an even pace is real time
			defer to.Close()
			for packet := range slices.Chunk(film, 188) {
				if packet[1]&0x5f == 0x41 && packet[2] == 0 {
					came <- time.Now()
				}
				to.Write(packet)
				time.Sleep(lasts * 188 / time.Duration(len(film)))
			}
		}()
		in, _ := r.named("")
		s := in.newSession(t.Context(), source{"SRT", ""}, func() { from.Close() })
		s.reconnects = true
		s.readTS(from)
		<-came
		if late := r.made()[1].began.Sub(<-came); late > 2*calmFor {
			t.Errorf("its second picture goes out %v after it came", late)
		}
	})
}

func TestAFileWhosePictureBeginsAfterItsSoundIsPlayedOut(t *testing.T) {
	t.Parallel()
	film := encode(t, "-itsoffset 1.5 -f lavfi -i testsrc2=s=160x90:r=25 "+sound+x264+"-fps_mode passthrough -bf 0 -g 25 -t 12")
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		r.connect("", film, func(float64) float64 { return 0 })
		first, last := r.made()[0], r.made()[len(r.made())-1]
		if first.start.Made.Before(began) || first.start.Unread > 0 || last.began.Sub(began) < 7*time.Second {
			t.Errorf("it is played in %v, and its first second is dated %v before it was sent: %+v", last.began.Sub(began), began.Sub(first.start.Made), first.start)
		}
	})
}
