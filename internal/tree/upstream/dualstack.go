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
// Only a relay or a queued joiner gains from that, so others spare the origin the question.
type dualStack struct {
	u     *Upstream
	due   unit.Instant
	tries int

	// The open question. Its address is zero if there is none.
	nonce uint64
	to    netip.AddrPort
}

func (d *dualStack) round(now unit.Instant) {
	a, n := &d.u.asker, d.u.node
	if now < d.due || !a.answered || a.firstOpen != 0 || !a.queued && n.SafeSlots() == 0 {
		return
	}
	to, ok := n.Conns.OtherOrigin(a.originAddr(), d.tries)
	if !ok || d.tries == maxDualStackTries {
		n.Conns.NAT.ForgetOther()
		d.rest(now)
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
