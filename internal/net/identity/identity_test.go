package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"testing"

	"pgregory.net/rapid"
)

func TestAHandshakeProvesTheIDOfTheSigningKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := ed25519.NewKeyFromSeed(rapid.SliceOfN(rapid.Byte(), ed25519.SeedSize, ed25519.SeedSize).Draw(t, "seed"))
		exchange, err := ecdh.X25519().NewPrivateKey(ExchangeKey(key))
		if err != nil {
			t.Fatal(err)
		}
		if id, err := Of(key.Public().(ed25519.PublicKey)); err != nil || id != OfExchangeKey(exchange.PublicKey().Bytes()) {
			t.Fatalf("got %v, %v", id, err)
		}
	})
	if _, err := Of([]byte("too short")); err == nil {
		t.Error("a short key has an ID")
	}
}

func TestAnIDIs128BitsAndItsNameIsTheFirst64(t *testing.T) {
	// The SHA-256 of no bytes starts with these digits.
	if id := OfExchangeKey(nil); id.String() != "e3b0c44298fc1c14" || id.Rest != 0x9afbf4c8996fb924 {
		t.Errorf("got %v and %x", id, id.Rest)
	}
}

func FuzzText(f *testing.F) {
	for _, seed := range []string{"00000000000000ff", "ABCDEF0123456789", "", "-1", "10000000000000000"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var id, again Name
		if id.UnmarshalText([]byte(text)) != nil {
			return
		}
		written, _ := id.MarshalText()
		if err := again.UnmarshalText(written); err != nil || again != id || len(written) != 16 {
			t.Fatalf("%q became %q", text, written)
		}
	})
}
