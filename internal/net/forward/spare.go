package forward

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
)

// The archive calls keepers from ports that they have never written to, so that an answer shows that strangers can reach them.
// A server opens such a spare port for the origin at its first use. The origin still has only one socket, so it knows each
// peer of a spare port by a made-up address.

const (
	// maxSpares are open on a server. The origin keeps one for acks, and uses up to 16 at once to test keepers' routers.
	maxSpares  = 64
	spareBytes = 4
	// A peer that leaves a spare port unanswered for nextServerAfter is called through the next server. That outlasts a handshake.
	nextServerAfter = 6 * time.Second
)

// madeUp is IPv6's range for what is to be discarded.
var madeUp = netip.MustParsePrefix("100::/64")

// Door is one of a server's ports for an origin.
type Door struct {
	Seat Seat
	// Spare names a spare port. It is zero for the door that the link names.
	Spare uint32
}

// SparePort is an origin's handle on one.
type SparePort struct {
	origin *Origin
	name   uint32
	known  map[netip.AddrPort]netip.AddrPort // each peer's made-up address
	ways   map[netip.AddrPort]*spareWay      // by that address
}

type spareWay struct {
	peer netip.AddrPort
	by   *tunnel // nil before the first datagram
	// askedAt is when the first datagram since the peer's last one was sent, or zero.
	askedAt unit.Instant
}

// OpenSparePort returns a port that no peer has seen.
func (o *Origin) OpenSparePort() *SparePort {
	p := &SparePort{origin: o, known: map[netip.AddrPort]netip.AddrPort{}, ways: map[netip.AddrPort]*spareWay{}}
	for p.name == 0 || o.spares[p.name] != nil {
		p.name = uint32(o.random.Uint64())
	}
	o.spares[p.name] = p
	return p
}

// To returns the address at which the origin's socket reaches a peer from this port.
func (p *SparePort) To(peer netip.AddrPort) netip.AddrPort {
	addr, ok := p.known[peer]
	if !ok {
		ip := madeUp.Addr().As16()
		binary.BigEndian.PutUint64(ip[8:], uint64(p.name)<<32|uint64(len(p.known)))
		addr = netip.AddrPortFrom(netip.AddrFrom16(ip), peer.Port())
		p.known[peer], p.ways[addr] = addr, &spareWay{peer: peer}
	}
	return addr
}

// Close forgets the port. The servers close theirs when they need the room.
func (p *SparePort) Close() { delete(p.origin.spares, p.name) }

// sendFromSpare keeps to one server while the peer answers there. A keeper that tests its router expects the call from the server that it wrote to.
func (o *Origin) sendFromSpare(now unit.Instant, to netip.AddrPort, data []byte) {
	name := to.Addr().AsSlice()[8:][:spareBytes]
	p := o.spares[binary.BigEndian.Uint32(name)]
	if p == nil || p.ways[to] == nil {
		return
	}
	way := p.ways[to]
	unanswered := way.askedAt != 0 && now.Sub(way.askedAt) > nextServerAfter
	if way.by == nil || !way.by.live(now) || way.by.idle || unanswered {
		first, turn := o.routeTo(way.peer).tunnel, int(to.Addr().As16()[15])%max(len(o.tunnels), 1) // the others are spread over the servers
		if unanswered {
			first, turn = nil, slices.Index(o.tunnels, way.by)+1
		}
		choices := slices.Concat([]*tunnel{first}, o.tunnels[turn:], o.tunnels[:turn])
		i := slices.IndexFunc(choices, func(t *tunnel) bool { return t != nil && t.live(now) && t.leadsTo(way.peer) })
		if i < 0 {
			return
		}
		way.by, way.askedAt = choices[i], 0
	}
	way.askedAt = cmp.Or(way.askedAt, now)
	o.cfg.Write(way.by.addr, way.by.seal(frame{atSpare, way.peer, data}, name...))
}

// cutSpare splits the payload of a frame whose content is atSpare. The datagram is nil if there is none.
func cutSpare(payload []byte) (data []byte, name uint32) {
	cut := len(payload) - spareBytes
	if cut <= 0 {
		return nil, 0
	}
	return payload[:cut], binary.BigEndian.Uint32(payload[cut:])
}

func (o *Origin) takeAtSpare(f frame) (from netip.AddrPort, data []byte) {
	data, name := cutSpare(f.payload)
	if p := o.spares[name]; p != nil && p.known[f.peer].IsValid() {
		p.ways[p.known[f.peer]].askedAt = 0
		return p.known[f.peer], data
	}
	return from, nil
}

func (s *Server) sendFromSpare(now unit.Instant, seat Seat, f frame) {
	data, name := cutSpare(f.payload)
	door := Door{seat, name}
	if name == 0 {
		return
	}
	if i := slices.Index(s.spares, door); i >= 0 {
		s.spares = slices.Delete(s.spares, i, i+1)
	} else if s.cfg.OpenDoor(door) != nil {
		return
	}
	if s.spares = append(s.spares, door); len(s.spares) > maxSpares {
		s.cfg.CloseDoor(s.spares[0])
		s.spares = slices.Delete(s.spares, 0, 1)
	}
	s.shields[seat].sent(now, f.peer, data)
	s.cfg.WriteAtDoor(door, datagram.Path{Remote: f.peer, OverUDP: true}, data)
}
