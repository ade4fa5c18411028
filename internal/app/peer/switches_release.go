//go:build !lab

package peer

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// switches is empty: only a lab build can misbehave or have a wrong clock.
type switches struct{}

func (*switches) wrap(_ tree.ViewerConfig, env tree.Env) tree.Env { return env }
func (*switches) intercept(unit.Instant, *wire.Packet) bool       { return false }
func (*switches) advance(unit.Instant) unit.Instant               { return unit.Never }

// Wall returns t as the wall clock shows it.
func Wall(t time.Time) time.Time { return t }
