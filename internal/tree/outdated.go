package tree

import (
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxTurnedAway bounds the programs of one kind that the origin remembers.
const maxTurnedAway = 8

// turnedAway are the last programs that asked in vain, for one reason.
type turnedAway []turnedAwayPeer

type turnedAwayPeer struct {
	addr netip.AddrPort
	at   unit.Instant
}

func (t *turnedAway) note(now unit.Instant, from netip.AddrPort) {
	*t = slices.DeleteFunc(*t, func(peer turnedAwayPeer) bool { return peer.addr == from })
	*t = bounded.Push(*t, turnedAwayPeer{from, now}, maxTurnedAway)
}

// recent returns those that may still be running.
func (t turnedAway) recent(now unit.Instant) (addrs []netip.AddrPort) {
	for _, peer := range t {
		if now.Sub(peer.at) < 2*tuning.MostQueueRetry {
			addrs = append(addrs, peer.addr)
		}
	}
	return addrs
}

// outdatedPeers are those that asked in another version of the protocol.
type outdatedPeers struct {
	turnedAway
	answers unit.Bucket
}

// answerOutdated tells a program of another version to upgrade.
func (o *Origin) answerOutdated(now unit.Instant, from netip.AddrPort, m *wire.Ask) {
	p, answer := &o.outdated, &wire.Outdated{Nonce: m.Nonce, Run: o.run, Time: now, Retry: tuning.MostQueueRetry}
	if !p.answers.Take(now, tuning.StrangerFloor, wire.SizeOf(answer), tuning.StrangerBurst) {
		return
	}
	p.note(now, from)
	answer.Sig = o.signer.Statement(wire.OutdatedDomain, answer.Signed())
	o.node.Conns.SendPlain(now, from, answer)
}
