package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"sync/atomic"

	"github.com/flynn/noise"

	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/replay"
	"umbra/internal/net/wire"
)

// session is the cryptographic half of one lane.
type session struct {
	name     wire.ConnID
	dialler  bool
	proven   bool // a sealed datagram has come, so the other end holds the key that it named
	peer     identity.ID
	path     datagram.Path // by which the other end last reached us
	history  wire.History
	expected uint32 // the number after the highest that the node has been given

	dial    wire.Dial              // kept for repeats
	pending *pendingDial           // a dialler's, until the Accept comes
	answer  atomic.Pointer[answer] // nil until the handshake is over
	*keys                          // the answer's, once the Endpoint has looked
}

// answer is how a handshake has ended. It has no keys if that has failed.
type answer struct {
	accept wire.Accept // kept for repeats
	keys   *keys
}

type keys struct {
	// These belong to the lane's sealer, which may run on another goroutine.
	out  cipher.AEAD
	sent replay.Filter

	// These are under Endpoint.opening.
	in       cipher.AEAD
	received replay.Filter
	nonce    nonce
}

func newKeys(out, in *noise.CipherState) *keys { return &keys{out: gcm(out), in: gcm(in)} }

// cipherKeyBytes selects AES-128, which is as strong as the handshake's curve, and takes less time than AES-256.
const cipherKeyBytes = 16

// gcm builds the cipher from a key of the handshake's. Noise's own wrapper allocates for each message.
func gcm(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	return must(cipher.NewGCMWithTagSize(must(aes.NewCipher(key[:cipherKeyBytes])), wire.TagSize))
}

// must is for errors that only a wrong constant in this package can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// agreed returns the keys, or nil. Any goroutine may call it.
func (s *session) agreed() *keys {
	a := s.answer.Load()
	if a == nil {
		return nil
	}
	return a.keys
}

func (s *session) keyed() bool { return s.keys != nil }

// nonce is room for one. It is kept, so that a datagram makes no garbage.
type nonce [12]byte

func (n *nonce) of(number uint32) []byte {
	binary.BigEndian.PutUint32(n[8:], number)
	return n[:]
}

// claim reports whether number may be sealed, and uses it up. A repeated nonce
// would give the key away, so that is ruled out here whatever the node does.
func (k *keys) claim(number uint32) bool {
	if !k.sent.Fresh(uint64(number)) {
		return false
	}
	k.sent.Accept(uint64(number))
	return true
}

// open decrypts a datagram in place, once, and returns its whole number. k may be nil.
func (k *keys) open(datagram []byte, low uint16) (number uint32, ok bool) {
	if k == nil {
		return 0, false
	}
	number = wire.FullNumber(uint32(k.received.Next()), low)
	if !k.received.Fresh(uint64(number)) {
		return 0, false
	}
	header, body := datagram[:wire.HeaderSize], datagram[wire.HeaderSize:]
	if _, err := k.in.Open(body[:0], k.nonce.of(number), body, header); err != nil {
		return 0, false
	}
	k.received.Accept(uint64(number))
	return number, true
}
