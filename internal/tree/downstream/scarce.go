package downstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// This file has what a relay does while a class of viewer that can reach it is short of room.
// The relay keeps its slots for that class, and sends other viewers to the relays that only they can reach.

// Settled returns the number of children that the subtree's totals include.
func (cs *Children) Settled() int { return cs.count(func(ch *child) bool { return ch.summary != nil }) }

// keepsSlots reports whether a scarce class can reach this node.
func (st *Subtree) keepsSlots() bool {
	self := st.node.Conns.NAT.Self()
	return nat.Serves(&self, st.node.Position.Scarce)
}

// flexible reports whether a child has a way to relays that the scarce classes cannot reach.
func (cs *Children) flexible(ch *child) bool {
	return ch.summary != nil && !nat.Confined(&ch.link.Peer.Contact, cs.node.Position.Scarce)
}

// mayHaveSlot reports whether the asker may have a free slot. A kept one goes only to a joiner that the origin has counted
// against it, to a climber that leaves another such slot, or to a viewer that must move. A newcomer that does not
// know its NAT yet learns it from the refusal, and asks the origin again.
func (r *requests) mayHaveSlot(m *wire.Attach, asker *wire.Contact) bool {
	switch scarce := r.node.Position.Scarce; {
	case m.Intent > wire.Climb || !r.subtree.keepsSlots():
		return true
	case m.Intent == wire.Climb:
		return nat.Serves(&m.Parent, scarce)
	}
	return m.MayUseScarce
}

// scarceVictim returns the leaf that gives way to an orphan of a scarce class, or nil. It is one that can
// go elsewhere if there is one, and otherwise one that joined after the orphan.
func (r *requests) scarceVictim(now unit.Instant, m *wire.Attach, asker *wire.Contact, leaving int) *child {
	cs := r.children
	if m.Intent < wire.Rescue || !nat.Confined(asker, r.node.Position.Scarce) || leaving >= cs.movesAtOnce() {
		return nil
	}
	if victim := cs.weakest(func(ch *child) bool { return ch.rank.Size == 1 && cs.flexible(ch) }); victim != nil {
		return victim
	}
	return cs.weakest(func(ch *child) bool {
		return m.Intent == wire.Preempt && ch.summary != nil && r.mayReplace(now, m, ch, leaving)
	})
}

// freeScarceSlot asks a child that could be elsewhere to move there. It stays if it finds no place.
func (mv *mover) freeScarceSlot(now unit.Instant) {
	cs, position := mv.children, &mv.node.Position
	if !mv.subtree.keepsSlots() || now < position.CalmUntil || now.Sub(mv.freedAt) < tuning.FreeScarceEvery || cs.count((*child).leaving) > 0 {
		return
	}
	ch := cs.weakest(func(ch *child) bool { return ch.rank.Size == 1 && cs.flexible(ch) })
	if ch != nil {
		mv.freedAt = now
		mv.sendTo(now, ch, false, mv.subtree.suggestSparing(position.Scarce, &ch.rank, &ch.link.Peer.Contact, ch))
	}
}
