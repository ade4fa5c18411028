package sim

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/forward"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
	"umbra/lab/sim/quicmodel"
)

// This file joins package forward to the simulated network. That package works on bytes, and the simulator's packets have none.
// So each datagram is given to it as a stand-in of the right size and kind, and the packet travels beside the frame that comes out.

// cargo is the datagram that a stand-in stands for: a packet of one datagram, or one of the archive's. With neither, it is forward's own.
type cargo struct {
	packet *wire.Packet // as its sender had it
	author identity.ID  // that sender
	quic   *quicmodel.Datagram
}

// standIn returns the bytes for a cargo. A plain message is really encoded, since a server looks into those.
func (c cargo) standIn() []byte {
	const stun, quicShort, quicLong, sealed = 0x00, 0x40, 0xc0, 0x20
	first, size := byte(sealed), 0
	if c.quic != nil {
		if first, size = quicShort, c.quic.Size; c.quic.Opens() {
			first = quicLong
		}
	} else if _, isFlight := c.packet.Msg.(*flight); isFlight {
		first, size = stun, c.packet.Size()-wire.IPOverhead
	} else if size = c.packet.Size() - wire.IPOverhead; !c.packet.Sealed() {
		return c.packet.Append(nil)
	}
	return append(make([]byte, 0, size), first)[:size]
}

// passage is how a datagram leaves a host.
type passage struct {
	port   uint16
	author identity.ID
	frame  []byte // nil outside a tunnel
	extra  int    // the bytes that the frame adds
}

// tunnels is a process's end of them: one of origin and server is set.
type tunnels struct {
	p      *process
	origin *forward.Origin
	server *forward.Server
	ports  map[forward.Door]uint16 // a server's
	doors  map[uint16]forward.Door
	cargo  cargo // of the datagram that is being handled
	size   int   // of its stand-in
	own    bool  // the process itself has sent it, and so is charged only for the frame
}

var thePass = forward.Pass{1}

// addServer has the hidden origins call a relay whose host is there from the start.
func (s *simulation) addServer(spec director.Host, public uint32) {
	if s.hidden == [2]bool{} || spec.Kind != scenario.Relay || s.actAt >= 0 || len(s.servers) == forward.MaxServers {
		return
	}
	var addrs []netip.AddrPort
	if spec.Family != netmodel.IPv6 {
		addrs = append(addrs, netmodel.Endpoint{IP: public, Port: firstPort}.AddrPort())
	}
	if spec.Family != netmodel.IPv4 {
		addrs = append(addrs, netmodel.Endpoint{IP: public, Port: firstPort, Suffix: spec.Member + 1}.AddrPort())
	}
	s.servers, s.hostSpecs[spec.ID].called = append(s.servers, addrs), true
}

// doors returns a seat's addresses in the link.
func (s *simulation) doors(seat forward.Seat) (doors []netip.AddrPort) {
	for _, server := range slices.Concat(s.servers[:min(len(s.servers), forward.LinkedServers)]...) {
		doors = append(doors, seat.DoorAt(server))
	}
	return doors
}

// openTunnels gives a hidden origin or a relay its end.
func (p *process) openTunnels(spec director.Process) {
	s, t := p.host.sim, &tunnels{p: p}
	seed := s.seed(seedTunnel, int(p.id))
	switch {
	case spec.IsOrigin() && s.hidden[p.host.id]:
		t.origin = forward.NewOrigin(forward.OriginConfig{
			Key: s.key, Seat: forward.SeatOf(spec.Backup), Seed: seed, Pass: func() forward.Pass { return thePass }, Write: t.write,
		})
		upload := s.scenario.Origin.UploadMbps
		if spec.Backup {
			upload = s.scenario.Backup.UploadMbps
		}
		t.origin.Budget = forward.BudgetFor(rateOf(upload), rateOf(s.scenario.Stream.Mbps), 1)
		p.watch.OnlyFor = func(peer identity.ID) (owed, allowed bool) {
			host := s.hostOf[s.processOf(peer)]
			return s.hostSpecs[host].called, s.hostSpecs[host].called || int(host) < len(s.hidden) && s.hidden[host]
		}
		for i, addrs := range s.servers {
			t.origin.SetServer(i, addrs)
		}
	case p.isRelay && p.seat == 0 && s.hidden != [2]bool{}:
		t.ports, t.doors = map[forward.Door]uint16{}, map[uint16]forward.Door{}
		t.server = forward.NewServer(forward.ServerConfig{
			Broadcast: s.key.Public().(ed25519.PublicKey), Pass: thePass, Seed: seed, OpenDoor: t.openDoor, CloseDoor: t.closeDoor,
			Write: func(to datagram.Path, data []byte) { t.write(to.Remote, data) },
			WriteAtDoor: func(door forward.Door, to datagram.Path, data []byte) {
				t.transmit(to.Remote, passage{port: t.ports[door]}, len(data))
			},
		})
	default:
		return
	}
	p.tunnels = t
}

func (t *tunnels) openDoor(door forward.Door) error {
	port := door.Seat.Port(firstPort)
	if door.Spare != 0 {
		port = t.p.host.freePort()
	}
	t.ports[door], t.doors[port] = port, door
	return nil
}

func (t *tunnels) closeDoor(door forward.Door) {
	delete(t.doors, t.ports[door])
	delete(t.ports, door)
}

// Hosts and OpenPort implement rpc.Shelter.
func (t *tunnels) Hosts() []netip.Addr { return t.origin.Hosts() }

func (t *tunnels) OpenPort() (func(netip.AddrPort) netip.AddrPort, func()) {
	port := t.origin.OpenSparePort()
	return port.To, port.Close
}

// configure completes a node's configuration. t may be nil, as in the next three.
func (t *tunnels) configure(config *tree.Config) {
	if t != nil && t.origin != nil {
		config.Shelter, config.Origins = t, t.aliases(config.Origins)
	} else if t != nil {
		config.Shelters = t.server.Budget
	}
}

func (t *tunnels) aliases(origins []netip.AddrPort) []netip.AddrPort {
	if t == nil || t.origin == nil {
		return origins
	}
	return t.origin.Aliases(origins)
}

// advance returns how soon to call it again.
func (t *tunnels) advance() time.Duration {
	if t == nil || t.origin == nil {
		return never
	}
	t.load(cargo{})
	return t.origin.Advance(t.now()).Sub(t.now())
}

// takes reports whether what the process sends to an address goes into a tunnel.
func (t *tunnels) takes(to netip.AddrPort) bool {
	return t != nil && (t.origin != nil || t.server.Takes(t.now(), to))
}

func (t *tunnels) now() unit.Instant { return t.p.now() }

// The next four implement local.Shelter.
func (t *tunnels) Before(peer netip.AddrPort) int { return t.origin.Before(t.now(), peer) }

func (t *tunnels) Budget() unit.Rate { return t.origin.Budget }

func (t *tunnels) Feeds(peer netip.AddrPort) bool { return t.origin.Feeds(t.now(), peer) }

func (t *tunnels) Publish(origin netip.AddrPort) netip.AddrPort {
	return t.origin.Publish(t.now(), origin)
}

// load makes c the cargo, and returns its stand-in.
func (t *tunnels) load(c cargo) (standIn []byte) {
	if t.cargo = c; c != (cargo{}) {
		standIn = c.standIn()
	}
	t.size = len(standIn)
	return standIn
}

// send takes what the process itself sends.
func (t *tunnels) send(to netip.AddrPort, c cargo) {
	t.own = true
	defer func() { t.own = false }()
	eachDatagram(c, func(c cargo) {
		if data := t.load(c); t.origin != nil {
			t.origin.Send(t.now(), to, data)
		} else {
			t.server.Send(t.now(), to, data)
		}
	})
}

func eachDatagram(c cargo, do func(cargo)) {
	if c.packet == nil {
		do(c)
		return
	}
	for i := range c.packet.Datagrams() {
		do(cargo{packet: new(c.packet.Cut(i, 1)), author: c.author})
	}
}

// write sends one of forward's datagrams, with the cargo beside it.
func (t *tunnels) write(to netip.AddrPort, data []byte) {
	t.transmit(to, passage{port: firstPort, frame: slices.Clone(data), extra: len(data) - t.size}, len(data))
}

func (t *tunnels) transmit(to netip.AddrPort, by passage, size int) {
	p, c := t.p, t.cargo
	if by.author = c.author; t.own {
		p.overhead += int32(by.extra)
	} else {
		p.overhead += int32(size + wire.IPOverhead)
	}
	if c.packet == nil {
		p.host.transmitArchives(by, to, c.quic, false)
		return
	}
	packet := *c.packet
	packet.Addr = to
	p.host.transmitBy(p, by, &packet)
}

// receives reports whether a landed datagram is for the tunnels, and not for the process's node or archive.
func (t *tunnels) receives(e *event) bool {
	if t == nil {
		return false
	}
	_, atDoor := t.doors[e.port]
	return atDoor || e.port == firstPort && (e.frame != nil || t.origin != nil)
}

func (t *tunnels) receive(l *letter) {
	e, c := l.event, cargo{quic: l.event.quic}
	if packet := l.packet(); c.quic == nil && !e.bare {
		packet.Local, packet.Remote = packet.Remote, packet.Local
		c.packet, c.author = &packet, packet.Peer
	}
	port, from, frame := e.port, datagram.Path{Remote: e.packet.Addr, OverUDP: true}, e.frame
	take := func() { eachDatagram(c, func(c cargo) { t.take(port, from, frame, c) }) }
	if t.p.paused {
		t.p.postpone(l.size(0, int(l.datagrams)), take)
	} else {
		take()
	}
}

func (t *tunnels) take(port uint16, from datagram.Path, frame []byte, c cargo) {
	p, standIn := t.p, t.load(c)
	p.host.active = p
	var sender netip.AddrPort
	var inner []byte
	switch {
	case t.origin != nil:
		sender, inner = t.origin.Receive(t.now(), frame)
	case port == firstPort:
		sender, inner = t.server.Receive(t.now(), from, frame)
	case c == cargo{}:
		t.server.ReceiveAtDoor(t.now(), t.doors[port], from, frame)
	default:
		t.server.ReceiveAtDoor(t.now(), t.doors[port], from, standIn)
	}
	switch {
	case inner == nil:
	case c.quic != nil && p.archivist != nil:
		p.archivist.receive(firstPort, sender, c.quic)
	case c.packet != nil:
		packet := *c.packet
		packet.Addr, packet.Local, packet.Remote = sender, packet.Remote, packet.Local
		p.receive(&packet, packet.Size())
	}
}
