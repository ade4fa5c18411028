package transport

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"slices"

	"github.com/flynn/noise"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

const (
	prologue = "umbra lane 1"
	keyBytes = 32
)

// handshaker runs Noise_IX_25519_AESGCM_SHA256:
//
//	Dial:   e, s
//	Accept: e, ee, se, s, es
//
// The prologue names the protocol's version and the broadcast, so two peers that differ in either get no keys, and read none of each other's messages.
type handshaker struct {
	static    *ecdh.PrivateKey
	version   uint8
	broadcast ed25519.PublicKey
}

// pendingDial can rebuild its state, because a forged Accept spoils it.
type pendingDial struct {
	ephemeral [keyBytes]byte
	state     *noise.HandshakeState
}

func newHandshaker(key ed25519.PrivateKey, broadcast ed25519.PublicKey) *handshaker {
	return &handshaker{static: must(ecdh.X25519().NewPrivateKey(identity.ExchangeKey(key))), version: wire.Version, broadcast: broadcast}
}

// claimedID is whom a Dial names. The first sealed datagram proves it.
func claimedID(dial *wire.Dial) identity.ID { return identity.OfExchangeKey(dial.Handshake[keyBytes:]) }

func (h *handshaker) newState(dialler bool, diallerName wire.ConnID, ephemeral io.Reader) *noise.HandshakeState {
	return must(noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(&curve{DHFunc: noise.DH25519, static: h.static}, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeIX,
		Initiator:     dialler,
		Random:        ephemeral,
		Prologue:      binary.BigEndian.AppendUint32(slices.Concat([]byte(prologue), []byte{h.version}, h.broadcast), uint32(diallerName)),
		StaticKeypair: pairOf(h.static),
	}))
}

func (h *handshaker) start(name wire.ConnID) *session {
	s := &session{name: name, dialler: true, pending: new(pendingDial)}
	rand.Read(s.pending.ephemeral[:])
	h.writeDial(s)
	return s
}

func (h *handshaker) writeDial(s *session) {
	s.pending.state = h.newState(true, s.name, bytes.NewReader(s.pending.ephemeral[:]))
	message, _, _, err := s.pending.state.WriteMessage(nil, nil)
	s.dial.Handshake = [wire.DialHandshakeSize]byte(must(message, err))
}

// answer gives no keys if the Dial's are not usable. It is safe for concurrent use.
func (h *handshaker) answer(diallerName wire.ConnID, dial *wire.Dial) *answer {
	state := h.newState(false, diallerName, rand.Reader)
	if _, _, _, err := state.ReadMessage(nil, dial.Handshake[:]); err != nil {
		return &answer{}
	}
	message, fromDialler, toDialler, err := state.WriteMessage(nil, nil)
	if err != nil {
		return &answer{}
	}
	return &answer{wire.Accept{Handshake: [wire.AcceptHandshakeSize]byte(message)}, newKeys(toDialler, fromDialler)}
}

// finish reports whether accept answers s's Dial. If not, s can still take one that does.
func (h *handshaker) finish(s *session, accept *wire.Accept) bool {
	_, fromDialler, toDialler, err := s.pending.state.ReadMessage(nil, accept.Handshake[:])
	if err != nil {
		h.writeDial(s)
		return false
	}
	s.peer = identity.OfExchangeKey(s.pending.state.PeerStatic())
	s.keys, s.pending = newKeys(fromDialler, toDialler), nil
	s.answer.Store(&answer{*accept, s.keys})
	return true
}

// curve is X25519 for one handshake. It keeps its two private keys parsed:
// parsing derives the public key, which would double the cost of each step.
type curve struct {
	noise.DHFunc
	static, ephemeral *ecdh.PrivateKey
}

func pairOf(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}

func (c *curve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	secret := make([]byte, keyBytes)
	if _, err := io.ReadFull(random, secret); err != nil {
		return noise.DHKey{}, err
	}
	c.ephemeral = must(ecdh.X25519().NewPrivateKey(secret))
	return pairOf(c.ephemeral), nil
}

func (c *curve) DH(private, public []byte) ([]byte, error) {
	theirs, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(private, c.static.Bytes()) == 1 {
		return c.static.ECDH(theirs)
	}
	return c.ephemeral.ECDH(theirs)
}
