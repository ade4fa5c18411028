package forward

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// BudgetFor returns what each server may pass on to an origin. LinkedServers do so at once, and take half of a line that is as wide
// downwards as upwards. But all the telescopes' senders may use one door, and their share must carry them.
func BudgetFor(upload, stream unit.Rate, telescopes int) unit.Rate {
	const perTelescope, beside = 2.5, 0.5 // in streams
	return max(upload/(2*LinkedServers), stream.Times(perTelescope*float64(max(telescopes, 1))+beside))
}

// class decides which part of the budget a datagram can count on.
type class uint8

const (
	// established is from a peer with which the origin has a connection, which anybody with the link can open.
	established class = iota
	// urgent asks for a repair, tells of a stall, or opens a connection of the archive's.
	urgent
	other
	classes
)

// shares are the parts of the budget that are kept for each class. A class may also use what the others leave.
var shares = [classes]float64{established: 0.5, urgent: 0.35, other: 0.15}

// sendersShare is kept for those who have proved a stream key, while any of them uses the door. The classes then divide the rest.
const sendersShare = 0.5

const (
	// burst is for how long a share may be overdrawn.
	burst = 200 * time.Millisecond
	// sendersBurst is longer, since a keyframe comes all at once.
	sendersBurst = 2 * burst
	// A host is heavy once it is heavyAfter ahead of one part in heavyPart of the budget. It gets only what the light hosts in its class leave.
	heavyPart, heavyAfter = 32, time.Second
	// establishedFor is how long a peer counts as established after the origin has last sent on its connection. Idle ones are kept alive sooner.
	establishedFor = 30 * time.Second
	// Hosts and peers each share so many places by a hash, so that a flood cannot make the tables grow.
	shieldPlaces = 1 << 13
)

// shield keeps what one door passes on within a budget. Over any time, that is at most the rate's worth, and two bursts more.
type shield struct {
	rate            unit.Rate
	passed, refused uint64

	salt    uint64
	total   unit.Bucket
	classes [classes]unit.Bucket
	// senders has the time until which each counts as one, and anySender the latest of those.
	senders     map[netip.AddrPort]unit.Instant
	anySender   unit.Instant
	fromSenders unit.Bucket
	hosts       [shieldPlaces]unit.Bucket
	peers       [shieldPlaces]struct {
		hash  uint64
		until unit.Instant
	}
}

func (s *shield) hash(addr netip.Addr, port uint16) uint64 {
	ip, h := addr.As16(), s.salt
	for _, word := range [...]uint64{binary.BigEndian.Uint64(ip[:8]), binary.BigEndian.Uint64(ip[8:]), uint64(port)} {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		h ^= h >> 32
	}
	return h
}

// sent notes a datagram of the origin's. It sends on a connection only to a peer that has proved its address.
// QUIC's stateless reset looks like such a datagram but answers anybody, so nothing of that size counts.
func (s *shield) sent(now unit.Instant, to netip.AddrPort, datagram []byte) {
	if onConnection(datagram[0]) && (datagram[0]&formBits != quicShort || len(datagram) != resetBytes) {
		hash := s.hash(to.Addr(), to.Port())
		place := &s.peers[hash%shieldPlaces]
		place.hash, place.until = hash, now.Add(establishedFor)
	}
}

// sentToSender notes that the origin has vouched for a sender at an address.
func (s *shield) sentToSender(now unit.Instant, to netip.AddrPort) {
	if s.senders[to] == 0 {
		maps.DeleteFunc(s.senders, func(_ netip.AddrPort, until unit.Instant) bool { return until <= now })
	}
	s.anySender = now.Add(establishedFor)
	s.senders[to] = s.anySender
}

// resetBytes is the size of every stateless reset of quic-go's.
const resetBytes = 42

// First bytes, by RFC 7983 and RFC 9000.
const (
	dtlsData   = 23
	formBits   = 0xc0
	quicShort  = 0x40
	rtp        = 0x80
	quicOpener = 0xc0
)

func onConnection(first byte) bool {
	return wire.IsSealed(first) || first == dtlsData || first&formBits == quicShort || first&formBits == rtp
}

func firstByteOf(m wire.Message) byte { return (&wire.Packet{Msg: m}).Append(nil)[0] }

var beaconByte, stalledByte, callByte = firstByteOf(&wire.Beacon{}), firstByteOf(&wire.Stalled{}), firstByteOf(&wire.Call{})

func (s *shield) classOf(now unit.Instant, from netip.AddrPort, datagram []byte) class {
	first, hash := datagram[0], s.hash(from.Addr(), from.Port())
	if place := &s.peers[hash%shieldPlaces]; onConnection(first) && place.hash == hash && now < place.until {
		return established
	}
	if first&formBits == quicOpener || first == beaconByte || first == stalledByte || first == callByte || wire.IsAsk(first) && asksForRepair(datagram) {
		return urgent
	}
	return other
}

func asksForRepair(datagram []byte) bool {
	var p wire.Packet
	if p.Decode(datagram) != nil {
		return false
	}
	m, ok := p.Msg.(*wire.Ask)
	return ok && (m.Purpose == wire.ToReattach || m.Late)
}

// isHeavy charges a host. It has two places, so that it is seldom blamed for another that shares one.
func (s *shield) isHeavy(now unit.Instant, addr netip.Addr, c class, size int) bool {
	hash, heavy := s.hash(wire.HostOf(addr).Addr(), uint16(c)), true
	for _, place := range [...]uint64{hash, hash >> 32} {
		host := &s.hosts[place%shieldPlaces]
		host.Take(now, s.rate/heavyPart, size, 2*heavyAfter)
		heavy = heavy && host.Backlog(now) > heavyAfter
	}
	return heavy
}

// admits charges a datagram, as it will be on the origin's line, if the budget has room for it.
func (s *shield) admits(now unit.Instant, from netip.AddrPort, datagram []byte) bool {
	size := len(datagram) + Overhead + wire.IPOverhead
	if !s.takeFromShare(now, from, datagram, size) && s.total.Backlog(now) > burst/2 {
		s.refused++
		return false
	}
	s.total.Charge(now, s.rate, size)
	s.passed++
	return true
}

// takeFromShare charges the part of the budget that a datagram can count on, if that has room.
func (s *shield) takeFromShare(now unit.Instant, from netip.AddrPort, datagram []byte, size int) bool {
	rate := s.rate
	if now < s.anySender {
		if now < s.senders[from] {
			return s.fromSenders.Take(now, rate.Times(sendersShare), size, sendersBurst)
		}
		rate = rate.Times(1 - sendersShare)
	}
	c, allowed := s.classOf(now, from, datagram), burst
	if s.isHeavy(now, from.Addr(), c, size) {
		allowed = burst / 2
	}
	return s.classes[c].Take(now, rate.Times(shares[c]), size, allowed)
}
