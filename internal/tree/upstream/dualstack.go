package upstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxDualStackTries is how many unanswered questions show that a node has no address in the other family.
const maxDualStackTries = 3

// dualStack learns a node's address in its other family, by asking the origin over that family.
// Others spare the origin the question if they have IPv4, which most relays have, and are neither relays nor queued.
type dualStack struct {
	u     *Upstream
	due   unit.Instant
	tries int
	// retry is the pause after questions that had no answer. They may only have been lost.
	retry unit.Backoff

	// The open question. Its address is zero if there is none.
	nonce uint64
	to    netip.AddrPort
}

func (d *dualStack) round(now unit.Instant) {
	a, n := &d.u.asker, d.u.node
	self := n.Conns.NAT.Self()
	if gains := a.queued || n.SafeSlots() > 0 || self.Addr.Addr().Is6() || self.Other != nil; !gains || now < d.due || !a.answered || a.firstOpen != 0 {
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
func (d *dualStack) askAgain() { *d = dualStack{u: d.u} }

func (d *dualStack) rest(now unit.Instant) {
	*d = dualStack{u: d.u, due: now.Add(tuning.ClockEvery)}
}

func (d *dualStack) onWelcome(now unit.Instant, m *wire.Welcome) {
	if d.to.IsValid() && m.Nonce == d.nonce {
		d.u.node.Conns.NAT.OtherSeenByOrigin(now, m.Observed, d.to.Addr())
		d.rest(now)
	}
}
