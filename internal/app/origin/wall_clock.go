package origin

import (
	"context"
	"fmt"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree/failover"
)

// followWallClock lets the broadcast's clock follow a correction of the computer's, such as one that comes soon after a boot.
func (o *origin) followWallClock(context.Context, peer.Status) {
	var waiting time.Duration
	o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		waiting = node.FollowWallClock(now, unit.Instant(o.Hooks.Wall(time.Now()).UnixNano()))
	})
	o.Health.RaiseIf(waiting != 0, health.Warning{
		Code: "clock-differs", Severity: health.Degraded,
		Text:   fmt.Sprintf("The show and its markers are dated by a clock that is %v off this computer's.", waiting.Abs().Round(time.Second)),
		Advice: "If this computer's clock is right, stop the encoder for 15 s. The origin that acts then corrects the show's clock, if its own computer agrees.",
	})
}
