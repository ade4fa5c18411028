package downstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
)

func TestABurstThatAStallHasBunchedUpProvesNoWideDownlink(t *testing.T) {
	// These probes take 230 ms at 2.6 Mbps.
	au := auditor{node: &local.Node{Rate: 2 * unit.Mbps, Stall: 220 * time.Millisecond}}
	if au.noteDownlink(&wire.Probed{Count: 60, Span: 10 * time.Millisecond}); au.downlink > 2700*unit.Kbps {
		t.Errorf("the line is taken to carry %v", au.downlink)
	}
}
