package sim

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

const (
	// cardBytes is about the size of a tab's card.
	cardBytes = 120
	// findByName is the median time that the slowest pair of browsers took to connect by mDNS.
	findByName = 76 * time.Millisecond
)

// lan is a process's paths to its neighbours. A name resolves only on the same line, and only where multicast passes.
// The path is then proved by a real packet each way, which routers and faults act on.
type lan struct {
	p     *process
	paths []*lanPath
}

type lanPath struct {
	alias         netip.AddrPort
	leadsTo       netip.AddrPort // zero unless the peer's card has resolved
	began, usedAt time.Duration
	open          bool
}

// lanProbe travels as a Punch.
type lanProbe struct {
	wire.Punch
	answers bool
}

// fitLAN lets a viewer's carrier make local paths.
func (p *process) fitLAN(config *tree.ViewerConfig) {
	p.lan = lan{p: p}
	if connector, ok := config.Carrier.(conn.Connector); ok {
		config.Carrier = struct {
			conn.Connector
			*lan
		}{connector, &p.lan}
		return
	}
	config.Carrier = struct {
		conn.Carrier
		*lan
	}{config.Carrier, &p.lan}
}

// at returns the path that has an alias, or nil.
func (l *lan) at(alias netip.AddrPort) *lanPath {
	for _, path := range l.paths {
		if path.alias == alias && !l.expired(path) {
			return path
		}
	}
	return nil
}

func (l *lan) expired(path *lanPath) bool { return l.p.host.now-path.usedAt > idleTimeout }

// Offer implements conn.LAN. The card names the process's host and seat.
func (l *lan) Offer(peer identity.ID) wire.Card {
	h, path := l.p.host, l.at(wire.IndoorAddr(peer))
	if path == nil {
		path = &lanPath{alias: wire.IndoorAddr(peer), began: h.now, usedAt: h.now}
		l.paths = append(slices.DeleteFunc(l.paths, l.expired), path)
	}
	if l.p.carrier != nil && l.p.carrier.traits.Browser && h.now-path.began < makeConnection {
		return nil
	}
	card := make(wire.Card, cardBytes)
	binary.BigEndian.PutUint32(card, uint32(h.id))
	binary.BigEndian.PutUint16(card[4:], uint16(l.p.seat))
	return card
}

// Answer implements conn.LAN.
func (l *lan) Answer(peer identity.ID, offer wire.Card) wire.Card {
	card := l.Offer(peer)
	l.at(wire.IndoorAddr(peer)).leadsTo = l.resolve(offer)
	return card
}

// Meet implements conn.LAN.
func (l *lan) Meet(peer identity.ID, answer wire.Card) {
	path := l.at(wire.IndoorAddr(peer))
	if path == nil {
		return
	}
	path.leadsTo = l.resolve(answer)
	l.p.after(findByName, func() { l.p.host.transmit(l.p, &wire.Packet{Addr: path.alias, Msg: &lanProbe{}}) })
}

// Reaches implements conn.LAN.
func (l *lan) Reaches(peer identity.ID) bool {
	path := l.at(wire.IndoorAddr(peer))
	return path != nil && path.open
}

// resolve returns where a card leads, or zero. Two hosts with IPv6 need no multicast.
func (l *lan) resolve(card wire.Card) netip.AddrPort {
	h := l.p.host
	far := h.sim.host(check.HostID(binary.BigEndian.Uint32(card)))
	if far.line != h.line || !h.router.SharesLine() {
		return netip.AddrPort{}
	}
	ipv6 := h.router.Family != netmodel.IPv4
	if h.router.LAN != netmodel.OpenLAN && !ipv6 {
		return netip.AddrPort{}
	}
	to := far.router.Own(far.router.Public, ipv6)
	to.Port = firstPort + binary.BigEndian.Uint16(card[4:])
	return to.AddrPort()
}

// send passes a packet over its path, or loses it.
func (l *lan) send(packet *wire.Packet) {
	if path := l.at(packet.Addr); path != nil && path.open {
		l.p.host.transmit(l.p, packet)
	}
}

// destination returns the address that a packet really goes to.
func (l *lan) destination(addr netip.AddrPort) netip.AddrPort {
	if !wire.IsIndoors(addr) {
		return addr
	}
	if path := l.at(addr); path != nil {
		return path.leadsTo
	}
	return netip.AddrPort{}
}

// admits takes a packet that has come over a path, and reports whether it is for the node.
func (l *lan) admits(packet *wire.Packet) bool {
	path := l.at(packet.Addr)
	if path == nil {
		return false
	}
	path.open, path.usedAt = true, l.p.host.now
	probe, isProbe := packet.Msg.(*lanProbe)
	if isProbe && !probe.answers {
		l.send(&wire.Packet{Addr: packet.Addr, Msg: &lanProbe{answers: true}})
	}
	return !isProbe
}

// hostAt returns the host that a node means by an address.
func (h *host) hostAt(addr netip.AddrPort) (id check.HostID, known bool) {
	if !wire.IsIndoors(addr) {
		far, known := h.farEndAt(netmodel.EndpointOf(addr))
		return far.id, known
	}
	name := identity.Name(binary.BigEndian.Uint64(addr.Addr().AsSlice()[8:]))
	return h.sim.hostOf[h.sim.processOf(identity.ID{Name: name})], true
}
