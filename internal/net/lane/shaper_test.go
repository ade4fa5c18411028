package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// measureBehindShaper returns the figure that a line gets whose shaper has a bucket, and lets the probes that were sent together leave together.
func measureBehindShaper(rate unit.Rate, bucket int) unit.Rate {
	const stream = 2 * unit.Mbps
	type queued struct {
		at    unit.Instant
		probe *wire.Probe
	}
	var timer Timer
	var line []queued
	var paidUntil unit.Instant
	now := unit.Instant(time.Hour)
	for prober := NewProber(now, 16, stream, 38*unit.Mbps, 0); now < prober.GiveUpAt(); now = now.Add(time.Millisecond) {
		var train []*wire.Probe
		for now >= prober.Due() {
			train = append(train, prober.Next(now))
		}
		if size := len(train) * probeSize; paidUntil.Sub(now) < 100*time.Millisecond+rate.Time(bucket-size) {
			paidUntil = max(paidUntil, now.Add(-rate.Time(bucket))).Add(rate.Time(size))
			for _, probe := range train {
				line = append(line, queued{max(now, paidUntil), probe})
			}
		}
		for ; len(line) > 0 && line[0].at <= now; line = line[1:] {
			timer.Arrived(now, 1, line[0].probe, 0)
		}
		if now < timer.Due() {
			continue
		}
		if _, answer := timer.Answer(now, stream); prober.Awaits(answer) {
			if upload, _ := prober.Answered(now, answer); upload != 0 {
				return upload
			}
		}
	}
	return 0
}

func TestAShapersBucketIsNotTakenForTheLinesRate(t *testing.T) {
	for _, rate := range []unit.Rate{300 * unit.Kbps, 500 * unit.Kbps, unit.Mbps} {
		for _, bucket := range []int{12_000, 16_000, 24_000, 32_000, 64_000} {
			if got := measureBehindShaper(rate, bucket); got >= 2*unit.Mbps {
				t.Errorf("%v Mbps with a bucket of %d bytes is measured as %.1f, which would feed a child", rate.InMbps(), bucket, got.InMbps())
			}
		}
	}
	if got := measureBehindShaper(10*unit.Mbps, 16_000); got < 9*unit.Mbps || got > 12*unit.Mbps {
		t.Errorf("10 Mbps is measured as %.1f", got.InMbps())
	}
}
