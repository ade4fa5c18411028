package archived_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"testing"

	"pgregory.net/rapid"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
)

func TestOnlyTheSignedBytesPassAsTheSignedChunk(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	origin := identity.KeyOf(key)
	_, stranger, _ := ed25519.GenerateKey(nil)
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "data")
		seq, began := rapid.Uint64Range(1, 1<<53).Draw(t, "seq"), rapid.Int64Min(0).Draw(t, "time")
		holders := make([]catalogue.Holder, rapid.IntRange(0, catalogue.MaxHolders).Draw(t, "holders"))
		for i := range holders {
			holders[i].Addr = netip.MustParseAddrPort(rapid.SampledFrom([]string{"192.0.2.1:7400", "[2001:db8::1]:1"}).Draw(t, "address"))
		}
		entry := catalogue.Entry{
			Telescope: catalogue.Stream, Shelves: []catalogue.Shelf{{Size: int64(len(data)), Holders: holders}},
			Files: []catalogue.File{{Name: catalogue.ChunkName(7, seq), Size: int64(len(data)), Time: began, Hash: sha256.Sum256(data), Seq: seq}},
		}
		at := catalogue.Position{Run: 7, Index: 3}
		signed := catalogue.Sign(key, at, &entry)
		if opened, got, err := archived.Open(origin, catalogue.ChunkName(7, seq), append(archived.Head(signed), data...)); err != nil || !bytes.Equal(opened, data) || int64(got.Time) != began {
			t.Fatalf("got time %d (%v), want %d", got.Time, err, began)
		}
		flipped := func(b []byte) []byte {
			b = bytes.Clone(b)
			b[rapid.IntRange(0, len(b)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			return b
		}
		refuse := func(what string, entry []byte, seq uint64, data []byte) {
			if _, _, err := archived.Open(origin, catalogue.ChunkName(7, seq), append(archived.Head(entry), data...)); err == nil {
				t.Fatalf("%s passed", what)
			}
		}
		refuse("changed data", signed, seq, flipped(data))
		refuse("a changed entry", flipped(signed), seq, data)
		refuse("half an entry", signed[:len(signed)/2], seq, data)
		refuse("another second of the show", signed, seq+1, data)
		refuse("a stranger's entry", catalogue.Sign(stranger, at, &entry), seq, data)
		entry.Telescope = "north"
		refuse("a station's file", catalogue.Sign(key, at, &entry), seq, data)
	})
}
