package chunk

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"reflect"
	"testing"

	"umbra/internal/base/unit"
)

func keys(n byte) (Signer, Verifier) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
	return Signer{Key: key}, NewVerifier(key.Public().(ed25519.PublicKey))
}

// sliced signs a chunk with a slice for each part.
func sliced(s Signer, seq uint32, parts ...string) (*Chunk, []*Slice) {
	var raw [][]byte
	for _, p := range parts {
		raw = append(raw, []byte(p))
	}
	whole := s.Chunk(Header{Run: 5, Seq: uint64(seq), Time: 1e18, Flags: Keyframe, Counts: Counts{1, 2, 3, 4}, Link: "link"}, raw)
	var slices []*Slice
	for i, part := range raw {
		var ends *Chunk
		if i == len(raw)-1 {
			ends = whole
		}
		h := SliceHeader{Pos: FirstPos(3) + Pos(10+i), Run: 5, Seq: uint64(seq), Index: uint16(i), Time: 2e18, Rate: 2 * unit.Mbps}
		slices = append(slices, s.Slice(h, part, ends))
	}
	return whole, slices
}

func TestAChunkComesBackFromItsSlices(t *testing.T) {
	signer, verifier := keys(1)
	want, slices := sliced(signer, 7, "the ", "", "corona")
	for i, sent := range slices {
		got, err := verifier.Slice(bytes.Clone(sent.Raw))
		if err != nil || !reflect.DeepEqual(got, sent) || got.ChunkStart() != slices[0].Pos || got.Pos.Epoch() != 3 || got.Rate != 2*unit.Mbps {
			t.Fatalf("slice %d: %+v, %v", i, got, err)
		}
		proof := got.Proof()
		if h, err := proof.Open(verifier); err != nil || h != sent.SliceHeader {
			t.Fatalf("proof %d: %+v, %v", i, h, err)
		}
	}
	got, err := verifier.Chunk(slices)
	if err != nil || got.Header != want.Header || string(got.Bytes()) != "the corona" || got.Hash != sha256.Sum256([]byte("the corona")) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestNoByteOfASliceOrProofCanChange(t *testing.T) {
	signer, verifier := keys(1)
	_, slices := sliced(signer, 7, "first", "last")
	for _, s := range slices {
		for i := range s.Raw {
			forged := bytes.Clone(s.Raw)
			forged[i] ^= 1
			for _, raw := range [][]byte{forged, s.Raw[:i]} {
				if _, err := verifier.Slice(raw); !errors.Is(err, ErrForged) {
					t.Fatalf("changed or cut at byte %d: %v", i, err)
				}
			}
		}
	}
	for i := range ProofSize {
		proof := slices[0].Proof()
		proof[i] ^= 1
		if _, err := proof.Open(verifier); err == nil {
			t.Fatalf("a proof passed with byte %d changed", i)
		}
	}
}

func TestGenuineSlicesMakeNoOtherChunk(t *testing.T) {
	signer, verifier := keys(1)
	_, a := sliced(signer, 7, "one", "two", "three")
	_, b := sliced(signer, 8, "uno", "dos", "tres")
	for name, slices := range map[string][]*Slice{
		"none": nil, "no end": a[:2], "no start": a[1:], "reordered": {a[1], a[0], a[2]},
		"repeated": {a[0], a[1], a[1], a[2]}, "mixed": {a[0], b[1], a[2]}, "another's end": {a[0], a[1], b[2]},
	} {
		if _, err := verifier.Chunk(slices); !errors.Is(err, ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASignatureHoldsForOneKeyKindAndHeader(t *testing.T) {
	signer, verifier := keys(1)
	_, stranger := keys(2)
	body := []byte("body")
	sig := signer.Statement("a", body)
	if verifier.Statement("a", body, sig) != nil || verifier.Statement("b", body, sig) == nil || stranger.Statement("a", body, sig) == nil {
		t.Error("a statement passed for another, or failed for itself")
	}
	whole, _ := sliced(signer, 7, "bytes")
	public := signer.Key.Public().(ed25519.PublicKey)
	if err := whole.Verify(public, whole.Sig); err != nil {
		t.Fatal(err)
	}
	for field := range reflect.TypeFor[Header]().Fields() {
		altered := whole.Header
		reflect.ValueOf(&altered).Elem().FieldByIndex(field.Index).SetZero()
		if altered.Verify(public, whole.Sig) == nil {
			t.Errorf("the signature does not cover %s", field.Name)
		}
	}
}

func FuzzSlice(f *testing.F) {
	signer, verifier := keys(1)
	_, slices := sliced(signer, 7, "first", "last")
	for _, s := range slices {
		f.Add(s.Raw)
	}
	f.Add(append([]byte{byte(Last)}, make([]byte, Overhead)...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		genuine := bytes.Equal(raw, slices[0].Raw) || bytes.Equal(raw, slices[1].Raw)
		if _, err := verifier.Slice(raw); (err == nil) != genuine {
			t.Fatalf("genuine is %v, and the verdict %v", genuine, err)
		}
	})
}
