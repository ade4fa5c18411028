package origin

import (
	"context"
	"fmt"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/failover"
)

// followWallClock lets the broadcast's clock follow a correction of the computer's, such as one that comes soon after a boot.
func (o *origin) followWallClock(_ context.Context, s peer.Status) {
	var waiting, ahead time.Duration
	var wall, holdsFrom unit.Instant
	o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		wall = unit.Instant(o.Hooks.Wall(time.Now()).UnixNano())
		clock, off := node.ClockRun(), wall.Sub(node.Date(now))
		waiting, ahead = node.FollowWallClock(now, wall), wall.Sub(now)
		if waiting == 0 && node.ClockRun() == clock {
			off = 0 // the two agree, or this computer's may be the wrong one
		}
		if node.Acting() != nil {
			node.Decide(node.Decisions().NextClockSet(node.Date(now), clock, off)...)
		}
		holdsFrom = node.WallClockHoldsFrom()
	})
	trusted := waiting != 0 || wall.Sub(s.OriginNow).Abs() < time.Second // otherwise this computer's clock may be the wrong one
	// Only a new chunk corrects the dates of the earlier ones, and a marker must stay with its second.
	if trusted && s.State == playout.Live && holdsFrom != unit.Never {
		o.director.RedateMarkers(ahead, holdsFrom)
	}
	o.Health.RaiseIf(waiting != 0, health.Warning{
		Code: "clock-differs", Severity: health.Degraded,
		Text:   fmt.Sprintf("The live show and its countdown go by a clock that is %v off this computer's. The archive's dates and the markers follow this computer, back to when it may last have been paused.", waiting.Abs().Round(time.Second)),
		Advice: "If this computer's clock is right, stop the encoder for 15 s. The origin that acts then corrects the show's clock, if its own computer agrees.",
	})
}
