package fabric

import (
	"encoding/binary"

	"umbra/lab/netmodel"
)

// A frame on a TUN device is a virtio-net header, then an IP packet. With
// offloads on, one frame may stand for many UDP datagrams.
const (
	virtioHeader = 10
	ipHeader     = 20
	udpHeader    = 8
	frameHeader  = virtioHeader + ipHeader + udpHeader
	mtu          = 1500
	maxSegment   = mtu - ipHeader - udpHeader

	virtioNeedsChecksum = 1
	virtioUDPSegments   = 5
	protocolUDP         = 17
)

// send is one frame that a host wrote.
type send struct {
	fromPort uint16
	to       netmodel.Endpoint
	segment  int
	payload  []byte
}

// parseFrame returns false for all but whole, non-empty UDP datagrams in IPv4.
func parseFrame(frame []byte) (send, bool) {
	if len(frame) <= frameHeader {
		return send{}, false
	}
	ip, udp := frame[virtioHeader:], frame[virtioHeader+ipHeader:]
	fragment := binary.BigEndian.Uint16(ip[6:])&0x3fff != 0
	if ip[0] != 0x45 || ip[9] != protocolUDP || fragment {
		return send{}, false
	}
	s := send{
		fromPort: binary.BigEndian.Uint16(udp),
		to:       netmodel.Endpoint{IP: binary.BigEndian.Uint32(ip[16:]), Port: binary.BigEndian.Uint16(udp[2:])},
		payload:  frame[frameHeader:],
	}
	s.segment = len(s.payload)
	if frame[1] == virtioUDPSegments {
		s.segment = int(binary.NativeEndian.Uint16(frame[4:]))
	}
	return s, s.segment > 0 && s.segment <= maxSegment
}

// frame fills in the headers in front of the payload and returns the whole.
// The UDP checksum is left partial, which the kernel takes on trust.
func (b *bundle) frame() []byte {
	size := len(b.payload())
	clear(b.buf[:frameHeader])
	virtio, ip, udp := b.buf, b.buf[virtioHeader:], b.buf[virtioHeader+ipHeader:]

	virtio[0] = virtioNeedsChecksum
	if size > b.segment {
		virtio[1] = virtioUDPSegments
		binary.NativeEndian.PutUint16(virtio[2:], ipHeader+udpHeader)
		binary.NativeEndian.PutUint16(virtio[4:], uint16(b.segment))
	}
	binary.NativeEndian.PutUint16(virtio[6:], ipHeader) // where the checksum starts
	binary.NativeEndian.PutUint16(virtio[8:], 6)        // and where in there it goes

	ip[0], ip[6], ip[8], ip[9] = 0x45, 0x40, 60, protocolUDP
	binary.BigEndian.PutUint16(ip[2:], uint16(ipHeader+udpHeader+size))
	binary.BigEndian.PutUint32(ip[12:], b.from.IP)
	binary.BigEndian.PutUint32(ip[16:], b.to.IP)
	binary.BigEndian.PutUint16(ip[10:], ^onesSum(ip[:ipHeader], 0))

	binary.BigEndian.PutUint16(udp, b.from.Port)
	binary.BigEndian.PutUint16(udp[2:], b.to.Port)
	binary.BigEndian.PutUint16(udp[4:], uint16(udpHeader+size))
	binary.BigEndian.PutUint16(udp[6:], onesSum(ip[12:ipHeader], uint32(protocolUDP+udpHeader+size)))
	return b.buf
}

func onesSum(words []byte, sum uint32) uint16 {
	for ; len(words) > 0; words = words[2:] {
		sum += uint32(binary.BigEndian.Uint16(words))
	}
	sum = sum>>16 + sum&0xffff
	return uint16(sum>>16 + sum)
}
