package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
)

var (
	xSpread = time.Duration(unit.X("SPREAD", 4) * 1e9)
	xStep   = time.Duration(unit.X("STEP", 1.5) * 1e9)
	xPause  = time.Duration(unit.X("PAUSE", 60) * 1e9)
	xTrust  = uint64(unit.X("TRUST", 4))
	xCount  = int(unit.X("COUNT", 1))
	xQ = time.Duration(unit.X("Q", 1) * 1e6)
	xBusy = time.Duration(unit.X("BUSY", 60)*1e9)
	xEarly = unit.X("EARLY",1)>0
	xSlow = unit.X("SLOW",60)
	xObs = time.Duration(unit.X("OBS",0)*1e9)
	xYield = time.Duration(unit.X("YIELD",60)*1e6)
	xOff    = unit.X("OFF", 0) > 0
	xHalf   = unit.X("HALF", 1) > 0
	xAhead  = int(unit.X("AHEAD", 1))
)

type sharing struct {
	u       *Upstream
	busyAt unit.Instant
	slow bool
	later   bool
	allowed int
	raiseAt unit.Instant
	cutAt   unit.Instant
	pause   unit.Backoff
	restUntil unit.Instant
}

func (s *sharing) limited() bool {
	uplink := &s.u.node.Uplink
	return s.later && uplink.Limit == 0 && !uplink.Ample
}

func (s *sharing) round(now unit.Instant) {
	n, feeds := s.u.node, s.u.down.Children.Staying()
	if feeds == 0 && n.Position.Queue >= xQ {
		s.busyAt = now
		if !s.slow {
 s.allowed = 0
}
	}
	busy := s.busyAt != 0 && now.Sub(s.busyAt) < xBusy
	switch {
	case !s.limited():
		s.allowed = feeds
	case n.Position.Queue > xYield:
		s.congested(now)
	case xOff || !n.Position.Tight && (!xEarly || busy) || feeds < s.allowed || now < s.restUntil || s.u.parent.link == nil:
		s.raiseAt = 0
	case s.raiseAt == 0 && s.allowed == 0:
		s.raiseAt = now.Add(xObs+time.Duration(n.Rand.Int64N(int64(xSpread))))
		s.slow = false
	case s.raiseAt == 0:
		s.raiseAt = now.Add(xStep)
	case now >= s.raiseAt && s.allowed == 0 && busy && !s.slow:
		s.raiseAt, s.slow = now.Add(time.Duration(n.Rand.Float64()*xSlow*1e9)), true
	case now >= s.raiseAt:
		s.allowed, s.raiseAt = s.allowed+1, 0
	}
	s.apply()
}

func (s *sharing) apply() {
	s.u.node.Ration = nil
	if s.limited() {
		s.u.node.Ration = &s.allowed
	}
}

func (s *sharing) congested(now unit.Instant) {
	if !s.limited() || now.Sub(s.cutAt) < time.Second {
		return
	}
	feeds := s.u.down.Children.Staying()
	if xHalf {
		s.allowed = feeds / 2
	} else {
		s.allowed = max(0, feeds-1)
	}
	s.cutAt, s.raiseAt, s.restUntil = now, 0, now.Add(s.pause.Next(s.u.node.Rand, xPause, 10*xPause))
	s.apply()
}

func (s *sharing) reported(slots int) int {
	if !s.limited() || s.allowed >= xCount || uint64(s.u.node.ID.Name)%xTrust == 0 {
		return slots
	}
	return min(slots, s.u.down.Children.Staying())
}

// beyondLine returns c, or nil if its peer is at this node's own address and so may be on the same LAN.
func (s *sharing) beyondLine(c *conn.Conn) *conn.Conn {
	own := wire.HostOf(s.u.node.Conns.NAT.Self().Addr.Addr())
	if c != nil && own.Contains(c.Peer.Addr.Addr()) && !own.Contains(s.u.asker.originAddr().Addr()) {
		return nil
	}
	return c
}
