package upstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/ask"
)

// OnAnswer handles a plain message from an entry peer or an origin, and reports whether m is one.
func (u *Upstream) OnAnswer(now unit.Instant, from netip.AddrPort, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Welcome:
		if answer, ok := u.asker.Match(now, m); ok {
			u.onWelcome(now, answer)
		}
		u.asker.OnOtherFamily(now, m)
	case *wire.PlainStamp:
		u.onStamp(now, &m.Stamp)
	case *wire.Outdated:
		u.asker.OnOutdated(now, m)
	case *wire.Notes:
		if u.Notes != nil {
			u.Notes.Receive(now, m)
		}
	case *wire.Roster:
		u.asker.OnRoster(now, m)
	case *wire.LineVerdict:
		u.sharing.OnVerdict(now, m)
	case *wire.Rally:
		if u.witness.Believes(from, m) {
			u.Rejoin(now, m.Origin, from)
		}
	case *wire.Call:
		u.witness.OnCall(now, from, m)
	case *wire.Beacon:
		u.witness.OnBeacon(now, from, m)
	default:
		return false
	}
	return true
}

// Fill implements ask.Viewer.
func (u viewer) Fill(now unit.Instant, m *wire.Ask, toOrigin bool) {
	if m.WantsTime = u.clock.Asking(now, m.Nonce); toOrigin {
		m.Newest = u.Witness()
		u.counter.AddTo(now, m)
	}
}

func (u *Upstream) onWelcome(now unit.Instant, m ask.Answer) {
	n := u.node
	if m.Restocks {
		u.Restocked(now, m.Offers)
		return
	}
	if n.Rate == 0 || m.Rate != 0 && m.FromOrigin && u.standing.Detached() { // it has no slices to learn of a change from
		n.Rate = m.Rate
	}
	if m.FromOrigin {
		u.counter.OnOriginAnswer(now, m.Welcome)
	} else {
		u.counter.OnEntryAnswer(m.From, m.Welcome)
	}
	if u.Notes != nil {
		u.Notes.Learn(m.From, m.FromOrigin, m.Welcome)
	}
	if m.End != nil {
		u.witness.HearEnd(m.End, u.verifier)
	}
	// An answer with offers has no room for a bulletin. The signed time brings one, and shows whether the broadcast has been reopened.
	if m.FromOrigin && m.End == nil && m.Bulletin == nil && n.Bulletins.Newest.Ended {
		u.clock.Doubt(now)
	}
	if m.Bulletin != nil {
		u.clock.HeardOf(now, m.Bulletin.Run)
		u.onBulletin(m.Bulletin)
		u.witness.Shown(m.Shown)
	}
	switch u.asker.Follow(now, m) {
	case ask.TryOffers:
		u.finder.TakeOffers(m.Offers)
	case ask.TryOffersToVacate:
		u.finder.Vacate(now, m.Offers)
	case ask.WaitInQueue:
		u.rendezvous.Keep(now, u.Meter)
	}
}

func (u *Upstream) onStamp(now unit.Instant, m *wire.Stamp) {
	first := u.player.Clock.Now(now) == 0
	if !u.clock.OnStamp(now, m) {
		return
	}
	if first {
		u.counter.OnTime(now)
	}
	if u.node.Bulletins.Answered(&m.Time.Bulletin) {
		u.followBulletin()
	}
}
