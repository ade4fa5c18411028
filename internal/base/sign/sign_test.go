package sign

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
)

// Released programs have stored signatures over these very messages.
func TestTheSignedBytesAreThoseOfTheFirstRelease(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, broadcast := key.Public().(ed25519.PublicKey), [32]byte{1, 2, 3}
	body, sum := []byte("body"), sha256.Sum256([]byte("body"))

	sig := Make(Domain("umbra chunk 1"), key, broadcast[:], body)
	if !ed25519.Verify(public, []byte("umbra chunk 1\x00"+string(broadcast[:])+"body"), sig[:]) {
		t.Error("a statement of the stream is signed in another way")
	}
	signed := Entry.Sign(key, broadcast, body)
	if want := ed25519.Sign(key, []byte("umbra archive entry 1"+string(broadcast[:])+string(sum[:]))); !bytes.Equal(signed, append(body, want...)) {
		t.Error("a statement of the archive is signed in another way")
	}
	if _, err := Grant.Open([32]byte(public), broadcast, signed); err != ErrForged {
		t.Errorf("an entry opened as a grant gave %v", err)
	}
}
