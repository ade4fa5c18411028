package identity

import "crypto/ed25519"

// Key is a peer's public key. The origin's key also names the broadcast.
type Key [ed25519.PublicKeySize]byte

// KeyOf returns the public key of a private key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private.Public().(ed25519.PublicKey)) }

// String is the peer's name, as in its /status.
func (k Key) String() string {
	id, _ := Of(k[:]) // an invalid key can sign nothing, so it may as well have the zero name
	return id.String()
}
