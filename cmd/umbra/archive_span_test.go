package main

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

func TestAnExportsSpanReachesIntoTheGapsAtItsEnds(t *testing.T) {
	var show []catalogue.Item
	for _, seq := range []uint64{2, 3, 10, 11, 20} { // each begins at the second with its number
		show = append(show, catalogue.Item{File: &catalogue.File{Seq: seq, Time: time.Date(2027, 8, 2, 10, 5, int(seq), 0, time.UTC).UnixNano()}})
	}
	for ends, want := range map[[2]string]string{
		{"", ""}:     "5 chunks, 2 to 20",
		{"0", "99"}:  "5 chunks, 2 to 20",
		{"10", "11"}: "2 chunks, 10 to 11",
		{"7", "14"}:  "2 chunks, 7 to 14",
		{"2027-08-02T10:05:07", "2027-08-02T10:05:14"}: "2 chunks, 7 to 14",
		{"2027-08-02T10:05:10", "2027-08-02T10:05:11"}: "2 chunks, 10 to 11",
		{"2027-08-02T10:04", "2027-08-02T10:06"}:       "5 chunks, 2 to 20",
	} {
		span, err := parseSpan(ends[0], ends[1])
		inside, first, last := span.cut(show)
		if got := fmt.Sprintf("%d chunks, %d to %d", len(inside), first, last); got != want || err != nil {
			t.Errorf("%q: got %s (%v), want %s", ends, got, err, want)
		}
	}
}

func TestASpanOfNumbersLeavesOutWhatTheOtherOriginSignedBeyondIt(t *testing.T) {
	var show []catalogue.Item
	for epoch, places := range [][2]uint32{{1, 30}, {5, 40}} { // the first origin is cut off, and the backup goes on from 5
		for place := places[0]; place <= places[1]; place++ {
			show = append(show, catalogue.Item{File: &catalogue.File{Seq: chunk.Number(uint32(1+epoch), place), Time: int64(place) * int64(time.Second)}})
		}
	}
	inside, _, _ := chunkSpan{first: chunk.Number(1, 8), last: chunk.Number(2, 12), to: math.MaxInt64}.cut(show)
	for _, it := range inside {
		if place := chunk.PlaceOf(it.Seq); place < 8 || place > 12 || len(inside) != 10 {
			t.Fatalf("the span from 8 to 12 has %d chunks of the two origins, and second %d among them", len(inside), place)
		}
	}
}

func TestASpanThatEndsAtALateChunkHasTheLiveOnesToo(t *testing.T) {
	var show []catalogue.Item
	numbers := map[uint32]string{}
	for epoch, seconds := range [][]uint32{{1, 2, 5, 6, 9}, {3, 4, 7, 8}} {
		for _, second := range seconds {
			seq := chunk.Number(uint32(1+2*epoch), second)
			file := &catalogue.File{Seq: seq, Time: int64(second) * int64(time.Second)}
			file.Facts.Link = chain.Record{Late: epoch > 0, Tape: chain.TapeFor(seq, sent.ID{Tape: 7, Number: second}, 0)}.Link()
			show, numbers[second] = append(show, catalogue.Item{File: file, Entry: &catalogue.Entry{}}), fmt.Sprint(seq)
		}
	}
	for ends, want := range map[[2]uint32]string{{4, 0}: "456789", {4, 9}: "456789", {0, 3}: "123", {2, 7}: "234567", {4, 7}: "4567", {3, 4}: "34"} {
		span, _ := parseSpan(numbers[ends[0]], numbers[ends[1]])
		inside, first, last := span.cutWithLate(show)
		inside, _ = chain.Show(inside)
		got, written := "", []chain.Place{}
		for _, it := range inside {
			got, written = got+fmt.Sprint(it.Place().Sent().Number), append(written, it.Place())
		}
		if gaps := (numbering{first: first, last: last, clocks: chain.Clocks{}}).gaps(written); got != want || gaps != nil {
			t.Errorf("the span %v has the seconds %q, and the gaps %v", ends, got, gaps)
		}
	}
}

func TestASpanOfTimeBeginsWithTheChunkThatWasOnAir(t *testing.T) {
	show := []catalogue.Item{sentSecond(1, 1, false), sentSecond(2, 2, false), sentSecond(3, 6, false), sentSecond(9, 9, false)}
	for from, want := range map[int64]uint64{0: 1, 1e9: 1, 1.1e9: 1, 2e9: 2, 5e9: 2, 6.9e9: 3, 7.5e9: 9, 9.5e9: 9} {
		if inside, _, _ := (chunkSpan{last: math.MaxUint64, from: from, to: math.MaxInt64}).fromChunkStart(show, chain.Options{Clocks: chain.ClocksOf(show)}).cut(show); len(inside) == 0 || inside[0].Seq != want {
			t.Errorf("from %d on, the span has %d chunks, and does not begin with chunk %d", from, len(inside), want)
		}
	}
}

// Tape 8 was on air before the origin was down, and both senders brought seconds 2 to 6 late.
func TestASpanHasTheTelescopeThatTheWholeShowHas(t *testing.T) {
	of := func(tape uint64, epoch, second uint32) catalogue.Item {
		it := sentSecond(chunk.Number(epoch, second), second, false)
		it.Facts.Start = catalogue.Keyframe
		it.Facts.Link = chain.Record{Late: epoch > 1, Tape: chain.TapeFor(it.Seq, sent.ID{Tape: tape, Number: second}, uint32(tape))}.Link()
		return it
	}
	whole := []catalogue.Item{of(8, 1, 1)}
	for i, tape := range []uint64{7, 8} {
		for second := uint32(2); second <= 6; second++ {
			whole = append(whole, of(tape, uint32(3+2*i), second))
		}
	}
	for span, want := range map[chunkSpan]uint64{
		{last: math.MaxUint64, from: 4e9, to: 5e9}:                               8,
		{first: chunk.Number(3, 4), last: chunk.Number(3, 5), to: math.MaxInt64}: 7,
	} {
		inside, _, _ := span.cutWithLate(whole)
		show := span.partOf(inside, whole, chain.Options{Clocks: chain.ClocksOf(whole)}).Show
		if len(show) != 2 || slices.ContainsFunc(show, func(it catalogue.Item) bool { return it.Place().Sent().Tape != want }) {
			t.Errorf("the span %v does not have two seconds of tape %d", span, want)
		}
	}
}

// sentSecond is a chunk of one sender, which has a keyframe every fourth second.
func sentSecond(seq uint64, second uint32, late bool) catalogue.Item {
	file := &catalogue.File{Name: catalogue.ChunkName(7, seq), Seq: seq, Time: int64(second) * int64(time.Second)}
	if file.Facts.Start = catalogue.NoKeyframe; second%4 == 1 {
		file.Facts.Start = catalogue.Keyframe
	}
	file.Facts.Link = chain.Record{Late: late, Tape: chain.TapeFor(seq, sent.ID{Tape: 7, Number: second}, 0)}.Link()
	return catalogue.Item{File: file, Entry: &catalogue.Entry{Telescope: catalogue.Stream}}
}

func TestASpanOfTimeDoesNotReachBeyondALateChunkInItsMiddle(t *testing.T) {
	late := chunk.Number(3, 1)
	show := []catalogue.Item{
		sentSecond(1, 1, false), sentSecond(2, 3, false), sentSecond(3, 4, false), sentSecond(4, 6, false),
		sentSecond(late, 2, true), sentSecond(late+2, 5, true), // the origin skips a number between two drops
	}
	if inside, first, last := (chunkSpan{last: math.MaxUint64, to: int64(4 * time.Second)}).cutWithLate(show); len(inside) != 4 || first != 1 || last != late {
		t.Errorf("the span has %d chunks, from %d to %d", len(inside), first, last)
	}
}

func TestAnExportNamesEachOfItsChunksThatMayBeFromOffAir(t *testing.T) {
	late := chunk.Number(3, 1)
	chunks := []catalogue.Item{sentSecond(1, 1, false), sentSecond(2, 2, false), sentSecond(3, 4, false), sentSecond(4, 5, false), sentSecond(late, 3, true)}
	for name, c := range map[string]struct {
		from, to, doubted uint64
		kind              chain.Kind
		named             bool
	}{
		"the keyframe before the span":     {2, 3, 1, chain.MaybeOffAir, true},
		"a late chunk between live ones":   {2, 3, late, chain.MaybeOffAir, true},
		"a live chunk after a late one":    {late, math.MaxUint64, 4, chain.MaybeOffAir, true},
		"a late chunk that is left out":    {2, 3, late, chain.MaybeOnAir, true},
		"a chunk before the keyframe":      {4, 4, 3, chain.MaybeOffAir, false},
		"a chunk left out before the span": {4, 4, late, chain.MaybeOnAir, false},
	} {
		isDoubted := func(it catalogue.Item) bool { return it.Seq == c.doubted }
		doubted := []catalogue.Item{chunks[slices.IndexFunc(chunks, isDoubted)]}
		show, doubts := chunks, client.Doubts{Kept: doubted}
		if c.kind == chain.MaybeOnAir {
			show, doubts = slices.DeleteFunc(slices.Clone(chunks), isDoubted), client.Doubts{LeftOut: doubted}
		}
		span := chunkSpan{first: c.from, last: c.to, to: math.MaxInt64}
		inside, _, _ := span.cutWithLate(show)
		part := chain.PartOf(inside, chain.Options{Clocks: chain.ClocksOf(show)})
		part.BeginAtKeyframe(show)
		var want []chain.Note
		if c.named {
			want = []chain.Note{{Kind: c.kind, From: c.doubted, To: c.doubted}}
		}
		if got := span.doubtsAbout(part.Show, show, doubts).Notes(); !slices.Equal(got, want) {
			t.Errorf("%s: the notes are %v", name, got)
		}
	}
}

// Tape 8 stood in. The displaced seconds of tape 7 begin 0.3 s after its own.
func TestASpanOfTimeBeginsWithTheStandInsChunk(t *testing.T) {
	var whole []catalogue.Item
	for i, tape := range []uint64{8, 7} {
		for second := uint32(1); second <= 5; second++ {
			it := sentSecond(chunk.Number(uint32(1+2*i), second), second, false)
			it.Facts.Start, it.Time = catalogue.Keyframe, it.Time+int64(i)*0.3e9
			it.Facts.Link = chain.Record{Late: i > 0, Tape: chain.TapeFor(it.Seq, sent.ID{Tape: tape, Number: second}, uint32(tape))}.Link()
			whole = append(whole, it)
		}
	}
	if got := (chunkSpan{from: 3.5e9}).fromChunkStart(whole, chain.Options{Clocks: chain.ClocksOf(whole)}).from; got != 3e9 {
		t.Errorf("it begins at %d", got)
	}
}
