package ask

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// address is how the viewer has learnt its own.
type address struct {
	observer  netip.AddrPort // the peer that last told it
	compared  bool           // a second peer has told it too
	checkedAt unit.Instant   // when the node last doubted it
	dualStack dualStack
	// These are for AskOwnAddress.
	addressDue   unit.Instant
	addressTries int
}

// KnowsNAT reports whether two peers have told the node its address.
func (a *Asker) KnowsNAT() bool { return a.compared }

// SeenBy takes the node's address as a peer's reply on a connection gives it.
func (a *Asker) SeenBy(now unit.Instant, peer, observed netip.AddrPort) {
	if a.Node.Conns.NAT.SeenByPeer(now, observed, peer == a.observer) && (a.observer.IsValid() || !a.Standing.Returns(now)) { // otherwise its first answer is on its way
		a.checkAddress(now)
	}
}

// observe takes the node's address as an answer gives it, and reports whether two peers have now seen it, which shows its NAT.
// An entry peer is believed about the host only if it is the first to answer.
func (a *Asker) observe(now unit.Instant, q question, addr netip.AddrPort) (compared bool) {
	own := a.Node.Conns.NAT
	if a.observer.IsValid() && q.to != a.observer && nat.WayIn(new(own.Self()), addr.Addr()) != nil {
		a.compared = true
		if own.SeenByPeer(now, addr, false) && !q.toOrigin {
			a.checkAddress(now)
		}
	}
	if q.toOrigin || !a.observer.IsValid() {
		if a.observer = q.to; own.SeenByOrigin(now, addr, q.to.Addr()) {
			a.dualStack.askAgain()
		}
	}
	return a.compared || a.Line.HasConnected()
}

// checkAddress asks the origin for this node's address, after a peer has reported a new one.
func (a *Asker) checkAddress(now unit.Instant) {
	if a.checkedAt == 0 || now.Sub(a.checkedAt) >= tuning.CheckAddressEvery {
		a.checkedAt = now
		a.dualStack.askAgain()
		a.AskOrigin(now, wire.ToLookAround)
	}
}

// maxDualStackTries is how many unanswered questions show that a node has no address in the other family.
const maxDualStackTries = 3

// dualStack learns a node's address in its other family, by asking the origin over that family.
// Others spare the origin the question if they have IPv4, which most relays have, and are neither relays nor queued.
type dualStack struct {
	due   unit.Instant
	tries int
	// retry is the pause after questions that had no answer. They may only have been lost.
	retry unit.Backoff

	// The open question. Its address is zero if there is none.
	nonce uint64
	to    netip.AddrPort
}

// AskOtherFamily runs in each round.
func (a *Asker) AskOtherFamily(now unit.Instant) {
	d, n := &a.dualStack, a.Node
	self := n.Conns.NAT.Self()
	if gains := a.State.TurnedAway() || n.SafeSlots() > 0 || self.Addr.Addr().Is6() || self.Other != nil; !gains || now < d.due || !a.answered || a.firstOpen != 0 {
		return
	}
	to, ok := n.Conns.OtherOrigin(self.Addr, d.tries)
	if !ok || d.tries == maxDualStackTries {
		n.Conns.NAT.ForgetOther()
		retry := d.retry
		if d.rest(now); ok {
			d.due = now.Add(retry.Next(n.Rand, tuning.LastRetry, tuning.ClockEvery))
			d.retry = retry
		}
		return
	}
	d.tries++
	d.nonce, d.to, d.due = n.Rand.Uint64(), to, now.Add(tuning.OrphanRetry)
	n.Counters.Asks++
	n.Conns.SendPlain(now, to, &wire.Ask{Version: wire.Version, Nonce: d.nonce, Purpose: wire.ToLookAround})
}

// askAgain says that the node's addresses may have changed.
func (d *dualStack) askAgain() { *d = dualStack{} }

func (d *dualStack) rest(now unit.Instant) {
	*d = dualStack{due: now.Add(tuning.ClockEvery)}
}

// OnOtherFamily takes an answer, in case it is to that question.
func (a *Asker) OnOtherFamily(now unit.Instant, m *wire.Welcome) {
	if d := &a.dualStack; d.to.IsValid() && m.Nonce == d.nonce {
		a.Node.Conns.NAT.OtherSeenByOrigin(now, m.Observed, d.to.Addr())
		d.rest(now)
	}
}
