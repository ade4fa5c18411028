package sim

import (
	"net/netip"
	"slices"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// This file watches who learns a hidden origin's address: from the link or from a message. One that writes to it has learnt it too.

func (p *process) mayLearn() bool { return p.host.sim.hidden != [2]bool{} && !p.knowsHiddenOrigin }

// learns takes addresses that the process has been given, or has used.
func (p *process) learns(addrs ...netip.AddrPort) {
	if p.mayLearn() && slices.ContainsFunc(addrs, p.host.sim.isHiddenOrigin) {
		p.knowsHiddenOrigin = true
		p.observe(check.Observation{Kind: check.SawHiddenOrigin})
	}
}

// learnsFrom takes a packet that the process has received.
func (p *process) learnsFrom(packet *wire.Packet) {
	if p.mayLearn() {
		found := &p.host.shard.worker.addresses
		*found = appendAddresses(append((*found)[:0], packet.Addr), packet.Msg)
		p.learns(*found...)
	}
}

func (s *simulation) isHiddenOrigin(addr netip.AddrPort) bool {
	if !addr.IsValid() || wire.IsIndoors(addr) {
		return false
	}
	e := netmodel.EndpointOf(addr)
	host := int(e.IP & hostMask)
	return !e.IsPrivate() && e.IP>>24 >= firstNetwork && host < len(s.hidden) && s.hidden[host]
}
