package upstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/upstream/parent"
)

// ExemptFromWitnessing is for an origin that stands by, which must not confirm its own suspicion.
func (u *Upstream) ExemptFromWitnessing() { u.witness.Exempt = true }

// Witness returns the proof that the viewer shows to an origin, which may have lost its disk, or nil.
func (u *Upstream) Witness() *chunk.Proof { return u.witness.Proof(u.finder.Counterpart) }

// Adopting tells an origin that is becoming the parent of an end. It may have restarted on an old disk, and been dialled before it was asked anything.
func (u viewer) Adopting(now unit.Instant, l *parent.Link) {
	if u.state.Joins() || l.Peer.ID != u.node.Conns.OriginID {
		return
	}
	if proof := u.Witness(); proof != nil && proof.SaysEnded() {
		u.asker.AskAt(l.Peer.Addr)
		u.asker.AskOrigin(now, wire.ToLookAround)
	}
}

// Rejoin has the viewer look for a parent under an origin that has taken over.
func (u *Upstream) Rejoin(now unit.Instant, origin identity.ID, at netip.AddrPort) {
	u.player.TwoOrigins, u.node.Conns.OriginID = true, origin
	u.asker.AskAt(at)
	u.finder.Rejoin(now, origin)
}

// followPair takes what a bulletin says of two origins, if anything.
func (u *Upstream) followPair(pair *wire.Pair) {
	if pair == nil {
		return
	}
	u.player.TwoOrigins = true
	u.asker.LearnOrigin(pair.Addr)
	u.witness.FollowPair(pair)
	conns, inUse := &u.node.Conns, u.asker.OriginAddr()
	if pair.Acts && inUse.Addr().Is6() == pair.Addr.Addr().Is6() {
		u.asker.AskAt(pair.Addr)
	}
	if path := u.node.Position.Path; len(path) > 1 && path[0] != conns.OriginID.Tag() {
		conns.OriginID = identity.ID{} // the next signed time names the new one
	}
}
