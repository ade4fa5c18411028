// Package wire defines the live protocol's datagrams and their encoding.
//
// A datagram is either plain or sealed:
//
//	plain:  kind(1) body
//	sealed: class(1) conn(4) number(2) | kind(1) sent(2) body | tag(12)
//
// A fragment of the stream has a class of its own, and so needs no kind. Its body
// is position(3) head(1) place(1) and the fragment. History restores what the short fields leave out.
//
// Plain datagrams find peers and open lanes. Everything else is sealed with the
// lane's keys: the part between the bars is encrypted, and the part before it is
// the associated data. The first byte is always below 0x40, unlike QUIC's.
package wire

import (
	"net/netip"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Sizes in bytes.
const (
	// MaxDatagram is the largest UDP payload on an untested path. It fits IPv6's least MTU of 1,280, also inside WebRTC, and is the least that QUIC allows.
	MaxDatagram = 1200
	// WideDatagram is the size of the stream's datagrams on a lane that a SizeTest has got through. It fits PPPoE in both families, and DS-Lite.
	WideDatagram = 1432
	// HeaderSize is the part of a sealed datagram that stays readable.
	HeaderSize = 7
	// TagSize is what sealing adds: the shortest tag that NIST SP 800-38D allows for general use.
	TagSize = 12
	// IPOverhead is what IPv4 and UDP add to each datagram.
	IPOverhead = 28

	dataOverhead = HeaderSize + 2 + 3 + 1 + 1 + TagSize
	// FragmentSize is how much of a slice one datagram holds. Only a slice's last fragment is smaller.
	FragmentSize     = MaxDatagram - dataOverhead
	WideFragmentSize = WideDatagram - dataOverhead
	// MaxFragments is the most fragments in a slice.
	MaxFragments = 16
)

// ConnID names a lane at one of its ends. Each end draws its own; zero is none.
type ConnID uint32

// Packet is one datagram, or a train of datagrams that carry consecutive
// fragments of one slice. Whatever it points to is immutable once sent.
type Packet struct {
	// Addr is the other end: the destination when sent, the source when received.
	Addr netip.AddrPort
	// Local is the lane's name at the node that holds the packet, and selects the keys.
	// Remote is its name at the other end, and goes on the wire. A transport that
	// does not encode delivers a packet with the two swapped.
	Local, Remote ConnID
	// Picture says which of the two trees the packet belongs to.
	Picture chunk.Picture
	// Peer is the sender as the handshake proved it. It is set on a received Dial or Accept.
	Peer identity.ID
	// Num is the number of the (first) sealed datagram, which rises by one for each. It is the nonce.
	Num uint32
	// Sent is the time since the sender's first sealed datagram, in microseconds and whole steps of SentStep. It wraps.
	Sent uint32
	// Waited is how long a received packet lay in the socket, if the driver knows. It is not on the wire.
	Waited time.Duration
	// Postdated is the part of Waited by which the time that the node is given is later than the packet's arrival.
	Postdated time.Duration
	// Msg is the message. If it is nil, the packet carries Data.
	Msg  Message
	Data Data
}

// Data is a run of fragments of one slice.
type Data struct {
	Pos  chunk.Pos
	Head chunk.Pos // the first slice that the sender lacks; exact within 127 slices of Pos, and zero if further behind
	// The run is Count fragments from First, of Total in the slice.
	First, Count, Total uint8
	Wide                bool // they are of WideFragmentSize
	// Bytes are the fragments, back to back. The receiver keeps them if the run is
	// the whole slice, and copies them otherwise.
	Bytes []byte
	// Of is the whole slice, if the run was cut from one and has not been through a socket since. The receiver may keep it.
	Of []byte
}

// DataOf returns the run that is all of a slice.
func DataOf(pos chunk.Pos, slice []byte, wide bool) Data {
	d := Data{Pos: pos, Wide: wide, Bytes: slice}
	d.Total = uint8((len(slice) + d.FragmentSize() - 1) / d.FragmentSize())
	d.Count = d.Total
	return d
}

// FragmentSize returns the size of each fragment but the slice's last.
func (d *Data) FragmentSize() int {
	if d.Wide {
		return WideFragmentSize
	}
	return FragmentSize
}

// Whole reports whether the run is all of its slice.
func (d *Data) Whole() bool { return d.Count == d.Total }

// Cut returns the count fragments of d that start at its from'th.
func (d *Data) Cut(from, count int) Data {
	part := *d
	if d.Whole() {
		part.Of = d.Bytes
	}
	part.First += uint8(from)
	part.Count = uint8(count)
	part.Bytes = d.Bytes[from*d.FragmentSize() : min((from+count)*d.FragmentSize(), len(d.Bytes))]
	return part
}

// Datagrams returns how many datagrams p stands for.
func (p *Packet) Datagrams() int {
	if p.Msg != nil {
		return 1
	}
	return int(p.Data.Count)
}

// Cut returns the count datagrams of a train that start at its from'th.
func (p *Packet) Cut(from, count int) Packet {
	part := *p
	if p.Msg == nil {
		part.Num += uint32(from)
		part.Data = p.Data.Cut(from, count)
	}
	return part
}

// Sealed reports whether p travels under a lane's keys.
func (p *Packet) Sealed() bool { return p.Msg == nil || p.Msg.kind() >= firstSealed }

// Size returns the bytes that p takes on a link, IP and UDP headers included.
func (p *Packet) Size() int {
	if p.Msg == nil {
		return len(p.Data.Bytes) + int(p.Data.Count)*(dataOverhead+IPOverhead)
	}
	size := run(measuring, nil, p.code).size + IPOverhead
	if p.Sealed() {
		size += HeaderSize + TagSize
	}
	return size
}

// SizeOf returns the bytes that a message takes on a link.
func SizeOf(m Message) int { return (&Packet{Msg: m}).Size() }

// FullSize returns what each datagram of a train but the last takes on a link.
func (p *Packet) FullSize() int {
	if _, tests := p.Msg.(*SizeTest); tests || p.Data.Wide {
		return WideDatagram + IPOverhead
	}
	return MaxDatagram + IPOverhead
}

// Class is what an observer can tell of a datagram.
type Class uint8

// The classes of traffic on a peer's socket.
const (
	Control Class = iota // plain datagrams and sealed messages
	Stream               // sealed fragments of slices
	QUIC                 // the archive
)

// First bytes of sealed datagrams.
const (
	sealedControl = 0x20
	sealedStream  = 0x21
	sealedWide    = 0x22
)

// Classify tells a datagram's class from its first byte.
func Classify(first byte) Class {
	switch {
	case first&0x40 != 0:
		return QUIC
	case first == sealedStream || first == sealedWide || first >= 0x80: // to a browser, the stream goes as RTP
		return Stream
	}
	return Control
}

// IsSealed tells a sealed datagram by its first byte.
func IsSealed(first byte) bool { return first >= sealedControl && first <= sealedWide }

// IsAsk tells an Ask by its first byte.
func IsAsk(first byte) bool { return isPlain(first, kindAsk) }

// IsWelcome tells the answer to an Ask by its first byte.
func IsWelcome(first byte) bool { return isPlain(first, kindWelcome) }
