package registrar

import (
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
)

func TestTheShowHasAPictureOnlyWhileAChunkLasts(t *testing.T) {
	var s sentSeconds
	for seq, at := range map[uint64]int64{1: 28e9, 2: 29e9, 10: 35e9, 11: 45e9} {
		s.noteArchived(catalogue.Item{File: &catalogue.File{Seq: seq, Time: at}})
	}
	for at, want := range map[unit.Instant]bool{27.9e9: false, 28.99e9: true, 30.1e9: true, 30.5e9: false, 34.5e9: false, 42e9: true, 47e9: false} {
		if s.hadPicture(at) != want {
			t.Errorf("at %v it says %v", at.Sub(0), !want)
		}
	}
}
