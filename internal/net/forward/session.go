package forward

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"slices"

	"umbra/internal/net/replay"
)

// A frame is:
//
//	first byte(1) kind(1) session(2) number(6) | content(1) peer's address(0, 6 or 18) payload | tag(12)
//
// The part between the bars is encrypted with AES-128-GCM, and the part before it is the associated data and the nonce.
const (
	frameHead, tagBytes = 10, 12
	numberBits          = 48
	// Overhead is the most that a frame adds to a datagram.
	Overhead = frameHead + 1 + 18 + spareBytes + tagBytes
	// maxPayload is above any datagram that umbra or a browser sends.
	maxPayload = 1500
)

// content is what a frame's payload is.
type content byte

const (
	ping        content = iota + 1 // a setup or nothing
	pong                           // a report
	overUDP                        // a peer's datagram
	overTCP                        // the same, of a peer that has a TCP connection to the door
	otherOrigin                    // a datagram to or from an origin, and that origin's seat
	atSpare                        // a peer's datagram, and the name of a spare port

	// toSender is added to overUDP or overTCP by an origin whose peer has proved a stream key.
	toSender content = 0x20

	hasIPv4, hasIPv6 = 0x40, 0x80
)

type frame struct {
	content content
	peer    netip.AddrPort
	payload []byte
}

// session is the keys of one tunnel, which follow from the pass and both ends' nonces.
type session struct {
	name     uint16
	out, in  cipher.AEAD
	sent     uint64
	received replay.Filter
	nonce    [12]byte // kept, like buffer, so that a datagram makes no garbage
	buffer   []byte
}

func newSession(pass Pass, origins, servers nonce, atOrigin bool) *session {
	keys := mac(pass, []byte("umbra tunnel keys 1"), origins[:], servers[:])
	s := &session{name: binary.BigEndian.Uint16(origins[:]), out: gcm(keys[:16]), in: gcm(keys[16:])}
	if !atOrigin {
		s.out, s.in = s.in, s.out
	}
	return s
}

func gcm(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // only a wrong size fails, in both calls
	aead, _ := cipher.NewGCMWithTagSize(block, tagBytes)
	return aead
}

// seal returns a frame's datagram, which is valid until the next call. more follows the payload.
func (s *session) seal(f frame, more ...byte) []byte {
	b := binary.BigEndian.AppendUint64(append(s.buffer[:0], FirstByte, kindFrame), uint64(s.name)<<numberBits|s.sent)
	s.sent++
	switch ip := f.peer.Addr(); {
	case ip.Is4():
		b = binary.BigEndian.AppendUint16(append(append(b, byte(f.content)|hasIPv4), new(ip.As4())[:]...), f.peer.Port())
	case ip.Is6():
		b = binary.BigEndian.AppendUint16(append(append(b, byte(f.content)|hasIPv6), new(ip.As16())[:]...), f.peer.Port())
	default:
		b = append(b, byte(f.content))
	}
	b = slices.Grow(append(append(b, f.payload...), more...), tagBytes)
	copy(s.nonce[:], b[:frameHead])
	s.buffer = s.out.Seal(b[:frameHead], s.nonce[:], b[frameHead:], s.nonce[:frameHead])
	return s.buffer
}

// owns reports whether a datagram of kindFrame names this session.
func (s *session) owns(datagram []byte) bool {
	return s != nil && len(datagram) > frameHead+tagBytes && binary.BigEndian.Uint16(datagram[2:]) == s.name
}

// open decrypts a datagram that the session owns into room, once. newest is false for one that a later one has overtaken.
func (s *session) open(datagram, room []byte) (f frame, newest, ok bool) {
	number := binary.BigEndian.Uint64(datagram[2:]) & (1<<numberBits - 1)
	if !s.received.Fresh(number) {
		return f, false, false
	}
	copy(s.nonce[:], datagram[:frameHead])
	body, err := s.in.Open(room[:0], s.nonce[:], datagram[frameHead:], datagram[:frameHead])
	if err != nil {
		return f, false, false
	}
	newest = number >= s.received.Next()
	s.received.Accept(number)
	f.content, f.payload = content(body[0]&^(hasIPv4|hasIPv6)), body[1:]
	size := 0
	if body[0]&hasIPv4 != 0 {
		size = 4
	} else if body[0]&hasIPv6 != 0 {
		size = 16
	}
	if size > 0 && len(f.payload) >= size+2 {
		ip, _ := netip.AddrFromSlice(f.payload[:size])
		f.peer, f.payload = netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(f.payload[size:])), f.payload[size+2:]
	}
	return f, newest, true
}

// setup is what an origin tells a server.
type setup struct {
	// Budget is in bits a second.
	Budget int64 `cbor:"1,keyasint"`
	// Self are the server's addresses, as the operator has named it.
	Self []netip.AddrPort `cbor:"2,keyasint"`
	// Doors are this origin's on the linked servers.
	Doors []netip.AddrPort `cbor:"3,keyasint"`
	// Idle says that the server is to pass nothing on from its door for now.
	Idle bool `cbor:"4,keyasint,omitempty"`
}

// report is a server's answer to each ping.
type report struct {
	// Own are the hosts from which this origin calls, and Others those from which the other origin does, or last did.
	Own    []netip.Addr `cbor:"1,keyasint"`
	Others []netip.Addr `cbor:"5,keyasint,omitempty"`
	// HasOther says that another origin has a tunnel to it.
	HasOther bool `cbor:"2,keyasint,omitempty"`
	// Passed and Refused count the datagrams that have come to this origin's door.
	Passed  uint64 `cbor:"3,keyasint,omitempty"`
	Refused uint64 `cbor:"4,keyasint,omitempty"`
	// Narrow says that the server's own upload limit is too low for the budget.
	Narrow bool `cbor:"6,keyasint,omitempty"`
}
