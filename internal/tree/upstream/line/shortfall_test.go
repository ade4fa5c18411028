package line

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/tuning"
)

// A viewer that blames its line stops looking for a parent, so a sender that gives it a trickle must not make it do so.
func TestALineIsNotBlamedForFarLessThanItHasJustCarried(t *testing.T) {
	const stream = 2 * unit.Mbps
	s := Shortfall{enoughAt: 1e18, intervalAt: 1e18, senders: make([]identity.ID, tuning.SlowLineSenders)}
	receive := func(span time.Duration, rate unit.Rate) {
		for range span / tuning.DownlinkInterval {
			now := s.intervalAt.Add(tuning.DownlinkInterval)
			s.backlogAt = now
			s.judge(now, rate, stream)
			s.intervalAt = now
		}
	}
	receive(8*time.Second, 1600*unit.Kbps)
	if receive(4*time.Second, 300*unit.Kbps); s.Proven() {
		t.Error("the line is blamed 4 s after it carried five times as much")
	}
	if receive(8*time.Second, 300*unit.Kbps); !s.Proven() {
		t.Error("a line that stays slow is never blamed")
	}
}
