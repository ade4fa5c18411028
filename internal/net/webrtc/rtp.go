package webrtc

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	rtpHeaderSize = 12
	rtpTagSize    = 16
	rtpOverhead   = rtpHeaderSize + rtpTagSize

	// plainHeader is the first byte of a packet with no padding, no extension and no list of contributors.
	plainHeader = 0x80
	// A packet claims to be 10 ms of PCMU, whose payload type is 0, from the source that carrier/js/sdp.js expects.
	samplesPerPacket = 80
	programSource    = 1
	// maxSources bounds the state that one browser can make the program keep. Firefox sends on eight tracks.
	maxSources = 16

	rtpKeyBytes, rtpSaltBytes = 16, 12
)

// isRTP tells a link's RTP packets from its DTLS records.
func isRTP(data []byte) bool { return data[0] >= plainHeader }

// rtpSession wraps datagrams as SRTP packets under AES-128-GCM (RFC 7714). It is safe for concurrent use.
//
// pion/srtp keeps a packet's state in six places, and a server with thousands of children waits for memory at each.
type rtpSession struct {
	out    rtpCipher
	number uint64 // of the last packet, under out.mu

	in      rtpCipher
	sources []rtpSource // under in.mu
	first   [1]rtpSource
}

type rtpSource struct {
	name    uint32
	highest uint64 // of the numbers that have come
}

type rtpCipher struct {
	mu sync.Mutex
	cipher.AEAD
	salt  [rtpSaltBytes]byte
	nonce [rtpSaltBytes]byte // reused, so that a packet makes no garbage
}

func newRTPSession(s *secrets) *rtpSession {
	material := s.export("EXTRACTOR-dtls_srtp", 2*(rtpKeyBytes+rtpSaltBytes)) // RFC 5764, with the client's first
	keys, salts := material[:2*rtpKeyBytes], material[2*rtpKeyBytes:]
	r := new(rtpSession)
	r.out.derive(keys[:rtpKeyBytes], salts[:rtpSaltBytes])
	r.in.derive(keys[rtpKeyBytes:], salts[rtpSaltBytes:])
	r.sources = r.first[:0]
	return r
}

// derive makes the session's key and salt from the master's (RFC 3711, section 4.3).
func (c *rtpCipher) derive(masterKey, masterSalt []byte) {
	const keyLabel, saltLabel, labelAt = 0, 2, 7
	master := sure(aes.NewCipher(masterKey))
	block := func(label byte) []byte {
		b := make([]byte, aes.BlockSize)
		copy(b, masterSalt)
		b[labelAt] ^= label
		master.Encrypt(b, b)
		return b
	}
	c.AEAD, c.salt = gcm(block(keyLabel)), [rtpSaltBytes]byte(block(saltLabel))
}

func (c *rtpCipher) nonceFor(source uint32, number uint64) []byte {
	order := binary.BigEndian
	order.PutUint32(c.nonce[:], order.Uint32(c.salt[:])^source>>16)
	order.PutUint64(c.nonce[4:], order.Uint64(c.salt[4:])^uint64(source)<<48^number)
	return c.nonce[:]
}

// seal makes a packet, in place, of a datagram that has room for the header before it and for the tag after it.
func (r *rtpSession) seal(packet []byte) {
	r.out.mu.Lock()
	defer r.out.mu.Unlock()
	r.number++ // its 48 bits last for thousands of years
	packet[0], packet[1] = plainHeader, 0
	binary.BigEndian.PutUint16(packet[2:], uint16(r.number))
	binary.BigEndian.PutUint32(packet[4:], uint32(r.number*samplesPerPacket))
	binary.BigEndian.PutUint32(packet[8:], programSource)
	header, body := packet[:rtpHeaderSize], packet[rtpHeaderSize:len(packet)-rtpTagSize]
	r.out.Seal(body[:0], r.out.nonceFor(programSource, r.number), body, header)
}

// open decrypts a packet in place and returns its datagram. It returns nil for RTCP and for a forgery. It lets replays through, which the lane rejects.
func (r *rtpSession) open(packet []byte) []byte {
	if len(packet) <= rtpOverhead || packet[0] != plainHeader || packet[1]&0x7f != 0 {
		return nil
	}
	r.in.mu.Lock()
	defer r.in.mu.Unlock()
	name, number := binary.BigEndian.Uint32(packet[8:]), uint64(binary.BigEndian.Uint16(packet[2:]))
	i := slices.IndexFunc(r.sources, func(s rtpSource) bool { return s.name == name })
	if i >= 0 {
		number = r.sources[i].complete(uint16(number))
	} else if len(r.sources) == maxSources {
		return nil
	}
	header, body := packet[:rtpHeaderSize], packet[rtpHeaderSize:]
	data, err := r.in.Open(body[:0], r.in.nonceFor(name, number), body, header)
	switch {
	case err != nil:
	case i < 0:
		r.sources = append(r.sources, rtpSource{name, number})
	default:
		r.sources[i].highest = max(r.sources[i].highest, number)
	}
	return data
}

// complete returns the number with the given low bits that is nearest to the highest so far.
func (s *rtpSource) complete(low uint16) uint64 {
	number := int64(s.highest) + int64(int16(low-uint16(s.highest)))
	if number < 0 {
		return uint64(low)
	}
	return uint64(number)
}
