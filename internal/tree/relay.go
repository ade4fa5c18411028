package tree

import (
	"time"

	"umbra/internal/chunk"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A child gets up to rushedBacklog of the stream ahead of its siblings' newer
	// slices, and a new one no more than the uplink sends in rushFor.
	rushedBacklog = time.Second
	rushFor       = 150 * time.Millisecond
	// A newcomer, and a small child that must leave, is served this much after the others.
	yield = 100 * time.Millisecond
	// On an overbooked uplink, a child that must leave yields more to a sibling that outweighs it this many times.
	outweighs = 8
	// A joiner starts at the chunk before the newest if it can have that whole sooner:
	// when the newest is younger than youngChunk and there is quickStart times the stream's rate to spare.
	youngChunk = 650 * time.Millisecond
	quickStart = 2.5
	// wireCost is the stream's rate on the wire, as a multiple of its own.
	wireCost = 1.08
	// The archive may fill the uplink to archiveFill while no slice waits, and to
	// archiveFloor while some do. It always has archiveTrickle.
	archiveFloor   = 0.03
	archiveFill    = 0.88
	archiveTrickle = 40 * unit.Kbps
	unlimited      = 100000 * unit.Mbps
	// restingAfter is how long a node goes without the stream before the archive may have all its upload.
	restingAfter = 5 * time.Second
)

// startFeed chooses where a new child's stream begins.
func (n *Node) startFeed(now unit.Instant, ch *child, m *wire.Attach) {
	store, spare := &n.player.Store, n.uplink.Capacity()-n.liveLoad()
	switch {
	case m.Head != 0:
		ch.out.Start(now, min(m.Head, store.End()))
	case store.Head() == 0, m.Intent == wire.Join && n.place.tight && (m.Rank.Slots > 0 || m.Rank.Upload == 0):
		// When room is short a backlog takes seconds to clear, and the joiner's own children would inherit it.
		ch.out.Start(now, store.End())
		ch.out.Defer()
	case m.Intent == wire.Join && spare >= n.rate.Times(quickStart):
		ch.out.Start(now, store.LiveStart(youngChunk))
	default:
		ch.out.Start(now, store.LiveStart(0))
	}
	first := ch.out.Next(store)
	if first == nil {
		return
	}
	// It takes its turn with the siblings, wherever they have got to.
	turn := store.Tip().Time
	for _, sibling := range n.children {
		if next := sibling.out.Next(store); next != nil {
			turn = min(turn, n.turn(now, sibling, next))
		}
	}
	ch.handicap = turn.Sub(first.Time) + yield
	if m.Head != 0 && now >= n.backloggedUntil {
		rushed := min(rushedBacklog, time.Duration(float64(rushFor)*float64(n.uplink.Capacity())/float64(n.rate)))
		ch.handicap = max(0, store.Tip().Time.Sub(first.Time)-rushed)
	}
}

// stored offers a new slice to the children.
func (n *Node) stored(now unit.Instant, s *chunk.Slice) {
	for _, ch := range n.children {
		ch.out.Stored(now, s)
	}
}

// relay sends what the pacer allows, and returns when there may be more to send.
//
// The oldest slice goes first, and to the largest subtree first. An orphan that
// is a little behind thus gets its backlog at once, at a small cost to its new
// siblings. A child with a longer backlog, or a newcomer, has a handicap: it
// keeps pace on equal terms, and catches up only on what the others leave over.
func (n *Node) relay(now unit.Instant) unit.Instant {
	if len(n.children) == 0 {
		return unit.Never
	}
	next := n.sendData(now)
	for _, ch := range n.children {
		if now.Sub(ch.conn.SentAt) >= n.tuning.Pulse {
			pulse := &wire.Pulse{}
			if !ch.out.Deferred() {
				pulse.Head = n.player.Store.Head()
			}
			n.send(now, ch.conn, pulse)
		}
		next = min(next, ch.conn.SentAt.Add(n.tuning.Pulse))
	}
	return next
}

func (n *Node) sendData(now unit.Instant) unit.Instant {
	store := &n.player.Store
	for {
		var best *child
		var bestSlice *chunk.Slice
		bestTurn, next := unit.Never, unit.Never
		for _, ch := range n.children {
			slice := ch.out.Next(store)
			if slice == nil {
				if now >= n.backloggedUntil {
					ch.handicap = 0
				}
				continue
			}
			if ready := ch.path.ReadyAt(now); ready > now {
				next = min(next, ready)
				continue
			}
			if turn := n.turn(now, ch, slice); turn < bestTurn || turn == bestTurn && slice.Pos < bestSlice.Pos {
				best, bestSlice, bestTurn = ch, slice, turn
			}
		}
		if best == nil {
			return next
		}
		if ready := n.uplink.ReadyAt(now); ready > now {
			return ready
		}
		n.out = wire.Packet{}
		if best.out.Take(bestSlice, &n.out.Data) {
			n.counters.Repairs += int(n.out.Data.Count)
		}
		n.out.Data.Head = store.Head()
		best.path.Charge(now, n.sendOut(now, best.conn), n.rate)
		best.out.Sent(&n.out)
	}
}

// turn orders children for the uplink; the earliest goes first.
func (n *Node) turn(now unit.Instant, ch *child, next *chunk.Slice) unit.Instant {
	tip := n.player.Store.Tip()
	backlog := max(0, tip.Time.Sub(next.Time))
	ch.handicap = max(min(ch.handicap, backlog+yield), backlog-rushedBacklog)
	switch {
	case ch.suspect(), ch.overdue(now):
		return tip.Time.Add(time.Hour)
	// The uplink may be overbooked until a child that must leave has gone.
	case ch.leaveBy != 0 && ch.rank.Size*outweighs <= n.children[0].rank.Size && len(n.children) > n.pinchSlots():
		return next.Time.Add(ch.handicap + rushedBacklog)
	case ch.leaveBy != 0 && ch.rank.Size < largeSubtree:
		return next.Time.Add(ch.handicap + yield)
	}
	return next.Time.Add(ch.handicap)
}

func (n *Node) liveLoad() unit.Rate { return n.rate.Times(wireCost * float64(len(n.children))) }

// SpareRate is what the archive may send now: little while slices are waiting, and the
// whole uplink in the pauses between them, which are what live traffic leaves over.
func (n *Node) SpareRate() unit.Rate {
	capacity := n.uplink.Capacity()
	resting := n.root == nil && len(n.children) == 0 && (n.up.progressAt == 0 || n.wakeAt.Sub(n.up.progressAt) > restingAfter)
	switch {
	case n.measure.prober != nil:
		return archiveTrickle
	case n.uplink.Ample || capacity == 0 || resting && n.cfg.Upload == 0:
		capacity = n.uplink.Capped(unlimited)
	}
	for _, ch := range n.children {
		if !n.uplink.Ample && ch.out.Next(&n.player.Store) != nil && !ch.suspect() {
			return max(capacity.Times(archiveFloor), archiveTrickle)
		}
	}
	return max(capacity.Times(archiveFill), archiveTrickle)
}

// Charge counts bytes that something else sent on the same uplink.
func (n *Node) Charge(now unit.Instant, bytes int) {
	if len(n.children) > 0 && (!n.uplink.Ample || n.uplink.Limit != 0) {
		n.uplink.Charge(now, bytes)
	}
}

// SetMaxUpload changes Config.MaxUpload.
func (n *Node) SetMaxUpload(now unit.Instant, r unit.Rate) {
	raised := n.uplink.Limit != 0 && (r == 0 || r > n.uplink.Limit)
	n.uplink.Limit, n.roundAt = r, now
	if raised {
		n.measure.due, n.measure.doubted = now, true
	}
}
