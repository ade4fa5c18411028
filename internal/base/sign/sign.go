// Package sign makes and checks every signature in umbra's own formats, with Ed25519.
//
// A signature covers three things: a domain, which names the kind of statement and the version of
// its format; the broadcast's key; and the statement's bytes exactly as they are stored and sent.
// So a signature is never valid for another kind of statement, or in another broadcast.
package sign

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
)

// Size is the length of a signature.
const Size = ed25519.SignatureSize

// ErrForged reports a statement that its supposed signer did not sign.
var ErrForged = errors.New("the signature does not check out")

// Domain is a kind of statement in the live stream. Its body is signed as it is.
type Domain string

func (d Domain) message(broadcast, body []byte) []byte {
	return slices.Concat([]byte(d), []byte{0}, broadcast, body)
}

// HashedDomain is a kind of statement in the archive. Its body can be a megabyte long, so the hash is signed.
type HashedDomain string

func (d HashedDomain) message(broadcast, body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat([]byte(d), broadcast, sum[:])
}

// The archive's statements. They are stored on disk, so these texts must never change.
const (
	Entry      HashedDomain = "umbra archive entry 1"
	Record     HashedDomain = "umbra archive record 1"
	Grant      HashedDomain = "umbra archive grant 1"
	Ack        HashedDomain = "umbra archive ack 1"
	Checkpoint HashedDomain = "umbra archive checkpoint 1"
	Edition    HashedDomain = "umbra archive edition 1"
	Warrant    HashedDomain = "umbra archive warrant 1"
)

type domain interface {
	message(broadcast, body []byte) []byte
}

// Make returns the signature of body.
func Make[D domain](d D, signer ed25519.PrivateKey, broadcast, body []byte) [Size]byte {
	return [Size]byte(ed25519.Sign(signer, d.message(broadcast, body)))
}

// Valid reports whether sig is what Make returned.
func Valid[D domain](d D, signer ed25519.PublicKey, broadcast, body []byte, sig [Size]byte) bool {
	return ed25519.Verify(signer, d.message(broadcast, body), sig[:])
}

// Sign returns body followed by its signature.
func (d HashedDomain) Sign(signer ed25519.PrivateKey, broadcast [ed25519.PublicKeySize]byte, body []byte) []byte {
	sig := Make(d, signer, broadcast[:], body)
	return slices.Concat(body, sig[:])
}

// Open checks what Sign returned, and gives the body.
func (d HashedDomain) Open(signer, broadcast [ed25519.PublicKeySize]byte, signed []byte) ([]byte, error) {
	cut := len(signed) - Size
	if cut < 0 || !Valid(d, signer[:], broadcast[:], signed[:cut], [Size]byte(signed[cut:])) {
		return nil, ErrForged
	}
	return signed[:cut], nil
}
