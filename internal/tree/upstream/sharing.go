package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// sharing keeps the viewers on one line from taking more children together than the line carries. Each of them measures
// the whole line, so the first to join relays for all. The others take children only on trial, one more at a time,
// when room is short and the line seems unused. That is so if the first has left, or cannot relay.
type sharing struct {
	u *Upstream
	// later says that another viewer joined from the same line before this one.
	later   bool
	allowed int
	raiseAt unit.Instant // when the next trial begins; zero if none is planned

	// After congestion, no trial is planned before restUntil.
	cutAt, restUntil unit.Instant
	rest             unit.Backoff
}

// limited reports whether the node takes children only on trial. That is not
// needed if the user has set its share, or if measuring never found the line's top.
func (s *sharing) limited() bool {
	uplink := &s.u.node.Uplink
	return s.later && uplink.Limit == 0 && !uplink.Ample
}

func (s *sharing) onWelcome(m *wire.Welcome) {
	s.later = s.later || m.Shared
	s.allow(s.allowed)
}

func (s *sharing) allow(children int) {
	s.allowed, s.u.node.MostChildren = children, nil
	if s.limited() {
		s.u.node.MostChildren = &s.allowed
	}
}

func (s *sharing) round(now unit.Instant) {
	n, feeds, allowed := s.u.node, s.u.down.Children.Staying(), s.allowed
	switch {
	case !s.limited():
		allowed = feeds
	case n.Position.Queue > lane.StrainQueue:
		s.congested(now)
		return
	case feeds == 0 && n.Position.Queue >= tuning.UsedLineQueue:
		allowed, s.raiseAt = 0, 0 // somebody else is sending
	case !n.Position.Tight || feeds < allowed || now < s.restUntil || s.u.parent.link == nil:
		s.raiseAt = 0
	case s.raiseAt == 0 && allowed == 0:
		// The random part keeps the viewers on a line from starting together.
		s.raiseAt = now.Add(tuning.UnusedLineFor + time.Duration(n.Rand.Int64N(int64(tuning.FirstTrialSpread))))
	case s.raiseAt == 0:
		s.raiseAt = now.Add(tuning.NextTrialAfter)
	case now >= s.raiseAt:
		allowed, s.raiseAt = allowed+1, 0
	}
	s.allow(allowed)
}

// congested gives up half the children, so that the first viewer on the line keeps its own.
func (s *sharing) congested(now unit.Instant) {
	if s.limited() && now.Sub(s.cutAt) >= tuning.HeartbeatEvery {
		s.cutAt, s.raiseAt, s.restUntil = now, 0, now.Add(s.rest.Next(s.u.node.Rand, tuning.FirstTrialRest, tuning.LastTrialRest))
		s.allow(s.u.down.Children.Staying() / 2)
	}
}

// beyondLine returns c, or nil if a burst on c would not leave the LAN, and so would not measure the line.
// That does not matter if the node's parent and standby are on the LAN too, because then so is most of the audience.
func (s *sharing) beyondLine(c *conn.Conn) *conn.Conn {
	u := s.u
	if s.onLAN(c) && !(s.onLAN(u.parent.link.conn()) && s.onLAN(u.standby.link.conn())) {
		return nil
	}
	return c
}

// onLAN reports whether a peer has this node's own address and is very near. If the origin has that address too, there is no line to measure.
func (s *sharing) onLAN(c *conn.Conn) bool {
	own := wire.HostOf(s.u.node.Conns.NAT.Self().Addr.Addr())
	return c != nil && c.RTT < tuning.LANRoundTrip && own.Contains(c.Peer.Addr.Addr()) && !own.Contains(s.u.asker.originAddr().Addr())
}
