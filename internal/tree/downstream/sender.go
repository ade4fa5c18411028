package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// sender shares the uplink among the children.
//
// The oldest slice goes first, and to the largest subtree first. An orphan that is a little behind thus
// gets its backlog at once, at a small cost to its new siblings. A child with a longer backlog, or a
// newcomer, has a handicap: it keeps pace on equal terms, and catches up only on what the others leave.
type sender struct {
	node     *local.Node
	children *Children
}

// start chooses where a new child's stream begins, and its handicap.
func (s *sender) start(now unit.Instant, ch *child, m *wire.Attach) {
	n, store := s.node, s.node.Store
	spare := n.Uplink.Capacity() - n.Rate.Times(tuning.WireCost*float64(s.children.Len()))
	ch.path.StartAt(now, m.Downlink, n.Rate)
	tightJoin := m.Intent == wire.Join && n.Position.Tight
	switch {
	case m.Head != 0:
		ch.out.Start(now, store.Resume(m.Head, m.Tip))
	case store.Head() == 0, tightJoin && (m.Rank.Slots > 0 || m.Rank.Upload == 0) && !s.catchesUpSoon(spare):
		// When room is short a backlog can take seconds to clear, and the joiner's own children would inherit it.
		ch.out.Start(now, store.End())
		ch.out.Defer()
	case m.Intent == wire.Join && !tightJoin && spare >= n.Rate.Times(tuning.QuickStart):
		ch.out.Start(now, store.LiveStart(tuning.YoungChunk))
	default:
		ch.out.Start(now, store.LiveStart(0))
	}
	first := ch.out.Next(store)
	if first == nil {
		return
	}
	// It takes its turn with the siblings, wherever they have got to.
	turn := store.Tip().Time
	for _, sibling := range s.children.list {
		if next := sibling.out.Next(store); next != nil {
			turn = min(turn, s.turn(now, sibling, next))
		}
	}
	ch.handicap = turn.Sub(first.Time) + tuning.Yield
	if m.Head != 0 && !s.children.backlogged(now) {
		priority := min(tuning.PriorityBacklog, time.Duration(float64(tuning.PriorityTime)*float64(n.Uplink.Capacity())/float64(n.Rate)))
		ch.handicap = max(0, store.Tip().Time.Sub(first.Time)-priority)
	}
}

// catchesUpSoon reports whether the spare upload would soon bring a new child from the start of the newest chunk to live.
func (s *sender) catchesUpSoon(spare unit.Rate) bool {
	store, rate := s.node.Store, s.node.Rate
	backlog := store.Tip().Time.Sub(store.From(store.LiveStart(0)).Time)
	return spare >= rate.Times(tuning.QuickStart) && rate.Bytes(backlog) < (spare-rate.Times(tuning.WireCost)).Bytes(tuning.JoinerCatchUp)
}

// send sends what the pacer allows, and a pulse to each child that would otherwise hear nothing.
func (s *sender) send(now unit.Instant) unit.Instant {
	next := s.sendData(now)
	for _, ch := range s.children.list {
		if now.Sub(ch.link.SentAt) >= s.node.Tuning.Pulse {
			pulse := &wire.Pulse{}
			if !ch.out.Deferred() {
				pulse.Head = s.node.Store.Head()
			}
			s.node.Conns.Send(now, ch.link.Conn, pulse)
		}
		next = min(next, ch.link.SentAt.Add(s.node.Tuning.Pulse))
	}
	return next
}

func (s *sender) sendData(now unit.Instant) unit.Instant {
	n := s.node
	for {
		ch, slice, next := s.nextInLine(now)
		if ch == nil {
			n.Uplink.Rest()
			return next
		}
		if ready := n.Uplink.ReadyAt(now); ready > now {
			return ready
		}
		var data wire.Data
		shape := ch.path.Shape(now)
		if shape.LongestTrain != 0 {
			n.Uplink.Rest() // making up for a late timer would be a burst too
		}
		if ch.out.Take(slice, shape, &data) {
			n.Counters.Repairs += int(data.Count)
		}
		data.Head = n.Store.Head()
		sent := n.Conns.SendData(now, ch.link.Conn, data)
		ch.path.Charge(now, sent.Size(), n.Rate)
		ch.out.Sent(sent)
	}
}

// nextInLine returns the child to send to and its slice. If there is none, it returns when there may be one.
func (s *sender) nextInLine(now unit.Instant) (best *child, bestSlice *chunk.Slice, next unit.Instant) {
	bestTurn, next := unit.Never, unit.Never
	for _, ch := range s.children.list {
		slice := ch.out.Next(s.node.Store)
		if slice == nil || ch.dormant(now) {
			if !s.children.backlogged(now) {
				ch.handicap = 0
			}
		} else if ready := ch.path.ReadyAt(now); ready > now {
			next = min(next, ready)
		} else if turn := s.turn(now, ch, slice); turn < bestTurn || turn == bestTurn && slice.Pos < bestSlice.Pos {
			best, bestSlice, bestTurn = ch, slice, turn
		}
	}
	return best, bestSlice, next
}

// turn orders children for the uplink; the earliest goes first.
func (s *sender) turn(now unit.Instant, ch *child, next *chunk.Slice) unit.Instant {
	tip, children := s.node.Store.Tip(), s.children.list
	backlog := max(0, tip.Time.Sub(next.Time))
	ch.handicap = max(min(ch.handicap, backlog+tuning.Yield), backlog-tuning.PriorityBacklog)
	turn := next.Time.Add(ch.handicap)
	switch {
	case ch.suspect(), ch.overdue(now):
		return tip.Time.Add(time.Hour)
	// A child cannot move to its successor while it lacks slices that the successor will never have.
	case ch.leaving() && slices.ContainsFunc(children, func(o *child) bool { return o.victim == ch && o.adopts && o.out.StartsAfter(next.Pos) }):
		return next.Time
	// The uplink may be overbooked until a child that must leave has gone. That child takes the backlog away with it.
	case ch.leaving() && ch.rank.Size*tuning.Outweighs <= children[0].rank.Size && s.children.overbooked():
		return turn.Add(tuning.PriorityBacklog)
	case ch.leaving() && s.children.overbooked():
		return turn.Add(tuning.OverbookedYield)
	case ch.leaving() && ch.rank.Size < tuning.LargeSubtree:
		return turn.Add(tuning.Yield)
	}
	return turn
}

// onReport takes a child's account of what it has received, and reports whether that cut the upload figure.
func (s *sender) onReport(now unit.Instant, ch *child, m *wire.Report) (congested bool) {
	ch.link.Echoed(now, &m.Feedback)
	ch.out.Reported(now, m.Head, ch.link.RTT, s.node.Store)
	for _, lost := range m.Nacks {
		ch.out.Nacked(lost)
	}
	n := s.node
	if !ch.path.Feedback(now, &m.Feedback, n.Rate) {
		return false
	}
	if ch.path.SizeTestDue(now) {
		n.Conns.Send(now, ch.link.Conn, &wire.SizeTest{})
	}
	lowered, congested := n.Uplink.Judge(now, &ch.path, s.paths, n.Position.Queue, n.Rate)
	if lowered && !congested {
		n.Counters.Yields++
		n.Rounds.Now(now)
	}
	return congested
}

// paths lists the paths to the children that are thought to be alive.
func (s *sender) paths(yield func(*lane.Path) bool) {
	for _, ch := range s.children.list {
		if !ch.suspect() && !yield(&ch.path) {
			return
		}
	}
}
