package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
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
}

func (r *requests) onAttach(now unit.Instant, l *link, m *wire.Attach) {
	if m.Intent > wire.Guest || int8(m.Try-l.try) <= 0 || !l.requests.Take(now, 8*tuning.AttachRate, 1, tuning.AttachBurst) {
		return
	}
	l.try = m.Try
	r.node.Conns.Described(l.Conn, m.Self.Contact)
	reply := &wire.Reply{Try: m.Try, Observed: l.Peer.Addr, Depth: uint8(r.node.Position.Depth())}
	if !m.Intent.Feeds() {
		reply.Answer = r.grantClient(l, m)
	} else if reply.Answer = r.grantStream(now, l, m); reply.Answer == wire.Granted {
		reply.Heartbeat, reply.Swap = r.subtree.heartbeat(now, l.child), l.child.victim != nil
	} else if reply.Answer == wire.Full && m.Intent != wire.Climb {
		reply.Offers = r.subtree.redirect(now, &l.Peer.Contact, m)
	}
	if (m.Intent == wire.Need || m.Intent >= wire.Displaced && m.Intent.Feeds() && reply.Answer == wire.Stale && r.node.Position.Short != 0) && reply.Answer != wire.Granted && m.Lead == 0 {
		r.children.neededUntil = now.Add(tuning.NeedLasts)
	}
	r.node.Conns.Send(now, l.Conn, reply)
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
			// It has restarted, or has a new address. If the old one still runs, it goes on sending its subtree's counts, so the connection stays.
			r.children.remove(ch)
			ch.link.replaced = true
		} else if ch.id() == m.Parent.ID && m.Silent && now.Sub(ch.link.HeardAt) > r.node.Tuning.Silence && !ch.trial { // or it was the parent before it restarted
			ch.suspectAt = now
		}
	}
	r.children.releaseVictims()
	victim, ok := r.makeRoom(now, m, &l.Peer.Contact)
	if !ok {
		return wire.Full
	}
	ch := &child{link: l, rank: m.Rank, since: now, intent: m.Intent, oldParent: wire.Offer{Contact: m.Parent}, victim: victim}
	ch.borrowed = victim == nil && r.children.room() <= 0
	ch.adopts = victim != nil && (r.addsRoom(now, m, victim) || r.favours(m, &l.Peer.Contact))
	ch.trial = ch.adopts && m.Intent == wire.Join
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
	staying, most := cs.Staying(), r.node.SafeSlots()
	leaving := cs.count(func(ch *child) bool { return ch.leaving() && !ch.overdue(now) && !ch.suspect() })
	switch {
	case r.node.Quitting || cs.Len() >= wire.MaxSeat:
		return nil, false
	case r.favours(m, asker) && cs.room() > 0:
		return nil, true
	case r.favours(m, asker):
		return cs.firstToGo(func(ch *child) bool { return ch.victim == nil }), true
	case cs.room() <= 0 && cs.standIn(now, m) != nil:
		victim = cs.standIn(now, m)
		cs.awaited.returned++
		return victim, true
	case r.mayBorrow(now, m, asker) && cs.mayLend(m):
		return nil, true
	case staying > most && r.adoptee(now, m, asker) != nil:
		return r.adoptee(now, m, asker), true
	case staying+leaving > most+cs.movesAtOnce():
		return nil, false
	case r.hasSlot(now, m):
		return nil, true
	case m.Lead > 0: // the asker is still being fed, so it takes nothing from anyone
		return nil, false
	case !cs.fit() || leaving > cs.movesAtOnce() || leaving > 0 && cs.backlogged(now) && m.Intent != wire.Join:
		return nil, false
	}
	if victim = cs.weakestMovable(asker); victim != nil && r.mayReplace(now, m, victim, leaving) {
		return victim, true
	}
	if m.Intent < wire.Rescue || now.Sub(cs.displacedAt) < tuning.EvictEvery {
		return nil, false
	}
	victim = cs.firstToGo(func(ch *child) bool { return ch.summary != nil && ch.victim == nil && r.givesWay(ch, m, asker) })
	return victim, victim != nil && r.fitsInPlaceOf(victim)
}

// fitsInPlaceOf reports whether the upload feeds the children if a relay takes one's place. A leaf that goes takes its credit along.
func (r *requests) fitsInPlaceOf(victim *child) bool {
	c := r.children.credit()
	if victim.leaf() {
		c.leaves--
	}
	return r.children.Staying() <= r.node.MostFed() || c.lasts(0)
}

// favours reports whether the asker is the stronger origin, and has no feed. It always gets a slot, and adopts the child that had it.
func (r *requests) favours(m *wire.Attach, asker *wire.Contact) bool {
	return m.Intent >= wire.Rescue && asker.ID == r.node.Favoured && !asker.ID.IsZero()
}

// hasSlot reports whether there is a free slot that the asker may have. A viewer that must move may have any that the
// upload feeds, whatever permits are out for it. But headroom that children are catching up with goes only to one in need.
func (r *requests) hasSlot(now unit.Instant, m *wire.Attach) bool {
	cs := r.children
	free := cs.free(now) > 0 && cs.Len() <= r.node.SafeSlots()
	switch {
	case m.Intent == wire.Join:
		needed := now < cs.neededUntil && r.node.Position.Short|r.node.Bulletins.Passed().Short != 0
		return free && (m.Rank.Slots > 0 || !needed && !cs.keptForLate(now)) && r.node.Permits.Redeem(now, m.Permit)
	case m.Intent == wire.Climb:
		return free && r.deprived(m) == 0
	case m.Intent == wire.Need && (m.Lead == 0 || !cs.backlogged(now)) || m.Lead == 0 && !cs.backlogged(now):
		return cs.room() > 1 || cs.room() == 1 && (now >= cs.heldUntil || m.Intent == wire.Displaced)
	case m.Intent >= wire.Rescue:
		return cs.unused(now) > 0 && cs.Len() <= r.node.SafeSlots()
	}
	return free
}

// mayBorrow reports whether the asker may be fed on credit: the tree is full for it, it has no other feed,
// and it is in need or has others below it. One that could adopt a child does better to add its room.
func (r *requests) mayBorrow(now unit.Instant, m *wire.Attach, asker *wire.Contact) bool {
	if !r.node.Position.Full.Has(nat.ClassOf(asker)) || r.node.Bulletins.Passed().Full == 0 {
		return false
	}
	if m.Rank.Size > 1 { // that is only its word, and a leaf will have to go for it
		return m.Intent >= wire.Rescue && m.Lead == 0 && now.Sub(r.children.displacedAt) >= tuning.EvictEvery
	}
	return m.Intent == wire.Need && m.Lead == 0 && (m.Rank.Slots == 0 || m.Self.Room == 0 || r.children.room() > 0)
}

// adoptee returns the leaf that gives its place to a peer which brings room, on a relay that is living on credit. That is the
// leaf which is least late, because the newcomer will have only new slices. Without this, a tree full of loans could not grow.
func (r *requests) adoptee(now unit.Instant, m *wire.Attach, asker *wire.Contact) (leaf *child) {
	cs := r.children
	if cs.count(func(ch *child) bool { return ch.victim != nil }) > cs.movesAtOnce() {
		return nil
	}
	for _, ch := range cs.list {
		if ch.staying() && ch.leaf() && ch.movable(asker) && r.addsRoom(now, m, ch) && (leaf == nil || ch.out.Head() > leaf.out.Head()) {
			leaf = ch
		}
	}
	return leaf
}

// deprived returns the short and scarce classes that can reach this node, and not the slot that a climber would leave.
func (r *requests) deprived(m *wire.Attach) wire.ReachClasses {
	self := r.node.Conns.NAT.Self()
	return (r.node.Position.Short | r.node.Position.Scarce) & nat.ServedBy(&self) &^ nat.ServedBy(&m.Parent)
}

// mayReplace reports whether the asker is better for the tree than a child, which will have a place before it goes.
func (r *requests) mayReplace(now unit.Instant, m *wire.Attach, victim *child, leaving int) bool {
	if r.addsRoom(now, m, victim) {
		return leaving < r.children.movesAtOnce() || m.Rank.Slots > 1
	}
	return (m.Intent == wire.Climb || m.Intent == wire.Displaced) && leaving < r.children.movesAtOnce() &&
		!r.deprived(m).Has(nat.ClassOf(&victim.link.Peer.Contact)) &&
		r.children.mayDisplace(now) && !r.children.catchingUp(now) && promotion.Outranks(&m.Rank, &victim.rank, r.node.Tuning.Probation)
}

// givesWay reports whether a child must find another place at once, for an orphan that has found none and has others below it.
// That is only the orphan's word, so no large subtree gives way.
func (r *requests) givesWay(ch *child, m *wire.Attach, asker *wire.Contact) bool {
	if nat.NeedsOpen(&ch.link.Peer.Contact) && !nat.NeedsOpen(asker) && !r.node.Position.Short.Has(nat.ClassOf(asker)) {
		return false // the orphan has room elsewhere, and the child may have none
	}
	orphan, holder := &m.Rank, &ch.rank
	return orphan.Size > 1 && promotion.Weight(orphan) >= 2*promotion.Weight(holder) && holder.Size < tuning.LargeSubtree
}

// addsRoom reports whether a peer that has no place adds slots to the tree by taking a child's place and adopting it.
func (r *requests) addsRoom(now unit.Instant, m *wire.Attach, holder *child) bool {
	if m.Intent != wire.Join && m.Intent != wire.Need || m.Self.Room == 0 {
		return false
	}
	if m.Intent == wire.Join && (!r.children.mayTry(now, &m.Self.Contact) || !promotion.MaySink(&holder.rank, r.node.Position.Depth())) {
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
	if n.Quitting || !renewal && r.clients(m.Intent) >= n.Limits.MaxClients {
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

// clients returns the number of the node's standbys, or of its guests.
func (r *requests) clients(kind wire.Intent) int {
	return r.countClients(func(l *link) bool { return l.client == kind })
}

func (r *requests) countClients(match func(*link) bool) (count int) {
	for c := range r.node.Conns.All() {
		if l, ok := c.Role.(*link); ok && match(l) {
			count++
		}
	}
	return count
}
