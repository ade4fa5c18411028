package store

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"umbra/lab/knownbug"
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

	var seen error
	if !known(openWithRoom(diskWithShelf(id, raw[:10]))) {
		seen = errors.New("nothing says what the file was a half of")
	}
	knownbug.Open(t, "A half whose label was damaged before the upgrade cannot be mended, and keeps its keeper from retiring.", seen)
}
