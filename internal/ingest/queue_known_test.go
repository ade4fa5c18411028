package ingest

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/lab/knownbug"
)

// A picture is whole only when the next one begins, so the first two come together and pass for a queue.
// The sound keeps the look at that queue open. A viewer's HLS then leaves an exposure out, to take the delay back.
func TestALiveCameraWithLongExposuresHasNoQueue(t *testing.T) {
	t.Parallel()
	const lasts = 20 * time.Second
	film := encode(t, "-f lavfi -i color=s=32x32:r=1/5 "+sound+x264+"-tune zerolatency -g 1 -t 20")
	var seen error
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
			seen = fmt.Errorf("its second picture goes out %v after it came", late)
		}
	})
	knownbug.Open(t, "A camera with long exposures and sound starts up to 3 s late, and HLS players can then miss one of its first exposures.", seen)
}
