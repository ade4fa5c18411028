package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// requests answers peers that ask this node to be their parent, their standby or their assistant.
type requests struct {
	node     *local.Node
	source   Source
	children *Children
	subtree  *Subtree
	sender   *sender
	mover    *mover

	orphanDueBy unit.Instant // an orphan that was refused asks again by then, if it has found no other place
}

func (r *requests) onAttach(now unit.Instant, l *link, m *wire.Attach) {
	if m.Intent > wire.Guest || int8(m.Try-l.try) <= 0 || !l.requests.Take(now, 8*tuning.AttachRate, 1, tuning.AttachBurst) {
		return
	}
	l.try = m.Try
	nat.Describe(&l.Peer.Contact, m.Self.Contact)
	reply := &wire.Reply{Try: m.Try, Observed: l.Peer.Addr, Depth: uint8(r.node.Position.Depth())}
	if !m.Intent.Feeds() {
		reply.Answer = r.grantClient(l, m)
	} else if reply.Answer = r.grantStream(now, l, m); reply.Answer == wire.Granted {
		reply.Heartbeat, reply.Swap = r.subtree.heartbeat(now, l.child), l.child.victim != nil
	} else if reply.Answer == wire.Full && m.Intent != wire.Climb && (m.Intent != wire.Join || r.mayHaveSlot(m, &l.Peer.Contact)) {
		reply.Offers = r.subtree.redirect(now, &l.Peer.Contact, &m.Rank)
	}
	if refused := reply.Answer == wire.Full || reply.Answer == wire.Stale; refused && orphaned(m) {
		r.orphanDueBy = now.Add(tuning.AwaitOrphanFor)
	}
	r.node.Conns.Send(now, l.Conn, reply)
}

// newcomer reports whether the asker has yet to start playing, or started within the last second.
func newcomer(m *wire.Attach) bool { return m.Intent == wire.Join || m.Rank.Age == 0 }

// orphaned reports whether the asker has been playing, and is no longer fed.
func orphaned(m *wire.Attach) bool {
	return (m.Intent == wire.Rescue || m.Intent == wire.Preempt) && m.Lead == 0 && !newcomer(m)
}

func (r *requests) grantStream(now unit.Instant, l *link, m *wire.Attach) wire.Answer {
	switch {
	case l.child != nil:
		return wire.Granted
	case slices.Contains(r.node.Position.Path, l.Peer.ID.Tag()):
		return wire.Descendant
	case !r.source.CanServe(now, m):
		return wire.Stale
	}
	for _, ch := range slices.Backward(r.children.list) {
		if ch.id() == l.Peer.ID {
			r.node.Conns.Drop(now, ch.link.Conn) // it has restarted, or has a new address
		} else if ch.id() == m.Parent.ID && m.Silent && now.Sub(ch.link.HeardAt) > r.node.Tuning.Silence {
			ch.suspectAt = now
		}
	}
	victim, ok := r.makeRoom(now, m, &l.Peer.Contact)
	if !ok {
		return wire.Full
	}
	ch := &child{link: l, rank: m.Rank, since: now, intent: m.Intent, oldParent: wire.Offer{Contact: m.Parent}, victim: victim}
	ch.adopts = victim != nil && r.addsRoom(m, victim)
	r.sender.start(now, ch, m)
	r.children.add(now, ch)
	if victim != nil && m.Intent >= wire.Rescue && !ch.adopts {
		ch.victim = nil
		r.mover.dismiss(now, victim, true, nil)
	}
	return wire.Granted
}

// makeRoom decides whether the asker can have a slot, and who must then give way.
func (r *requests) makeRoom(now unit.Instant, m *wire.Attach, asker *wire.Contact) (victim *child, ok bool) {
	cs := r.children
	staying, most := cs.Staying(), r.node.EmergencySlots()
	leaving := cs.count(func(ch *child) bool { return ch.leaving() && !ch.overdue(now) })
	// Headroom that children are catching up with is not lent.
	backlogged := cs.backlogged(now)
	borrows := !backlogged && (m.Intent >= wire.Displaced || m.Intent == wire.Join && nat.NeedsOpen(asker) && !r.node.Position.Tight)
	free := cs.free(now) > 0 && r.mayHaveSlot(m, asker)
	switch {
	case r.node.Quitting || cs.Len() >= wire.MaxSeat || staying+leaving > most+cs.movesAtOnce():
		return nil, false
	case newcomer(m) && m.Rank.Slots == 0 && r.node.Position.Tight && now < r.orphanDueBy:
		return nil, false
	case m.Lead > 0: // the asker is only late, and is still being fed, so it takes nothing from anyone
		return nil, (free || borrows && m.Rank.Size > 1 && r.farBehind(m.Head)) && cs.Len() < most
	case borrows && staying < most, free && cs.Len() <= most:
		return nil, true
	case staying > most || leaving > cs.movesAtOnce() || leaving > 0 && backlogged:
		return nil, false
	}
	if victim = cs.weakestMovable(asker); victim != nil && r.mayReplace(now, m, victim, leaving) {
		return victim, true
	}
	victim = r.scarceVictim(now, m, asker, leaving)
	return victim, victim != nil
}

// mayReplace reports whether the asker may have a child's place, while the given number of others are leaving.
func (r *requests) mayReplace(now unit.Instant, m *wire.Attach, victim *child, leaving int) bool {
	asker, holder, sinceLast := &m.Rank, &victim.rank, now.Sub(r.children.displacedAt)
	switch {
	case r.addsRoom(m, victim):
		return leaving < r.children.movesAtOnce() || asker.Slots > 1
	case m.Intent == wire.Climb || m.Intent == wire.Displaced:
		return leaving < r.children.movesAtOnce() && r.children.mayDisplace(now) && promotion.Outranks(asker, holder, r.node.Tuning.Probation)
	case m.Intent >= wire.Rescue && asker.Size > 1:
		// An orphan's size is only its word, so it cannot cost many viewers their place, or do so often.
		return promotion.Weight(asker) >= 2*promotion.Weight(holder) && holder.Size < tuning.LargeSubtree && sinceLast > tuning.EvictEvery
	case m.Intent == wire.Preempt:
		// There is not room for everyone, and the newest leaves go without.
		return holder.Size == 1 && holder.Slots <= asker.Slots && asker.Age > holder.Age+tuning.Seniority &&
			!r.children.backlogged(now) && sinceLast > tuning.MoveTime
	}
	return false
}

// farBehind reports whether a peer that needs this slice next is close to losing chunks.
func (r *requests) farBehind(head chunk.Pos) bool {
	needed := r.node.Store.At(head)
	return needed != nil && r.node.Store.Tip().Time.Sub(needed.Time) > tuning.FarBehind
}

// addsRoom reports whether a peer that has no place adds slots to the tree by taking a child's place and adopting it.
func (r *requests) addsRoom(m *wire.Attach, holder *child) bool {
	if m.Intent != wire.Join && m.Intent != wire.Preempt || m.Self.Room == 0 {
		return false
	}
	return holder.rank.Size == 1 && m.Rank.Slots > holder.rank.Slots || r.node.Position.Tight && m.Rank.Slots > holder.rank.Slots+1
}

// grantClient answers a request to be a standby, or to be the assistant of a guest.
//
// Standbys are overbooked, because different parents seldom fail together. But siblings lose
// their parent at the same moment, so the children of one parent may book only the room that there is.
func (r *requests) grantClient(l *link, m *wire.Attach) wire.Answer {
	n := r.node
	if l.child != nil {
		r.children.remove(l.child)
	}
	renewal := l.client == m.Intent
	l.client, l.clientOf = 0, m.Parent.ID
	if n.Quitting || !renewal && r.countClients(func(o *link) bool { return o.client == m.Intent }) >= n.Limits.MaxClients {
		return wire.Full
	}
	if m.Intent == wire.Standby {
		above := n.Position.Path[min(1, len(n.Position.Path)):] // the origin is above everyone, and does not count
		if m.Parent.ID == n.ID || slices.Contains(above, m.Parent.ID.Tag()) || slices.Contains(above, l.Peer.ID.Tag()) {
			return wire.Descendant
		}
		// If the asker's parent is a child here, its failure frees its own slot.
		room := r.children.room() + min(1, r.children.count(func(ch *child) bool { return ch.id() == m.Parent.ID }))
		if r.countClients(func(o *link) bool { return o.client == wire.Standby && o.clientOf == m.Parent.ID }) >= room {
			return wire.Full
		}
	}
	l.client = m.Intent
	return wire.Granted
}

func (r *requests) countClients(match func(*link) bool) (count int) {
	for c := range r.node.Conns.All() {
		if l, ok := c.Role.(*link); ok && match(l) {
			count++
		}
	}
	return count
}
