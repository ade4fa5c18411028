package tree

import (
	"slices"
	"time"

	"umbra/internal/chunk"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A leaf gives way to a pleading orphan that is older by seniority.
	seniority = 3 * time.Second
	// A child gives way to a heavier orphan at most once in evictEvery.
	evictEvery = 500 * time.Millisecond
	// One lane's Attaches are answered at attachRate a second, after a first few.
	attachRate  = 10
	attachBurst = 500 * time.Millisecond
)

func (n *Node) onAttach(now unit.Instant, c *conn, m *wire.Attach) {
	if c.outgoing || m.Intent > wire.Guest || int8(m.Try-c.try) <= 0 || !c.attaches.Take(now, 8*attachRate, 1, attachBurst) {
		return
	}
	c.try, c.peer.Reach = m.Try, m.Self.Reach
	if c.peer.Reach == wire.Cone && m.Self.Addr.Port() != c.peer.Addr.Port() {
		c.peer.Reach = wire.Symmetric // it will know once it has the reply
	}
	reply := &wire.Reply{Try: m.Try, Observed: c.peer.Addr, Depth: uint8(n.depth())}
	if !m.Intent.Feeds() {
		reply.Answer = n.grantClient(now, c, m)
	} else if reply.Answer = n.grantFeed(now, c, m); reply.Answer == wire.Granted {
		reply.Beat, reply.Swap = n.beat(now, c.child), c.child.victim != nil
	} else if reply.Answer == wire.Full && m.Intent != wire.Climb {
		reply.Offers = n.redirect(now, c, m)
	}
	n.send(now, c, reply)
}

func (n *Node) grantFeed(now unit.Instant, c *conn, m *wire.Attach) wire.Answer {
	if c.child != nil {
		return wire.Granted
	}
	if slices.Contains(n.place.path, c.peer.ID) {
		return wire.Kin
	}
	if !n.canServe(now, m) {
		return wire.Stale
	}
	for _, ch := range slices.Backward(n.children) {
		if ch.conn.peer.ID == c.peer.ID {
			n.drop(now, ch.conn) // it has restarted, or has a new address
		} else if ch.conn.peer.ID == m.Parent.ID && m.Silent && now.Sub(ch.conn.HeardAt) > n.tuning.Silence {
			ch.suspectAt = now
		}
	}
	victim, ok := n.makeRoom(now, m, c.peer.Reach)
	if !ok {
		return wire.Full
	}
	n.addChild(now, c, m, victim)
	return wire.Granted
}

// canServe reports whether the node has what the asker needs, now and from here on.
func (n *Node) canServe(now unit.Instant, m *wire.Attach) bool {
	store := &n.player.Store
	if n.root != nil || m.Intent == wire.Join {
		return n.fit(now)
	}
	sameEpoch := m.Head.Epoch() == store.Head().Epoch()
	if !n.flowing(now) || m.Head.Epoch() > store.Head().Epoch() || sameEpoch && m.Head < store.Base() {
		return false
	}
	switch {
	case m.Intent == wire.Climb:
		return !n.late(now)
	case m.Intent < wire.Rescue || m.Head == 0:
		return n.player.Lateness(now) < unfitAfter
	}
	needed := store.At(m.Head)
	return !sameEpoch || m.Head < store.Head() && store.Tip().Time.Sub(needed.Time) >= m.Lead
}

// makeRoom decides whether the asker can have a slot, and who must then give way.
func (n *Node) makeRoom(now unit.Instant, m *wire.Attach, reach wire.Reach) (victim *child, ok bool) {
	staying, pinch := n.staying(), n.pinchSlots()
	leaving := n.countChildren(func(ch *child) bool { return ch.leaveBy != 0 && !ch.overdue(now) })
	// Headroom that children are catching up with is not lent.
	backlogged := now < n.backloggedUntil
	borrows := !backlogged && (m.Intent >= wire.Displaced || m.Intent == wire.Join && reach == wire.Symmetric)
	switch {
	case n.quitBy != 0 || len(n.children) >= wire.MaxSeat || staying+leaving > pinch+1:
		return nil, false
	case m.Lead > 0: // it is only late, and is still being fed, so it takes nothing from anyone
		return nil, (n.free(now) > 0 || borrows && m.Rank.Size > 1 && n.farBehind(m.Head)) && len(n.children) < pinch
	case borrows && staying < pinch, n.free(now) > 0 && len(n.children) <= pinch:
		return nil, true
	case staying > pinch || leaving > 1 || leaving > 0 && backlogged:
		return nil, false
	}
	if victim = n.weakest(func(ch *child) bool { return ch.movable(reach) }); victim == nil {
		return nil, false
	}
	asker, holder := &m.Rank, &victim.rank
	switch {
	case n.splices(m, victim):
		ok = leaving == 0 || asker.Slots > 1
	case m.Intent == wire.Climb || m.Intent == wire.Displaced:
		ok = leaving == 0 && n.mayReshuffle(now) && n.outranks(asker, holder)
	case m.Intent >= wire.Rescue && asker.Size > 1:
		// Its size is only its word, so that cannot cost many their place, or cost it often.
		ok = mass(asker) >= 2*mass(holder) && holder.Size < largeSubtree && now.Sub(n.promote.reshuffledAt) > evictEvery
	case m.Intent == wire.Plead:
		// There is no room for everyone, and the newest leaves go without.
		ok = holder.Size == 1 && holder.Slots <= asker.Slots && asker.Age > holder.Age+seniority &&
			!backlogged && now.Sub(n.promote.reshuffledAt) > moveTime
	}
	return victim, ok
}

// farBehind reports whether a peer that needs this slice next is close to losing chunks.
func (n *Node) farBehind(head chunk.Pos) bool {
	needed := n.player.Store.At(head)
	return needed != nil && n.player.Store.Tip().Time.Sub(needed.Time) > farBehindAfter
}

// splices reports whether a peer that has no place adds room by taking a child's place and adopting it.
func (n *Node) splices(m *wire.Attach, holder *child) bool {
	if m.Intent != wire.Join && m.Intent != wire.Plead || m.Self.Room == 0 {
		return false
	}
	return holder.rank.Size == 1 && m.Rank.Slots > holder.rank.Slots || n.place.tight && m.Rank.Slots > holder.rank.Slots+1
}
