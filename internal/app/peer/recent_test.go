package peer

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestRecentMeanWeighsByTimeAndForgets(t *testing.T) {
	var m RecentMean
	now := unit.Instant(1)
	m.Set(now, 1000*unit.Mbps)
	for range 250 {
		m.Set(now, 8*unit.Mbps)
		now = now.Add(2500 * time.Microsecond)
		m.Set(now, 0)
		now = now.Add(7500 * time.Microsecond)
	}
	if m.Value != 2*unit.Mbps {
		t.Fatal(m.Value)
	}
}
