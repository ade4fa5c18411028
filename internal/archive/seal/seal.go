// Package seal is how the archive encodes and signs. A signature covers the
// very bytes that are stored and sent, so nothing is ever encoded twice.
package seal

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"umbra/internal/net/identity"
)

// Key is a public key. The origin's also names the broadcast.
type Key [ed25519.PublicKeySize]byte

// KeyOf returns the public half of a private key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private.Public().(ed25519.PublicKey)) }

// String is the peer's name, as in its /status.
func (k Key) String() string {
	id, _ := identity.Of(k[:]) // a key that is no curve point signs nothing: it may be nobody
	return id.String()
}

// Kind keeps a signature over one kind of statement from passing for another.
// Its number is the version of the statement's format.
type Kind string

const (
	Entry  Kind = "umbra archive entry 1"
	Record Kind = "umbra archive record 1"
	Grant  Kind = "umbra archive grant 1"
	Ack    Kind = "umbra archive ack 1"

	Checkpoint Kind = "umbra archive checkpoint 1"
)

// SigBytes is the length of the signature that ends a signed statement.
const SigBytes = ed25519.SignatureSize

// ErrForged reports a statement that its supposed signer did not sign.
var ErrForged = errors.New("the signature does not check out")

func (k Kind) message(broadcast Key, body []byte) []byte {
	sum := sha256.Sum256(body)
	return append(append([]byte(k), broadcast[:]...), sum[:]...)
}

// Sign returns body followed by its signature, for one broadcast only.
func (k Kind) Sign(private ed25519.PrivateKey, broadcast Key, body []byte) []byte {
	return append(body[:len(body):len(body)], ed25519.Sign(private, k.message(broadcast, body))...)
}

// Open checks what Sign returned, and gives the body.
func (k Kind) Open(signer, broadcast Key, signed []byte) ([]byte, error) {
	cut := len(signed) - SigBytes
	if cut < 0 || !ed25519.Verify(signer[:], k.message(broadcast, signed[:cut]), signed[cut:]) {
		return nil, ErrForged
	}
	return signed[:cut], nil
}

// MaxList bounds every list that Decode accepts, so that a small message
// cannot unfold into a large value.
const MaxList = 1 << 13

var decoder, _ = cbor.DecOptions{
	MaxArrayElements: MaxList,
	MaxMapPairs:      MaxList,
	IndefLength:      cbor.IndefLengthForbidden,
	TagsMd:           cbor.TagsForbidden,
}.DecMode()

// Encode gives the CBOR form of one of the archive's own types.
func Encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(err) // only a type that CBOR cannot express, whatever its value
	}
	return data
}

// Decode reads exactly one CBOR value.
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }
