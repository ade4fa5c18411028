package upstream

import (
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

// onBulletin takes the bulletin in a parent's heartbeat, if there is one, and reports whether the children should hear of it at once.
func (u *Upstream) onBulletin(m *wire.SignedBulletin) (news bool) {
	b, before := &u.node.Bulletins, u.node.Bulletins.Signed
	if m != nil && b.Relayed(m, u.node.Store.Tip(), u.verifier) {
		u.followBulletin()
	}
	if b.Signed != before {
		u.followPair(b.Signed.Pair)
	}
	return b.Signed != before && (before == nil || b.Signed.Epoch() != before.Epoch() || b.Signed.Tight != before.Tight || b.Signed.Short != before.Short || b.Signed.Full&^before.Full != 0 || b.Signed.Ended != before.Ended || b.Signed.Late != before.Late)
}

// followBulletin acts on the newest bulletin.
func (u *Upstream) followBulletin() {
	n, newest := u.node, &u.node.Bulletins.Newest
	self := n.Conns.NAT.Self()
	n.Position.Audience = newest.Audience
	n.Position.Short, n.Position.Full, n.Position.Scarce = newest.Short, newest.Full, newest.Scarce
	n.Position.Tight = nat.ServedBy(&self)&newest.Tight != 0
	n.SetKeepers(newest.Keepers)
	u.player.Announce(newest.Run, newest.Ended)
}
