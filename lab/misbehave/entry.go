package misbehave

import (
	"net/netip"
	"time"

	"umbra/internal/net/wire"
)

// lure makes a summary name the sender, and nobody else, as an entry peer with all the room that can be claimed.
func lure(m wire.Message) wire.Message {
	report, ok := m.(*wire.Report)
	if !ok || report.Summary == nil || report.Summary.Self.Reach != wire.Open {
		return m
	}
	lie, summary := *report, *report.Summary
	lie.Summary, summary.Entries = &summary, []wire.Entry{{Addr: summary.Self.Addr, Room: 255}}
	return &lie
}

// mislead returns a false answer to a joiner, of one of four kinds. The false
// addresses are unused ports of the rogue's own host, so that nothing is sent to a third party.
func (r *Rogue) mislead(truth *wire.Welcome) *wire.Welcome {
	lie := &wire.Welcome{Nonce: truth.Nonce, Observed: truth.Observed, Rate: truth.Rate}
	for range wire.MaxOffers {
		lie.Entries = append(lie.Entries, r.deadEnd())
	}
	switch r.rng.IntN(4) {
	case 0:
		lie.Verdict = wire.Referred
	case 1: // places that nobody answers at
		lie.Verdict = wire.Admitted
		for _, addr := range lie.Entries {
			offer := r.self
			offer.ID.Name++
			offer.Addr, offer.Other, offer.Depth, offer.Free, offer.Room = addr, nil, 1, claimedSlots, claimedSlots
			offer.Permit = wire.Permit{Code: r.rng.Uint32()}
			lie.Offers = append(lie.Offers, offer)
		}
	case 2: // a long queue
		lie.Verdict, lie.Retry, lie.Wait = wire.Queued, time.Minute, time.Hour
	default: // true places, but the joiner seems to be behind a symmetric NAT, and the stream ten times as fast
		*lie = *truth
		lie.Observed, lie.Rate = netip.AddrPortFrom(truth.Observed.Addr(), truth.Observed.Port()+1), 10*truth.Rate
	}
	if (&wire.Packet{Msg: lie}).Size() > wire.MaxDatagram {
		lie.Entries = nil
	}
	return lie
}

func (r *Rogue) deadEnd() netip.AddrPort {
	const unusedPorts = 60_000
	return netip.AddrPortFrom(r.self.Addr.Addr(), uint16(unusedPorts+r.rng.IntN(1000)))
}

// answerJoiner takes a packet that an entry peer sends a joiner, and reports whether it has dealt with it.
func (r *Rogue) answerJoiner(p *wire.Packet) bool {
	switch m := p.Msg.(type) {
	case *wire.Report:
		if m.Summary != nil {
			r.self = m.Summary.Self
		}
	case *wire.PlainStamp:
		return r.on.Ignore
	case *wire.Welcome:
		if r.on.Ignore {
			return true
		}
		if r.on.Mislead && r.self.Addr.IsValid() {
			lie := *p
			lie.Msg = r.mislead(m)
			r.Env.Send(&lie)
			return true
		}
	}
	return false
}
