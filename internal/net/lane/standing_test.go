package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A download fills the child's queue before its path has once carried the whole stream.
func TestAQueueThatNoCutShortensIsSomebodyElses(t *testing.T) {
	const stream, step = 2 * unit.Mbps, 100 * time.Millisecond
	var p Path
	var f wire.Feedback
	now := unit.Instant(time.Hour)
	for i := range 100 {
		arriving := stream.Times(0.8) // the growing queue spreads out what is sent
		if p.limit != 0 && (p.limit < arriving || i > 20) {
			arriving = p.limit
		}
		f.Bytes += uint32(arriving.Bytes(step))
		f.Got += 20
		f.Queue = min(time.Duration(i)*50*time.Millisecond, 900*time.Millisecond)
		if now = now.Add(step); p.Feedback(now, &f, stream) && p.Strained(now) {
			p.Slow(stream)
		}
	}
	if p.limit < stream {
		t.Errorf("after 10 s the child is sent %.2f Mbps of a stream of 2", p.limit.InMbps())
	}
}
