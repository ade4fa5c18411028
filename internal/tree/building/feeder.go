package building

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/census"
	"umbra/internal/tree/local"
	"umbra/internal/tree/stamp"
	"umbra/internal/tuning"
)

// Source is where a Feeder's node gets its picture.
type Source interface {
	Flowing(now unit.Instant) bool
	// Fallbacks returns peers outside the parent's subtree.
	Fallbacks() []wire.Offer
	// Count takes a child's count of people.
	Count(now unit.Instant, from *census.Link, m *wire.Count)
}

// Feeder sends one picture to the children that the Screen has taken. The local network is no
// bottleneck that they share, so it has no order among them, and charges nothing to the uplink.
type Feeder struct {
	node   *local.Node
	screen *Screen
	source Source
	lanes  []*fedLane
}

// fedLane is the role of a local connection that a neighbour has dialled.
type fedLane struct {
	*conn.Conn
	fed     bool
	out     lane.Sender
	path    lane.Path
	totals  wire.Totals // of its subtree; zero until it has settled here
	counted census.Link
	stamps  unit.Bucket
	beat    *wire.Heartbeat // the last one, sent at beatAt
	beatAt  unit.Instant
}

func (l *fedLane) InUse() bool          { return l.fed }
func (*fedLane) Timeout() time.Duration { return tuning.ConnTimeout }

// NewFeeder returns the feeder of a node. The screen may be nil.
func NewFeeder(node *local.Node, screen *Screen, source Source) Feeder {
	return Feeder{node: node, screen: screen, source: source}
}

// Len returns how many neighbours are being fed. It may be called on a nil Feeder.
func (f *Feeder) Len() int {
	if f == nil {
		return 0
	}
	return len(f.lanes)
}

// Receive handles a packet on a local connection that a neighbour has dialled.
func (f *Feeder) Receive(now unit.Instant, c *conn.Conn, p *wire.Packet) {
	if p.Waited > tuning.SuspectAfter { // the child has left by now, and its Bye waits further back
		f.node.Conns.Close(now, c)
		return
	}
	c.Arrived(now, p)
	l, known := c.Role.(*fedLane)
	if !known {
		l = &fedLane{Conn: c}
		c.Role = l
	}
	switch m := p.Msg.(type) {
	case *wire.Attach:
		f.onAttach(now, l, m)
	case *wire.Report:
		f.onReport(now, l, m)
	case *wire.Count:
		if l.fed {
			f.source.Count(now, &l.counted, m)
		}
	case *wire.StampRequest:
		allowed := l.stamps.Take(now, 8*2*unit.Rate(time.Second/tuning.StampEvery), 1, tuning.AttachBurst)
		if l.fed && allowed {
			f.node.Stamps.Add(stamp.Request{Leaf: m.Leaf, Child: c.Name()})
		}
	case *wire.Bye:
		f.node.Conns.Drop(now, c)
	}
}

func (f *Feeder) onAttach(now unit.Instant, l *fedLane, m *wire.Attach) {
	reply := &wire.Reply{Try: m.Try, Answer: f.judge(now, l, m), Depth: uint8(f.node.Position.Depth())}
	if reply.Answer == wire.Granted {
		if !l.fed {
			f.start(now, l, m)
		}
		reply.Heartbeat = f.heartbeat(now, l)
	}
	f.node.Conns.Send(now, l.Conn, reply)
}

func (f *Feeder) judge(now unit.Instant, l *fedLane, m *wire.Attach) wire.Answer {
	switch {
	case !m.Intent.Feeds() || !l.fed && !f.screen.Feeds(l.Peer.ID):
		return wire.Full
	case l.fed:
		return wire.Granted
	case slices.Contains(f.node.Position.Path, l.Peer.ID.Tag()):
		return wire.Descendant
	case !f.source.Flowing(now) || f.node.Store.Head() == 0 || m.Head.Epoch() > f.node.Store.Head().Epoch():
		return wire.Stale
	case m.Head.Epoch() == f.node.Store.Head().Epoch() && m.Head != 0 && m.Head < f.node.Store.Base() && !m.MaySkip:
		return wire.Stale
	}
	return wire.Granted
}

func (f *Feeder) start(now unit.Instant, l *fedLane, m *wire.Attach) {
	if i := slices.IndexFunc(f.lanes, func(old *fedLane) bool { return old.Peer.ID == l.Peer.ID }); i >= 0 {
		f.node.Conns.Close(now, f.lanes[i].Conn)
	}
	switch store := f.node.Store; {
	case m.Head >= store.Head(): // one slice shows a child with a feed of its own that it can give that up
		l.out.Start(now, store.Head()-1)
	case m.Head != 0:
		l.out.Start(now, store.Resume(m.Head, cmp.Or(m.From, m.Tip)))
		l.out.Holds(m.Head, m.Held)
	case m.From != 0:
		l.out.Start(now, store.Since(m.From))
	default:
		l.out.Start(now, store.LiveStart(tuning.YoungChunk))
	}
	l.fed, f.lanes = true, append(f.lanes, l)
}

func (f *Feeder) onReport(now unit.Instant, l *fedLane, m *wire.Report) {
	n := f.node
	if !l.fed {
		return
	}
	if !n.Rounds.Stalled(now) {
		l.Echoed(now, &m.Feedback)
	}
	l.out.Reported(now, m, l.RTT, n.Store)
	used := l.path.Feedback(now, &m.Feedback, n.Rate)
	if used && l.path.Strained(now) && !m.Busy {
		l.path.Slow(n.Rate)
	}
	if s := m.Summary; s != nil { // its slots are of no use to anybody outside
		l.totals = wire.Totals{Size: s.Size, Behind: s.Behind, Depths: s.Depths, MaxDepth: s.MaxDepth, LagSum: s.LagSum, MaxLag: s.MaxLag}
	}
}

// Closed says that a connection has closed.
func (f *Feeder) Closed(c *conn.Conn) {
	f.lanes = slices.DeleteFunc(f.lanes, func(l *fedLane) bool { return l.Conn == c })
}

// Stored offers a new slice to the children.
func (f *Feeder) Stored(now unit.Instant, s *chunk.Slice) {
	for _, l := range f.lanes {
		l.out.Stored(now, s)
	}
}

// Send sends what is due, and returns when there may be more.
func (f *Feeder) Send(now unit.Instant) unit.Instant {
	n, next := f.node, unit.Never
	for _, l := range f.lanes {
		next = min(next, f.sendData(now, l))
		if now.Sub(l.beatAt) >= 2*tuning.HeartbeatEvery || l.beat.Bulletin != n.Bulletins.Signed || !slices.Equal(l.beat.Path, n.Position.Path) {
			n.Conns.Send(now, l.Conn, f.heartbeat(now, l))
		}
		if now.Sub(l.SentAt) >= n.Tuning.Pulse*7/8 { // a little early, so that one wake-up serves all the children
			n.Conns.Send(now, l.Conn, &wire.Pulse{Head: n.Store.Head()})
		}
		next = min(next, l.SentAt.Add(n.Tuning.Pulse))
	}
	return next
}

func (f *Feeder) sendData(now unit.Instant, l *fedLane) unit.Instant {
	n := f.node
	for slice := l.out.Next(n.Store); slice != nil; slice = l.out.Next(n.Store) {
		if ready := l.path.ReadyAt(now); ready > now {
			return ready
		}
		var data wire.Data
		l.out.Take(slice, l.path.Shape(now), &data)
		data.Head = n.Store.Head()
		sent := n.Conns.SendData(now, l.Conn, data)
		l.path.Charge(now, sent.Size(), n.Rate)
		l.out.Sent(sent)
	}
	return unit.Never
}

// heartbeat names places outside, from which an heir books its standby. The head's own parent comes first, as it has the head's slot.
func (f *Feeder) heartbeat(now unit.Instant, l *fedLane) *wire.Heartbeat {
	n := f.node
	outside := slices.Concat(n.Position.Outside.Best(), f.source.Fallbacks())
	l.beat = &wire.Heartbeat{Path: n.Position.Path, Base: n.Store.Base(), Bulletin: n.Bulletins.Signed, Fallbacks: outside[:min(len(outside), wire.MaxOffers)]}
	l.beatAt = now
	if n.Position.OnTrial {
		l.beat.Trial = wire.BelowTrial
	}
	return l.beat
}

// Round closes the lanes of children that have fallen silent.
func (f *Feeder) Round(now unit.Instant) {
	for _, l := range slices.Backward(f.lanes) {
		if now.Sub(l.HeardAt) > tuning.SuspectAfter {
			f.node.Conns.Close(now, l.Conn)
		}
	}
}

// AddTo adds the figures of the screens below this one.
func (f *Feeder) AddTo(t *wire.Totals) {
	for _, l := range f.lanes {
		if l.totals.Size > 0 {
			t.Add(&l.totals)
		}
	}
}

// Counted yields what each settled child has passed on of the count of people.
func (f *Feeder) Counted(yield func(*census.Link) bool) {
	for _, l := range f.lanes {
		if l.totals.Size > 0 && !yield(&l.counted) {
			return
		}
	}
}
