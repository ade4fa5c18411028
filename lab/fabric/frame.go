package fabric

import (
	"encoding/binary"
	"net/netip"

	"umbra/lab/netmodel"
)

// A frame on a TUN device is a virtio-net header, then an IP packet. With
// offloads on, one frame may stand for many UDP datagrams.
const (
	virtioHeader = 10
	ipv4Header   = 20
	ipv6Header   = 40
	udpHeader    = 8
	frameHeader  = virtioHeader + ipv6Header + udpHeader // at most
	mtu          = 1500
	maxSegment   = mtu - ipv4Header - udpHeader
	hopLimit     = 60

	virtioNeedsChecksum = 1
	virtioUDPSegments   = 5
	protocolTCP         = 6
	protocolUDP         = 17
	tcpHeader           = 20
)

// tcpStart is what a TCP segment has in place of the end of a UDP header. The switch treats a segment
// as a datagram whose payload is all that follows its first 8 bytes, so it counts the true size.
type tcpStart struct {
	isTCP    bool
	sequence uint32
}

// send is one frame that a host wrote.
type send struct {
	fromPort uint16
	to       netmodel.Endpoint
	segment  int
	tcpStart
	payload []byte
}

// parseFrame returns false for all but whole, non-empty UDP datagrams and TCP segments.
func parseFrame(frame []byte) (send, bool) {
	var to netip.Addr
	var udp []byte
	var protocol byte
	switch ip := frame[min(virtioHeader, len(frame)):]; {
	case len(ip) > ipv4Header+udpHeader && ip[0] == 0x45 && !isFragment(ip):
		to, udp, protocol = netip.AddrFrom4([4]byte(ip[16:])), ip[ipv4Header:], ip[9]
	case len(ip) > ipv6Header+udpHeader && ip[0]>>4 == 6:
		to, udp, protocol = netip.AddrFrom16([16]byte(ip[24:])), ip[ipv6Header:], ip[6]
	}
	if protocol != protocolUDP && (protocol != protocolTCP || len(udp) < tcpHeader) {
		return send{}, false
	}
	s := send{
		fromPort: binary.BigEndian.Uint16(udp),
		to:       netmodel.EndpointOf(netip.AddrPortFrom(to, binary.BigEndian.Uint16(udp[2:]))),
		payload:  udp[udpHeader:],
	}
	s.segment = len(s.payload)
	if protocol == protocolTCP {
		s.tcpStart = tcpStart{true, binary.BigEndian.Uint32(udp[4:])}
	} else if frame[1] == virtioUDPSegments {
		s.segment = int(binary.NativeEndian.Uint16(frame[4:]))
	}
	return s, s.segment > 0 && s.segment <= maxSegment
}

func isFragment(ipv4 []byte) bool { return binary.BigEndian.Uint16(ipv4[6:])&0x3fff != 0 }

// frame fills in the headers in front of the payload and returns the whole.
// The checksum is left partial, which the kernel takes on trust.
func (b *bundle) frame() []byte {
	size := len(b.payload())
	clear(b.buf[:frameHeader])
	ipHeader := ipv4Header + b.to.ExtraBytes()
	virtio := b.buf[ipv6Header-ipHeader:]
	ip, udp := virtio[virtioHeader:][:ipHeader], virtio[virtioHeader+ipHeader:]

	virtio[0] = virtioNeedsChecksum
	if size > b.segment {
		virtio[1] = virtioUDPSegments
		binary.NativeEndian.PutUint16(virtio[2:], uint16(ipHeader+udpHeader))
		binary.NativeEndian.PutUint16(virtio[4:], uint16(b.segment))
	}
	protocol, checksumAt := byte(protocolUDP), uint16(6)
	binary.BigEndian.PutUint16(udp[4:], uint16(udpHeader+size))
	if b.isTCP {
		protocol, checksumAt = protocolTCP, 16
		binary.BigEndian.PutUint32(udp[4:], b.sequence)
	}
	binary.NativeEndian.PutUint16(virtio[6:], uint16(ipHeader)) // where the checksum starts
	binary.NativeEndian.PutUint16(virtio[8:], checksumAt)       // and where in there it goes

	addresses := b.writeIPHeader(ip, protocol, udpHeader+size)
	binary.BigEndian.PutUint16(udp, b.from.Port)
	binary.BigEndian.PutUint16(udp[2:], b.to.Port)
	binary.BigEndian.PutUint16(udp[checksumAt:], onesSum(addresses, uint32(int(protocol)+udpHeader+size)))
	return virtio
}

// writeIPHeader returns the part of the header that holds the two addresses.
func (b *bundle) writeIPHeader(ip []byte, protocol byte, udpLength int) (addresses []byte) {
	if b.to.IsIPv6() {
		from, to := b.from.AddrPort().Addr().As16(), b.to.AddrPort().Addr().As16()
		ip[0], ip[6], ip[7] = 0x60, protocol, hopLimit
		binary.BigEndian.PutUint16(ip[4:], uint16(udpLength))
		copy(ip[8:], from[:])
		copy(ip[24:], to[:])
		return ip[8:]
	}
	ip[0], ip[6], ip[8], ip[9] = 0x45, 0x40, hopLimit, protocol
	binary.BigEndian.PutUint16(ip[2:], uint16(ipv4Header+udpLength))
	binary.BigEndian.PutUint32(ip[12:], b.from.IP)
	binary.BigEndian.PutUint32(ip[16:], b.to.IP)
	binary.BigEndian.PutUint16(ip[10:], ^onesSum(ip, 0))
	return ip[12:]
}

func onesSum(words []byte, sum uint32) uint16 {
	for ; len(words) > 0; words = words[2:] {
		sum += uint32(binary.BigEndian.Uint16(words))
	}
	sum = sum>>16 + sum&0xffff
	return uint16(sum>>16 + sum)
}
