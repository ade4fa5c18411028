// Package identity names peers. A peer has one Ed25519 key; its lane handshakes
// use the X25519 form of that key, and its ID is derived from that form.
package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"strconv"

	"filippo.io/edwards25519"
)

// ID is the first 128 bits of the hash of a peer's key. The zero value is nobody.
type ID struct {
	Name Name
	Rest uint64
}

// IsZero reports whether the ID is nobody's.
func (id ID) IsZero() bool { return id == ID{} }

func (id ID) String() string { return id.Name.String() }

// Tag returns the part of the ID that stands for it in a path.
func (id ID) Tag() Tag { return Tag(id.Name) }

// Tag is 32 bits of an ID. It is enough to find a loop in a path, where a false match only makes a peer choose another parent.
type Tag uint32

// Name is the part of an ID that people see. It is too short to prove who a peer is.
type Name uint64

func (n Name) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// MarshalText gives the name as 16 hex digits.
func (n Name) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (n *Name) UnmarshalText(text []byte) error {
	v, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("peer name %q is not 16 hex digits", text)
	}
	*n = Name(v)
	return nil
}

// Of returns the ID of the holder of an Ed25519 key.
func Of(key ed25519.PublicKey) (ID, error) {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return ID{}, fmt.Errorf("not an Ed25519 public key: %w", err)
	}
	return OfExchangeKey(point.BytesMontgomery()), nil
}

// OfExchangeKey returns the ID of the holder of an X25519 public key.
func OfExchangeKey(public []byte) ID {
	sum := sha256.Sum256(public)
	return ID{Name(binary.BigEndian.Uint64(sum[:])), binary.BigEndian.Uint64(sum[8:])}
}

// ExchangeKey returns the X25519 private key that belongs to an Ed25519 key.
func ExchangeKey(key ed25519.PrivateKey) []byte {
	sum := sha512.Sum512(key.Seed())
	return sum[:32]
}
