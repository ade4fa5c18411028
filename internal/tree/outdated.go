package tree

import (
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxOutdated bounds the programs of another version that the origin remembers.
const maxOutdated = 8

// outdatedPeers are the last programs that asked in another version of the protocol.
type outdatedPeers struct {
	heard   []outdatedPeer
	answers unit.Bucket
}

type outdatedPeer struct {
	addr netip.AddrPort
	at   unit.Instant
}

// recent returns those that may still be running.
func (p *outdatedPeers) recent(now unit.Instant) (addrs []netip.AddrPort) {
	for _, peer := range p.heard {
		if now.Sub(peer.at) < 2*tuning.MostQueueRetry {
			addrs = append(addrs, peer.addr)
		}
	}
	return addrs
}

// answerOutdated tells a program of another version to upgrade.
func (o *Origin) answerOutdated(now unit.Instant, from netip.AddrPort, m *wire.Ask) {
	p, answer := &o.outdated, &wire.Outdated{Nonce: m.Nonce, Run: o.run, Time: now, Retry: tuning.MostQueueRetry}
	if !p.answers.Take(now, tuning.StrangerFloor, wire.SizeOf(answer), tuning.StrangerBurst) {
		return
	}
	p.heard = slices.DeleteFunc(p.heard, func(peer outdatedPeer) bool { return peer.addr == from })
	p.heard = bounded.Push(p.heard, outdatedPeer{from, now}, maxOutdated)
	answer.Sig = o.signer.Statement(wire.OutdatedDomain, answer.Signed())
	o.node.Conns.SendPlain(now, from, answer)
}
