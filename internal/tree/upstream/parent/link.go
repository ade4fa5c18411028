package parent

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/census"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tuning"
)

// Link is the role of a connection that the viewer has dialled: to its parent, or to a peer that may become that or help otherwise.
type Link struct {
	*conn.Conn
	Feed    *Feed // nil unless the stream has been asked for
	Counted census.Link
	AskedAt unit.Instant // of the newest request; zero once it is answered

	asked    wire.Intent
	try      uint8 // the number of that request
	firstTry uint8 // of the first that asked the same
}

// Feed is the state of a connection on which the stream has been asked for.
type Feed struct {
	lane.Receiver
	Head      chunk.Pos       // the first slice that the sender says it lacks
	Heartbeat *wire.Heartbeat // its newest
	Swap      bool            // one of its children gives way to this node
	Fed       bool            // some data has come

	reportedAt unit.Instant
	got, lost  uint32 // the connection's counts at that report
}

// Dial returns a link to a peer, or nil if the node has too many connections.
func Dial(now unit.Instant, conns *conn.Table, peer wire.Offer) *Link {
	c := conns.Dial(now, peer)
	if c == nil {
		return nil
	}
	l := &Link{Conn: c}
	c.Role = l
	return l
}

// InUse implements conn.Role.
func (*Link) InUse() bool { return true }

// Timeout implements conn.Role.
func (*Link) Timeout() time.Duration { return tuning.ConnTimeout }

// Connection returns the link's, or nil for a nil link.
func (l *Link) Connection() *conn.Conn {
	if l == nil {
		return nil
	}
	return l.Conn
}

// ID returns the peer's, or zero for a nil link.
func (l *Link) ID() identity.ID {
	if l == nil {
		return identity.ID{}
	}
	return l.Peer.ID
}

// Unused reports whether the link is open, and nothing has been asked on it yet.
func (l *Link) Unused() bool { return !l.Dialling() && l.try == 0 }

// Ask notes a request, and returns its number.
func (l *Link) Ask(now unit.Instant, intent wire.Intent) (try uint8) {
	l.try++
	if l.AskedAt == 0 || intent != l.asked {
		l.firstTry = l.try
	}
	l.AskedAt, l.asked = now, intent
	return l.try
}

// Answered takes a reply and its round trip. It returns false if the reply is to an earlier request.
func (l *Link) Answered(now unit.Instant, m *wire.Reply, own *line.Line) bool {
	if m.Try-l.firstTry > l.try-l.firstTry || l.AskedAt == 0 {
		return false
	}
	if m.Try == l.try {
		if l.try == 1 {
			l.RTT = 0 // the handshake's figure was only an upper bound
		}
		l.SampleRTT(now.Sub(l.AskedAt))
	}
	if l.firstTry == 1 {
		own.NoteRoundTrip(l.RTT)
	}
	l.AskedAt, l.Peer.Depth = 0, m.Depth
	return true
}

// ValidPath reports whether a path ends with the link's peer, and does not pass through self.
func (l *Link) ValidPath(path []identity.Tag, self identity.ID) bool {
	return len(path) > 0 && len(path) < wire.MaxDepth && path[len(path)-1] == l.Peer.ID.Tag() && !slices.Contains(path, self.Tag())
}
