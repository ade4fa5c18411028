package quicmodel

import (
	"time"

	"umbra/internal/net/socket"
)

// This file models the limiter of package socket. A connection writes one datagram at a time, so only its oldest
// waits for the budget. Short datagrams go before the others, and each kind goes in the order of asking.

// waiting is a connection whose oldest datagram is in a line.
type waiting struct {
	conn  *conn
	since time.Duration
}

// put sends a datagram, behind the connection's others.
func (c *conn) put(d *Datagram) {
	if !c.socket.shared {
		c.leave(d)
		return
	}
	c.queued = append(c.queued, d)
	if len(c.queued) == 1 {
		c.writeQueued(c.socket.stack.host.Now())
	}
}

// writeQueued sends datagrams until one must wait, and gets in line for that one.
func (c *conn) writeQueued(now time.Duration) {
	s := c.socket.stack
	for ; len(c.queued) > 0; c.queued = c.queued[1:] {
		d := c.queued[0]
		line, take := s.lineFor(d)
		cost := socket.Cost(d.Size, 1)
		paid := s.budget.TakeSmall(now, d.Size, cost) || len(*line) == 0 && take(now, cost) == 0
		if !paid {
			*line, s.lineDue = append(*line, waiting{c, now}), now
			return
		}
		s.charged += cost
		c.leave(d)
	}
}

// lineFor returns where a datagram waits, and how it is charged.
func (s *Stack) lineFor(d *Datagram) (line *[]waiting, take func(now time.Duration, cost int) time.Duration) {
	if d.Size <= socket.ShortBytes {
		return &s.short, s.budget.TakeShort
	}
	return &s.long, s.budget.Take
}

func (s *Stack) serveLines(now time.Duration) {
	s.lineDue = Never
	s.serveLine(now, &s.short)
	s.serveLine(now, &s.long)
}

// serveLine sends what the budget allows, and drops what has waited too long.
func (s *Stack) serveLine(now time.Duration, line *[]waiting) {
	for len(*line) > 0 {
		c, giveUp := (*line)[0].conn, (*line)[0].since+socket.MaxQUICWait
		if d := c.queued[0]; now < giveUp {
			_, take := s.lineFor(d)
			cost := socket.Cost(d.Size, 1)
			wait := take(now, cost)
			if wait > 0 {
				s.lineDue = min(s.lineDue, now+wait, giveUp)
				return
			}
			s.charged += cost
			c.leave(d)
		}
		*line, c.queued = (*line)[1:], c.queued[1:]
		c.writeQueued(now)
	}
}

func (c *conn) leave(d *Datagram) {
	if k := c.socket; k.stack.sockets[k.port] == k {
		k.stack.host.Send(k.port, c.peer.Addr, d)
	}
}
