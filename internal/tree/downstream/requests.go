package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// requests answers peers that ask this node to be their parent, their standby or their rendezvous peer.
type requests struct {
	node      *local.Node
	source    Source
	children  *Children
	subtree   *Subtree
	scheduler *scheduler
	mover     *mover
	// granted has each standby and rendezvous client, and perhaps some that no longer are.
	granted []*link
}

func (r *requests) onAttach(now unit.Instant, l *link, m *wire.Attach) {
	if m.Intent > wire.Rendezvous || int8(m.Try-l.try) <= 0 || !l.requests.Take(now, 8*tuning.AttachRate, 1, tuning.AttachBurst) {
		return
	}
	l.try = m.Try
	r.node.Conns.Described(l.Conn, m.Self.Contact)
	reply := &wire.Reply{Try: m.Try, Observed: l.Peer.Addr, Depth: uint8(r.node.Position.Depth())}
	if !m.Intent.Feeds() {
		if reply.Answer = r.grantClient(l, m); l.client == wire.Rendezvous {
			r.subtree.noteGuest(now, &l.Peer.Contact, m.Self)
		}
	} else if reply.Answer = r.grantStream(now, l, m); reply.Answer == wire.Granted {
		reply.Heartbeat, reply.Swap = r.subtree.heartbeat(now, l.child), l.child.lease.Predecessor() != nil
	} else if reply.Answer == wire.Full && m.Intent != wire.Climb {
		reply.Offers = r.subtree.redirect(now, &l.Peer.Contact, m)
	}
	if (m.Intent == wire.Need || m.Intent >= wire.Displaced && m.Intent.Feeds() && reply.Answer == wire.Stale && r.node.Position.Short != 0) && reply.Answer != wire.Granted && m.Lead == 0 {
		r.children.refusedNeed(now)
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
	returns := r.children.away.back(l.Peer.ID)
	if ch := r.children.named(l.Peer.ID); ch != nil {
		returns = m.Newcomer && ch.settled() && !ch.lease.MustGo() && ch.lease.Successor() == nil
		// It has restarted, or has a new address. If the old one still runs, it goes on sending its subtree's counts, so the connection stays.
		r.children.remove(ch)
		ch.link.replaced = true
	}
	if ch := r.children.named(m.Parent.ID); ch != nil && m.Silent && now.Sub(ch.link.HeardAt) > r.node.Tuning.Silence && !ch.onTrial() { // or it was the parent before it restarted
		ch.lease.SetSilent(true)
	}
	if r.children.many() { // the children's times are those of the last round
		r.children.measureBudget()
	} else {
		r.children.measure()
	}
	b := bid{Children: r.children, Attach: m, now: now, asker: &l.Peer.Contact, returns: returns && m.Intent >= wire.Rescue}
	if r.mover.counterpart != nil {
		b.counterpart = r.mover.counterpart.children
	}
	terms, holder := b.judge()
	if terms == ledger.Refused {
		return wire.Full
	}
	ch := &child{link: l, rank: m.Rank, intent: m.Intent, oldParent: wire.Offer{Contact: m.Parent}}
	r.children.measureMove(ch)
	var held *ledger.Lease
	if holder != nil {
		held = &holder.lease
	}
	r.node.Account.Grant(now, &ch.lease, b.rank(), terms, held)
	r.scheduler.start(now, ch, m)
	r.children.add(now, ch)
	r.scheduler.added(now, ch)
	if holder != nil || terms == ledger.OnCredit && m.Rank.Size > 1 {
		r.children.displacedAt = now
	}
	if terms == ledger.Reclaiming {
		r.children.awaited.returned = append(r.children.awaited.returned, ch.id())
	}
	if holder != nil {
		r.mover.of(holder).tell(now, holder)
	}
	return wire.Granted
}

// grantClient answers a request to be a standby, or to be the rendezvous peer of a rendezvous client.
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
	most := n.MostClients(m.Intent)
	if renewal { // the limit comes and goes with the joiners
		most = max(most+most/2, n.Limits.MaxClients)
	}
	if n.Quitting || r.clients(m.Intent) >= most || m.Intent == wire.Standby && !n.MayFeed(l.Peer.Addr) {
		return wire.Full
	}
	if m.Intent == wire.Standby {
		above := n.Position.Path[min(1, len(n.Position.Path)):] // the origin is above everyone, and does not count
		if m.Parent.ID == n.ID || slices.Contains(above, m.Parent.ID.Tag()) || slices.Contains(above, l.Peer.ID.Tag()) {
			return wire.Descendant
		}
		// If the asker's parent is a child here, its failure frees its own slot.
		room := r.children.roomFor(&l.Peer.Contact)
		if r.children.named(m.Parent.ID) != nil {
			room++
		}
		if r.countClients(func(o *link) bool { return o.client == wire.Standby && o.clientOf == m.Parent.ID }) >= room {
			return wire.Full
		}
	}
	r.forgetClients()
	l.client, r.granted = m.Intent, append(r.granted, l)
	return wire.Granted
}

// booked reports whether the node has all the standbys or rendezvous clients that it takes. Once it has been, that lasts until half have gone.
func (r *requests) booked(kind wire.Intent, was bool) bool {
	clients, most := r.clients(kind), r.node.MostClients(kind)
	return clients >= most || was && clients > most/2
}

// clients returns the number of the node's standbys, or of its rendezvous clients.
func (r *requests) clients(kind wire.Intent) int {
	return r.countClients(func(l *link) bool { return l.client == kind })
}

func (r *requests) countClients(match func(*link) bool) (count int) {
	r.forgetClients()
	for _, l := range r.granted {
		if match(l) {
			count++
		}
	}
	return count
}

func (r *requests) forgetClients() {
	r.granted = slices.DeleteFunc(r.granted, func(l *link) bool { return l.client == 0 || r.node.Conns.Named(l.Name()) != l.Conn })
}
