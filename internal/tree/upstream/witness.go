package upstream

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// witness tells the two origins of a broadcast when the stream stops. That is how the
// backup learns that it should take over, and how the viewer learns that it has.
type witness struct {
	exempt bool // the viewer is one of the origins
	nonce  uint64
	sentAt unit.Instant
	// topAt is when the viewer was last next to the origin. If the stream stopped about then, it stays
	// a witness under another parent. Otherwise orphans that adopt each other would leave too few to confirm.
	topAt unit.Instant
}

// testify reports a stall, and returns when to call it next.
func (u *Upstream) testify(now unit.Instant) unit.Instant {
	w, n, tip := &u.witness, u.node, u.node.Store.Tip()
	after, every := tuning.StalledAfter, tuning.StalledEvery
	since := u.monitor.newSliceAt
	if n.Position.Depth() == 1 {
		w.topAt = now
	}
	deep := n.Position.Depth() > 1 && since.Sub(w.topAt) > tuning.StalledAfter
	if deep {
		after, every = tuning.DeepStalledAfter, tuning.DeepStalledEvery
	}
	if !u.player.TwoOrigins || w.exempt || tip == nil || n.Quitting || deep && u.monitor.trouble != silent {
		return unit.Never
	}
	every = min(max(every, w.sentAt.Sub(since)/8), tuning.LastStalledEvery)
	if due := max(since.Add(after), w.sentAt.Add(every), n.Rounds.DrainUntil()); now < due {
		return due
	}
	if w.sentAt < since || w.nonce == 0 {
		w.nonce = n.Rand.Uint64()
	}
	w.sentAt = now
	m := &wire.Stalled{Nonce: w.nonce, Tip: tip.Proof()}
	for _, origin := range n.Conns.Origins {
		n.Conns.SendPlain(now, origin, m)
	}
	return now.Add(every)
}

// ExemptFromWitnessing is for an origin that stands by, which must not confirm its own suspicion.
func (u *Upstream) ExemptFromWitnessing() { u.witness.exempt = true }

// OnRally handles the news that an origin has taken over.
func (u *Upstream) OnRally(now unit.Instant, from netip.AddrPort, m *wire.Rally) {
	if w := &u.witness; m.Nonce == w.nonce && w.sentAt > u.monitor.newSliceAt && slices.Contains(u.node.Conns.Origins, from) {
		u.Rejoin(now, m.Origin, from)
	}
}

// Rejoin looks for a parent under an origin that has taken over: that origin itself, or a peer that has found it first.
func (u *Upstream) Rejoin(now unit.Instant, origin identity.ID, at netip.AddrPort) {
	u.player.TwoOrigins = true
	u.askAt(at)
	u.node.Conns.OriginID = origin
	if u.parent.link == nil {
		u.monitor.parentLost(now)
	} else if u.monitor.trouble != silent && !u.finder.rescuing() {
		u.monitor.alarm(now, starved)
	}
	u.finder.takeOffers(append([]wire.Offer{{Contact: wire.Contact{ID: origin}}}, u.parent.fallbacks.Best()...))
}

// followPair takes what a bulletin says of two origins, if anything.
func (u *Upstream) followPair(pair *wire.Pair) {
	if pair == nil {
		return
	}
	u.player.TwoOrigins = true
	u.learnOrigin(pair.Addr)
	conns, inUse := &u.node.Conns, u.asker.originAddr()
	if pair.Acts && inUse.Addr().Is6() == pair.Addr.Addr().Is6() {
		u.askAt(pair.Addr)
	}
	if path := u.node.Position.Path; len(path) > 1 && path[0] != conns.OriginID.Tag() {
		conns.OriginID = identity.ID{} // the next signed time names the new one
	}
}

// askAt directs the viewer's questions for the origin to one of its addresses.
func (u *Upstream) askAt(addr netip.AddrPort) {
	if i := slices.Index(u.node.Conns.Origins, addr); i >= 0 {
		u.asker.target, u.asker.firstOpen = i, 0
	}
}

// maxOrigins bounds the addresses that bulletins can add to the link's.
const maxOrigins = 12

// learnOrigin adds an address that the link lacks, so that a link from before there was a backup works too.
func (u *Upstream) learnOrigin(at netip.AddrPort) {
	if conns := &u.node.Conns; conns.MayContact(at) && !slices.Contains(conns.Origins, at) && len(conns.Origins) < maxOrigins {
		conns.Origins = append(slices.Clip(conns.Origins), at)
	}
}
