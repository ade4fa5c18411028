package main

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

func TestExportReportsNoGapThatASenderHasFilled(t *testing.T) {
	// Chunk 2 is the start of second 2. Those from 100 on came late.
	seconds := map[uint64]uint32{1: 1, 4: 5, 100: 2, 101: 3, 102: 4}
	for _, c := range []struct {
		written []uint64
		want    []gap
	}{
		{[]uint64{1, 100, 101, 102, 4}, nil},
		{[]uint64{1, 100, 102, 4}, []gap{{101, 101}}},
	} {
		var written []chain.Place
		for _, seq := range c.written {
			record := chain.Record{Tape: chain.TapeFor(seq, sent.ID{Tape: 9, Number: seconds[seq]}, 0)}
			written = append(written, chain.Place{Moment: chunk.Moment{Seq: seq}, Link: record.Link()})
		}
		if got := (numbering{first: 1, last: 102, spare: map[uint64]bool{2: true}, clocks: chain.Clocks{}}).gaps(written); !slices.Equal(got, c.want) {
			t.Errorf("with the chunks %v, the gaps are %v", c.written, got)
		}
	}
}

func TestExportReportsAGapBetweenTwoTelescopesOnlyIfTimeIsMissing(t *testing.T) {
	place := func(seq, tape uint64, at time.Duration) chain.Place {
		record := chain.Record{Tape: chain.TapeFor(seq, sent.ID{Tape: tape, Number: 7}, uint32(tape))}
		return chain.Place{Moment: chunk.Moment{Seq: seq, Time: unit.Instant(at)}, Link: record.Link()}
	}
	for step, want := range map[time.Duration][]gap{1300 * time.Millisecond: nil, 2 * time.Second: {{2, 99}}} {
		n := numbering{first: 1, last: 100, clocks: chain.Clocks{}}
		if got := n.gaps([]chain.Place{place(1, 8, 0), place(100, 9, step)}); !slices.Equal(got, want) {
			t.Errorf("with chunks %v apart, the gaps are %v", step, got)
		}
	}
}

func TestLateNumbersMakeNoGapBesideAPlainEncodersChunks(t *testing.T) {
	plain := func(seq uint64, second time.Duration) chain.Place {
		return chain.Place{Moment: chunk.Moment{Seq: seq, Time: unit.Instant(second * time.Second)}}
	}
	late := plain(100, 2)
	late.Link = chain.Record{Late: true, Tape: chain.TapeFor(100, sent.ID{Tape: 9, Number: 7}, 0)}.Link()
	for name, c := range map[string]struct {
		written []chain.Place
		want    []gap
	}{
		"displaced":                {[]chain.Place{plain(1, 1), plain(2, 2)}, nil},
		"displaced, beside a hole": {[]chain.Place{plain(1, 1), plain(2, 2), plain(4, 4)}, []gap{{3, 3}}},
		"filling a hole":           {[]chain.Place{plain(1, 1), late, plain(3, 3)}, nil},
		"filling a part of a hole": {[]chain.Place{plain(1, 1), late, plain(4, 4)}, []gap{{101, 101}}},
	} {
		n := numbering{first: 1, last: 100, spare: map[uint64]bool{100: !slices.Contains(c.written, late)}, clocks: chain.Clocks{}}
		if got := n.gaps(c.written); !slices.Equal(got, c.want) {
			t.Errorf("%s: the gaps are %v", name, got)
		}
	}
}

func TestAGapBesideLateSecondsHasOneNumberForEachMissingSecond(t *testing.T) {
	late := chunk.Number(3, 100) // its run numbers second 0 so
	live := func(seq uint64, second uint32) catalogue.Item { return sentSecond(seq, second, false) }
	sentLate := func(second uint32) catalogue.Item { return sentSecond(late+uint64(second), second, true) }
	for name, c := range map[string]struct {
		written, unfetched []catalogue.Item
		want               []gap
	}{
		"before them":         {[]catalogue.Item{live(1, 1), sentLate(3), live(4, 4)}, nil, []gap{{late + 2, late + 2}}},
		"after them":          {[]catalogue.Item{live(1, 1), sentLate(2), live(3, 6)}, nil, []gap{{late + 3, late + 5}}},
		"among them":          {[]catalogue.Item{live(1, 1), sentLate(2), sentLate(5)}, []catalogue.Item{sentLate(3)}, []gap{{late + 3, late + 4}}},
		"the last of them":    {[]catalogue.Item{live(1, 1), sentLate(2)}, []catalogue.Item{sentLate(3), sentLate(4)}, []gap{{late + 3, late + 4}}},
		"all of them":         {[]catalogue.Item{live(1, 1)}, []catalogue.Item{sentLate(2)}, []gap{{late + 2, late + 2}}},
		"the last live chunk": {[]catalogue.Item{live(1, 1), sentLate(2), live(3, 3)}, []catalogue.Item{live(4, 4)}, []gap{{4, 4}}},
	} {
		n := numbering{first: 1, clocks: chain.Clocks{}, listed: slices.Concat(c.written, c.unfetched)}
		for _, it := range n.listed {
			n.last = max(n.last, it.Seq)
		}
		var written []chain.Place
		for _, it := range c.written {
			written = append(written, it.Place())
		}
		if got := n.gaps(written); !slices.Equal(got, c.want) {
			t.Errorf("%s: the gaps are %v, not %v", name, got, c.want)
		}
	}
}

func TestExportReportsATakeoverAsAGapOnlyIfASecondIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		first, backup [2]uint32 // the seconds that each has signed
		gaps          int
		otherPictures uint32
	}{
		"the backup goes on":                  {[2]uint32{1, 4}, [2]uint32{5, 8}, 0, 0},
		"it signs some seconds again":         {[2]uint32{1, 4}, [2]uint32{3, 8}, 0, 0},
		"it has all the span's seconds too":   {[2]uint32{3, 4}, [2]uint32{3, 8}, 0, 0},
		"the archive lacks one second of two": {[2]uint32{1, 3}, [2]uint32{5, 8}, 1, 0},
		"the two have other pictures at once": {[2]uint32{1, 6}, [2]uint32{3, 8}, 0, 100},
	} {
		var listed []catalogue.Item
		for i, seconds := range [][2]uint32{c.first, c.backup} {
			for second := seconds[0]; second <= seconds[1]; second++ {
				seq := chunk.Number(uint32(1+i), second)
				file := &catalogue.File{Name: catalogue.ChunkName(7, seq), Seq: seq, Time: int64(second) * int64(time.Second)}
				file.Facts.Start, file.Facts.Pictures.Print = catalogue.Keyframe, second+uint32(i)*c.otherPictures
				file.Facts.Link = chain.Record{After: uint64(i) * chunk.Number(1, seconds[0]-1)}.Link()
				listed = append(listed, catalogue.Item{File: file, Entry: &catalogue.Entry{Telescope: catalogue.Stream}})
			}
		}
		n := numbering{first: listed[0].Seq, last: listed[len(listed)-1].Seq, clocks: chain.ClocksOf(listed)}
		part := chain.PartOf(listed, chain.Options{Clocks: n.clocks})
		n.take(listed, part)
		var written []chain.Place
		for _, it := range part.Show {
			written = append(written, it.Place())
		}
		if got := n.gaps(written); len(got) != c.gaps {
			t.Errorf("%s: the gaps are %v", name, got)
		}
	}
}
