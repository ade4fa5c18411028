package forward

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A server's owner may limit its upload. Forwarding comes first, and the server's own node gets the rest.
const (
	// Forwarding may take forwardedShare of the limit, and be limitBurst ahead, which together stay within it in any second.
	forwardedShare, limitBurst = 0.9, 100 * time.Millisecond
	// A door passes on at most doorShare of it. That leaves room for answers, and lets the shield choose what is dropped.
	doorShare = 0.8
)

func (s *Server) limit() unit.Rate {
	if s.cfg.Limit == nil {
		return 0
	}
	return s.cfg.Limit()
}

// budgetFor returns the origin's budget, or as much of it as the limit allows.
func (s *Server) budgetFor(c *caller) unit.Rate {
	if limit := s.limit(); limit > 0 {
		return min(unit.Rate(c.Budget), limit.Times(doorShare))
	}
	return unit.Rate(c.Budget)
}

// withinLimit charges a datagram that is to be forwarded, in either direction, if the limit has room for it.
func (s *Server) withinLimit(now unit.Instant, data []byte) bool {
	limit := s.limit()
	return limit == 0 || s.upload.Take(now, limit.Times(forwardedShare), len(data)+Overhead+wire.IPOverhead, limitBurst)
}

// hasWideDoor reports whether a door that the link names is open, and can pass on a whole budget. Narrow servers then rest.
func (o *Origin) hasWideDoor(now unit.Instant) bool {
	for _, t := range o.linked() {
		if t.live(now) && t.doorOpen && !t.Narrow {
			return true
		}
	}
	return false
}
