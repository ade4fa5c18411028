package registrar

import (
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

func TestTheShowHasAPictureOnlyWhileAChunkLasts(t *testing.T) {
	var s sentSeconds
	for seq, at := range map[uint64]int64{1: 28e9, 2: 29e9, 10: 35e9, 11: 45e9} {
		s.noteArchived(catalogue.Item{File: &catalogue.File{Seq: seq, Time: at}})
	}
	for at, want := range map[unit.Instant]bool{27.9e9: false, 28.99e9: true, 30.1e9: true, 30.5e9: false, 34.5e9: false, 42e9: true, 47e9: false} {
		if had, known := s.hadPicture(at); had != want || known != (at < 47e9) {
			t.Errorf("at %v it says %v, and that is known: %v", at.Sub(0), had, known)
		}
	}
}

func TestTheStartOfAVeryFastCamerasSecondIsNotTakenForAllOfIt(t *testing.T) {
	r := &Registrar{stream: &stream{feed: NewFeed()}}
	second := sent.Second{ID: sent.ID{Tape: 7, Number: 1}, Pictures: 255, Print: 2}
	link := chain.Record{Tape: chain.TapeFor(1, second.ID, 0)}.Link()
	for i, want := range []sent.Fate{sent.Wanted, sent.Archived} {
		facts := catalogue.ChunkFacts{Link: link, Pictures: media.Pictures{Count: 255, Print: uint32(1 + i)}}
		r.stream.feed.sent.noteArchived(catalogue.Item{File: &catalogue.File{Seq: 1, Facts: facts}})
		if got := r.FateOf(second); got != want {
			t.Errorf("after chunk %d its fate is %d, not %d", 1+i, got, want)
		}
	}
}

func TestASecondLeadsInToAnArchivedOneWithNoKeyframe(t *testing.T) {
	r := &Registrar{stream: &stream{feed: NewFeed()}}
	for number, start := range map[uint32]catalogue.ChunkStart{5: catalogue.NoKeyframe, 9: catalogue.Keyframe} {
		link := chain.Record{Tape: chain.TapeFor(1, sent.ID{Tape: 7, Number: number}, 0)}.Link()
		r.stream.feed.sent.noteArchived(catalogue.Item{File: &catalogue.File{Seq: 1, Facts: catalogue.ChunkFacts{Link: link, Start: start}}})
	}
	for number := range uint32(12) {
		if got := r.LeadsIn(sent.ID{Tape: 7, Number: number}); got != (number == 4) {
			t.Errorf("for second %d it says %v", number, got)
		}
	}
}
