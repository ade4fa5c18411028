//go:build lab

package peer

import (
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/misbehave"
)

// switches stand between a viewer's node and its transport. An origin has no rogue.
type switches struct{ rogue *misbehave.Rogue }

func (s *switches) wrap(config tree.ViewerConfig, env tree.Env) tree.Env {
	s.rogue = misbehave.New(config, env)
	return s.rogue
}

func (s *switches) intercept(now unit.Instant, p *wire.Packet) bool {
	return s.rogue != nil && s.rogue.Receive(now, p)
}

func (s *switches) advance(now unit.Instant) unit.Instant {
	if s.rogue == nil {
		return unit.Never
	}
	return s.rogue.Advance(now)
}

// Misbehave replaces the ways in which a viewer misbehaves.
func (p *Peer) Misbehave(on misbehave.Switches) {
	if p.switches.rogue != nil {
		p.Do(func(tree.Node, unit.Instant) { p.switches.rogue.Set(on) })
	}
}

var skew atomic.Int64

// SetSkew puts the wall clock off by d, for the whole process.
func SetSkew(d time.Duration) { skew.Store(int64(d)) }

// Wall returns t as the wall clock shows it.
func Wall(t time.Time) time.Time { return t.Add(time.Duration(skew.Load())) }
