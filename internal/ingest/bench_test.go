package ingest

import (
	"bytes"
	"testing"
	"time"
)

// BenchmarkFraming takes in ten seconds of the good 2 Mbps stream, and reports what the chunks add
// to its frames.
func BenchmarkFraming(b *testing.B) {
	stream := encode(b, "-f lavfi -i testsrc2=s=640x360:r=30 "+sound+x264+keys+"-b:v 1800k -maxrate 1800k -bufsize 900k -t 10")
	var r *rig
	for b.Loop() {
		r = newRig(b)
		s := r.newSession(b.Context(), source{}, nil)
		s.pace.due = time.Now().Add(-time.Minute) // so late that it is not paced
		s.readTS(bytes.NewReader(stream))
	}
	var total, frames, fragments int
	for i, c := range r.contents() {
		total += len(r.chunks[i].data)
		fragments += bytes.Count(r.chunks[i].data, []byte("mfhd"))
		for _, f := range append(c.Video, c.Audio...) {
			frames += len(f.Data)
		}
	}
	b.ReportMetric(100*float64(total-frames)/float64(frames), "%framing")
	b.ReportMetric(float64(fragments)/float64(len(r.chunks)), "fragments/chunk")
}
