package store

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func piecesOf(data []byte) PieceGetter {
	return func(pieces []int, sink func(int, []byte) error) error {
		for _, piece := range pieces {
			rest := data[piece*PieceBytes:]
			sink(piece, rest[:min(len(rest), PieceBytes)])
		}
		return nil
	}
}

func TestAnyTwoHalvesGiveTheThird(t *testing.T) {
	for _, size := range []int64{MinHalvedBytes, MinHalvedBytes + 1, MinHalvedBytes + PieceBytes, MinHalvedBytes + PieceBytes + 1} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		whole, pairs := Describe(data), make([]int, HalfPairs(size))
		for i := range pairs {
			pairs[i] = i
		}
		labelAt := len(pairs) * PieceBytes
		var halves [HalfKinds][]byte
		for kind := range HalfKinds {
			halves[kind], _ = CutHalf(whole, kind, piecesOf(data))
			m, labelled, err := ParseHalfLabel(halves[kind][labelAt:])
			if err != nil || labelled != kind || m.ID() != whole.ID() || int64(len(halves[kind])) != HalfSize(size) {
				t.Fatalf("half %d of %d bytes has a wrong label or size: %v", kind, size, err)
			}
		}
		for piece := range whole.Pieces() {
			_, length := whole.Span(piece)
			if whole.Check(piece, halves[piece%2][piece/2*PieceBytes:][:length]) != nil {
				t.Errorf("piece %d of %d bytes is not in its half", piece, size)
			}
		}
		for kind := range HalfKinds {
			got, _ := CombineHalves(pairs, piecesOf(halves[(kind+1)%HalfKinds]), piecesOf(halves[(kind+2)%HalfKinds]))
			if !bytes.Equal(got, halves[kind][:labelAt]) {
				t.Errorf("half %d of %d bytes does not follow from the others", kind, size)
			}
		}
	}
}

func FuzzParseLabel(f *testing.F) {
	f.Add(append([]byte(halfMagic+"\x02"), Describe([]byte("data"))...))
	f.Add([]byte(halfMagic + "\x03"))
	f.Add([]byte(halfMagic))
	f.Fuzz(func(t *testing.T, label []byte) {
		if whole, kind, err := ParseHalfLabel(label); err == nil && (kind >= HalfKinds || whole.Size() > MaxBytes) {
			t.Errorf("half %d of %d bytes", kind, whole.Size())
		}
	})
}
