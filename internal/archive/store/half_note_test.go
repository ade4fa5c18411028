package store

import (
	"bytes"
	"os"
	"testing"
)

func TestAHalfIsKnownWhateverIsLeftOfItsFile(t *testing.T) {
	data := bytes.Repeat([]byte{1}, MinHalvedBytes)
	half, err := CutHalf(Describe(data), Even, piecesOf(data))
	if err != nil {
		t.Fatal(err)
	}
	m := Describe(half)
	id, raw := m.ID(), append(bytes.Clone(m), half...)
	known := func(s *Store, err error) bool {
		if err != nil {
			t.Fatal(err)
		}
		_, ok := OpenHalfIndex(s).Of(id)
		return ok
	}
	fsys := diskWithShelf(id, raw) // as an earlier release left it
	if !known(openWithRoom(fsys)) {
		t.Fatal("a sound half is not known")
	}
	if f, err := fsys.OpenFile(fileName(id), os.O_WRONLY); err != nil || f.Truncate(10) != nil || !known(openWithRoom(fsys)) {
		t.Errorf("it was forgotten with its label: %v", err)
	}

	s, err := openWithRoom(diskWithShelf(id, raw[:10]))
	if known(s, err) || s.Has(id) || !OpenHalfIndex(s).Nameless(id) {
		t.Error("a half with no label and no note is not taken for nameless")
	}
	whole := Describe(data)
	s, err = openWithRoom(diskWithShelf(whole.ID(), append(bytes.Clone(whole), data[:PieceBytes]...)))
	if known(s, err) || s.Has(whole.ID()) || OpenHalfIndex(s).Nameless(whole.ID()) {
		t.Error("a shelf that was cut short is taken for nameless")
	}
}
