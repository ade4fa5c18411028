package upstream

import (
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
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

	callDue   bool             // a bulletin has asked for a Call
	callNonce uint64           // of the last one
	mayCarry  int              // how many more beacons the viewer passes on before its next Call
	linked    []netip.AddrPort // the origins' addresses in the link
	learnt    []netip.AddrPort // the origins' addresses that bulletins have named, the latest last
}

// testify reports a stall, and returns when to call it next.
func (u *Upstream) testify(now unit.Instant) unit.Instant {
	w, n, tip := &u.witness, u.node, u.node.Store.Tip()
	after, every := tuning.StalledAfter, tuning.StalledEvery
	since := u.monitor.newSliceAt
	if n.Position.Depth() == 1 {
		w.topAt = now
	}
	u.call(now)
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

// call shows each origin that this viewer can reach it, if a bulletin has asked for that.
func (u *Upstream) call(now unit.Instant) {
	w, n := &u.witness, u.node
	if !w.callDue || w.exempt {
		return
	}
	w.callDue, w.callNonce, w.mayCarry = false, n.Rand.Uint64(), len(n.Conns.Origins)
	for _, origin := range n.Conns.Origins {
		n.Conns.SendPlain(now, origin, &wire.Call{Nonce: w.callNonce})
	}
}

// OnCall sends back the answer to a call.
func (u *Upstream) OnCall(now unit.Instant, from netip.AddrPort, m *wire.Call) {
	if m.Cookie != 0 && m.Nonce == u.witness.callNonce && slices.Contains(u.node.Conns.Origins, from) {
		u.node.Conns.SendPlain(now, from, new(*m))
	}
}

// OnBeacon passes one origin's word to the other, which it does not reach itself.
func (u *Upstream) OnBeacon(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	w, conns := &u.witness, &u.node.Conns
	if w.mayCarry == 0 || !slices.Contains(conns.Origins, from) {
		return
	}
	w.mayCarry--
	for _, origin := range conns.Origins {
		if origin != from {
			conns.SendPlain(now, origin, new(*m))
		}
	}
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
	// A joiner needs a permit, and these places come with none. While it tried them, it would be off the waitlist and ask nobody.
	if u.finder.intent != wire.Join {
		u.finder.takeOffers(append([]wire.Offer{{Contact: wire.Contact{ID: origin}}}, u.parent.fallbacks.Best()...))
	}
}

// followPair takes what a bulletin says of two origins, if anything.
func (u *Upstream) followPair(pair *wire.Pair) {
	if pair == nil {
		return
	}
	u.player.TwoOrigins = true
	u.learnOrigin(pair.Addr)
	u.witness.callDue = u.node.Position.Depth() <= int(pair.CallDepth) && pair.CallDepth > 0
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

// maxLearnt bounds the addresses that bulletins can add to the link's: two origins, each of which may have moved.
const maxLearnt = 4

// learnOrigin keeps an address that a bulletin names, so that a link from before there was a backup works too.
func (u *Upstream) learnOrigin(at netip.AddrPort) {
	w, conns := &u.witness, &u.node.Conns
	if !conns.InScope(at) {
		return
	}
	w.learnt = slices.DeleteFunc(w.learnt, func(a netip.AddrPort) bool { return a == at })
	w.learnt = bounded.Push(w.learnt, at, maxLearnt)
	if !slices.Contains(conns.Origins, at) {
		u.SetOrigins(w.linked)
	}
}

// SetOrigins takes the addresses that the link's names now lead to. Those that bulletins have named stay.
func (u *Upstream) SetOrigins(linked []netip.AddrPort) {
	w, origins := &u.witness, slices.Clip(linked)
	for _, at := range w.learnt {
		if !slices.Contains(origins, at) {
			origins = append(origins, at)
		}
	}
	w.linked, u.node.Conns.Origins = linked, origins
}
