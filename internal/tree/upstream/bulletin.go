package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// news gets the bulletin from the origin when an ancestor passes the stream on without it. The node's children then have it from the node.
type news struct {
	missed   time.Duration // for how long the stream has flowed without a fresh bulletin
	patience time.Duration // zero until the bulletin has been missed for tuning.BulletinPatience
	checkAt  unit.Instant  // zero unless keepInTouch has a reason to ask
}

func (u *Upstream) fetchNews(now unit.Instant) {
	u.keepInTouch(now)
	w, n := &u.news, u.node
	own, newest := &u.player.Clock, n.Bulletins.Signed
	switch {
	case newest != nil && newest.Run == own.Run && own.Now(now).Sub(newest.Time) < tuning.BulletinPatience:
		w.missed, w.patience = 0, 0
	case u.parent.Link == nil || !u.parent.Flowing(now):
	case w.patience == 0 && w.missed >= tuning.BulletinPatience:
		w.patience = w.missed + time.Duration(n.Position.Depth())*tuning.BulletinStagger + u.asker.CrowdDelay()
	case w.patience != 0 && w.missed >= w.patience:
		w.missed, w.patience = 0, 0
		u.asker.AskOrigin(now, wire.ToHearNews)
	default:
		w.missed += n.Rounds.Since(now)
	}
}

// newsPause returns how often a viewer that asks for no place, and gets neither picture, asks for news. It is zero for any other.
// Nobody would tell such a viewer that the show has ended, or that an origin which has taken over sends no small picture.
func (u *Upstream) newsPause(now unit.Instant) time.Duration {
	small := u.small()
	switch {
	case u.node.OnlyReplays:
		return 0
	case u.rest.Forgone && small != nil && !showing(small.player.State()):
		return tuning.OrphanRetry
	case u.node.Small() || u.parent.Link != nil || small != nil && small.parent.Flowing(now):
		return 0
	case !u.state.Rests() && !u.indoors.StayIn && !u.waitlisted(now):
		return 0
	case u.player.State() == playout.Ended:
		return tuning.EndedRetry
	}
	return tuning.EndedRetry / 2
}

// keepInTouch asks the origin for news at that pace.
func (u *Upstream) keepInTouch(now unit.Instant) {
	w, pause := &u.news, u.newsPause(now)
	if pause == 0 {
		w.checkAt = 0
		return
	}
	if now < w.checkAt {
		return
	}
	if w.checkAt != 0 {
		u.clock.Doubt(now) // only the signed time shows which run's bulletins to believe
		u.asker.AskOrigin(now, wire.ToHearNews)
	}
	w.checkAt = now.Add(pause + u.asker.CrowdDelay())
	if small := u.small(); small != nil {
		w.checkAt = w.checkAt.Add(small.asker.CrowdDelay())
	}
}

// onBulletin takes the bulletin in a parent's heartbeat, if there is one, and reports whether the children should hear of it at once.
func (u *Upstream) onBulletin(m *wire.SignedBulletin) (urgent bool) {
	b, before := &u.node.Bulletins, u.node.Bulletins.Signed
	if m != nil && b.Relayed(m, u.node.Store.Tip(), u.verifier) {
		u.followBulletin()
	}
	if b.Signed != before {
		u.node.Allot(b.Signed)
		u.node.SetKeepers(b.Signed.Keepers) // the signed time may be newer, and names none
		u.node.Named = u.node.Uplink.Declared() && u.asker.IsAssigned()
		u.followPair(b.Signed.Pair)
		u.player.Refuse(b.Signed.Refused(), b.Signed.Time)
	}
	return b.Signed != before && (before == nil || b.Signed.Epoch() != before.Epoch() || b.Signed.Tight != before.Tight || b.Signed.Short != before.Short || b.Signed.Enough != before.Enough || b.Signed.Full&^before.Full != 0 || b.Signed.Ended != before.Ended || b.Signed.Late != before.Late || b.Signed.Needy != before.Needy || b.Signed.Refused() != before.Refused())
}

// followBulletin acts on the newest bulletin.
func (u *Upstream) followBulletin() {
	n, newest := u.node, &u.node.Bulletins.Newest
	self := n.Conns.NAT.Self()
	n.Position.Audience = newest.Audience
	n.Position.Short, n.Position.Full, n.Position.Scarce = newest.Short, newest.Full, newest.Scarce
	n.Position.Tight = nat.ServedBy(&self)&newest.Tight != 0
	n.SetKeepers(newest.Keepers)
	u.player.Announce(newest.Run, newest.Time, newest.Ended)
	u.player.DoubtEnd(newest.EndUnsure)
}
