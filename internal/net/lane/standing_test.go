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

// behindDownload sends a stream through the queue of a 20 Mbps line, which a download lengthens by the given time each second.
// It returns how far the sender fell behind the stream.
func behindDownload(growth time.Duration) (worst time.Duration) {
	const stream, step, deepest = 2 * unit.Mbps, 100 * time.Millisecond, 950 * time.Millisecond
	var p Path
	var f wire.Feedback
	var waiting int
	now := unit.Instant(time.Hour)
	for range 300 {
		waiting += stream.Bytes(step)
		sent := waiting
		if p.limit != 0 {
			sent = min(sent, p.limit.Bytes(step))
		}
		waiting -= sent
		worst = max(worst, stream.Time(waiting))
		grown := min(growth*step/time.Second, deepest-f.Queue)
		f.Bytes, f.Got, f.Queue = f.Bytes+uint32(sent), f.Got+20, f.Queue+grown
		now = now.Add(step + grown)
		used := p.Feedback(now, &f, stream)
		if used && p.Strained(now) {
			p.Slow(stream)
		}
	}
	return worst
}

// A growing queue spreads out what is sent, so a child that joins beside a download never gets the whole stream's rate at first.
func TestAChildThatJoinsBesideADownloadFallsLittleBehind(t *testing.T) {
	for _, growth := range []time.Duration{20, 50, 100, 150, 200} {
		behind := behindDownload(growth * time.Millisecond)
		if behind > time.Second {
			t.Errorf("with a queue that grows by %d ms a second, the child fell %v behind", growth, behind)
		}
	}
}
