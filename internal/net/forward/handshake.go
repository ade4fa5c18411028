package forward

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"umbra/internal/base/sign"
)

// FirstByte begins every datagram between an origin and a server.
const FirstByte = 0x1c

// The second byte is the kind:
//
//	hello:   nonce(16) process(8) seat(1) signature(64) proof of the pass(16)
//	welcome: the hello's nonce(16) the server's nonce(16) proof of the pass(16)
//	refusal: the hello's nonce(16) problem(1)
//	frame:   see session.go
//	knock:   the hello's nonce(16)
//
// The broadcast's key signs a hello, so a server knows the origin even if their passes differ. Both answers are smaller than the hello.
// A knock goes from the origin to a door, and shows that the door is open if it comes back through the tunnel.
// Beside a tunnel over IPv6, one over IPv4 shows the server the origin's address in that family.
const (
	kindHello = iota + 1
	kindWelcome
	kindRefusal
	kindFrame
	kindKnock

	nonceBytes, processBytes, proofBytes = 16, 8, 16

	helloSigned  = 2 + nonceBytes + processBytes + 1
	helloBytes   = helloSigned + sign.Size + proofBytes
	welcomeBytes = 2 + 2*nonceBytes + proofBytes
	refusalBytes = 2 + nonceBytes + 1

	helloDomain sign.Domain = "umbra tunnel 1"
)

type nonce [nonceBytes]byte

// nonceIn takes any datagram of the handshake.
func nonceIn(datagram []byte) nonce { return nonce(datagram[2:]) }

func head(kind byte, n nonce) []byte { return append([]byte{FirstByte, kind}, n[:]...) }

type hello struct {
	nonce   nonce
	process [processBytes]byte // the same in all hellos of one Origin
	seat    Seat
}

func (h hello) signed(key ed25519.PrivateKey, pass Pass) []byte {
	body := slices.Concat(head(kindHello, h.nonce), h.process[:], []byte{byte(h.seat)})
	signature := sign.Make(helloDomain, key, key.Public().(ed25519.PublicKey), body)
	return withProof(append(body, signature[:]...), pass)
}

// openHello checks the signature of a datagram of helloBytes.
func openHello(datagram []byte, broadcast ed25519.PublicKey) (hello, bool) {
	h := hello{nonceIn(datagram), [processBytes]byte(datagram[2+nonceBytes:]), Seat(datagram[helloSigned-1])}
	return h, h.seat < Seats && sign.Valid(helloDomain, broadcast, broadcast, datagram[:helloSigned], [sign.Size]byte(datagram[helloSigned:]))
}

func mac(pass Pass, text ...[]byte) []byte {
	h := hmac.New(sha256.New, pass[:])
	h.Write(slices.Concat(text...))
	return h.Sum(nil)
}

func withProof(body []byte, pass Pass) []byte { return append(body, mac(pass, body)[:proofBytes]...) }

func hasProof(datagram []byte, pass Pass) bool {
	cut := len(datagram) - proofBytes
	return pass != Pass{} && hmac.Equal(datagram[cut:], mac(pass, datagram[:cut])[:proofBytes])
}

// Problem is why a server does not forward for an origin.
type Problem uint8

// A server's refusal has one of the first four. The origin finds the others itself.
const (
	NoProblem Problem = iota
	NoPass
	WrongPass
	OtherBroadcast
	PortTaken
	Unresolved
	Silent
	DoorClosed
)

var problemNames = [...]string{"", "no-pass", "wrong-pass", "other-broadcast", "port-taken", "unresolved", "silent", "door-closed"}

func (p Problem) String() string { return problemNames[p] }
