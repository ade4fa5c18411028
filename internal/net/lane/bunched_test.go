package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

func TestProbesThatAreHandedOverTogetherCannotFloodANarrowDownlink(t *testing.T) {
	const downlink = 4 * unit.Mbps
	for _, together := range []int{1, 3, 5, FirstCount} {
		var timer Timer
		now := unit.Instant(time.Hour)
		prober := NewProber(now, 0, 2*unit.Mbps, 40*unit.Mbps, 0)
		for upload := unit.Rate(0); upload == 0; {
			began, count := now, prober.count
			if queue := downlink.Time(count*probeSize) - prober.roundTime; queue > 100*time.Millisecond {
				t.Fatalf("in groups of %d, a round of %d probes queues for %v", together, count, queue)
			}
			for i := range count {
				lastOfGroup := min((i/together+1)*together, count)
				now = began.Add(downlink.Time(lastOfGroup * probeSize))
				timer.Arrived(now, wire.ConnID(1), prober.Next(prober.Due()), 0)
			}
			_, answer := timer.Answer(now, 2*unit.Mbps)
			upload, _ = prober.Answered(now, answer)
			if upload != 0 && (upload < downlink.Times(0.9) || upload > downlink.Times(1.15)) {
				t.Errorf("in groups of %d, the figure is %v", together, upload)
			}
		}
	}
}
