package chain

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// cutAt returns a run's chunks, which begin and end at the given pictures. There are ten a second, and Opening is a picture's number.
func cutAt(epoch uint32, unseen bool, edges ...int) (places []Place) {
	for i, from := range edges[:len(edges)-1] {
		places = append(places, Place{
			Moment: chunk.Moment{Seq: chunk.Number(epoch, 1000*epoch+uint32(i)), Time: unit.Instant(time.Duration(from) * time.Second / 10)},
			Run:    "7", Keyframe: from%7 == 0, Unseen: unseen, Link: Record{}.Link(),
			Pictures: media.Pictures{Print: uint32(1000*from + edges[i+1]), Opening: uint16(from), Count: uint8(edges[i+1] - from)},
		})
	}
	return places
}

func TestRunsThatAreCutDifferentlyGiveEachPictureOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const shared = 200
		var places []Place
		first, last := shared, shared
		for epoch := range uint32(2) {
			edges := []int{shared}
			for _, count := range rapid.SliceOfN(rapid.IntRange(1, 12), 0, 6).Draw(t, "before") {
				edges = append([]int{edges[0] - count}, edges...)
			}
			for _, count := range rapid.SliceOfN(rapid.IntRange(1, 12), 1, 6).Draw(t, "after") {
				edges = append(edges, edges[len(edges)-1]+count)
			}
			first, last = min(first, edges[0]), max(last, edges[len(edges)-1])
			places = append(places, cutAt(1+epoch, rapid.Bool().Draw(t, "unseen"), edges...)...)
		}
		show, notes := Show(places)
		expectPictures(t, show, notes, first, last)
	})
}

// readCut is a Reader for chunks from cutAt.
func readCut(p Place) (pictures []uint32) {
	for i := range p.Count {
		pictures = append(pictures, uint32(p.Opening)+uint32(i))
	}
	return pictures
}

func TestRunsThatShareNoCutGiveEachPictureOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var places []Place
		first, last := 1000, 0
		for epoch := range 2 { // one cuts at even pictures, and the other at odd ones
			edges := []int{100 + epoch + 2*rapid.IntRange(0, 10).Draw(t, "start")}
			for _, pairs := range rapid.SliceOfN(rapid.IntRange(4, 6), 7, 10).Draw(t, "lengths") {
				edges = append(edges, edges[len(edges)-1]+2*pairs)
			}
			first, last = min(first, edges[0]), max(last, edges[len(edges)-1])
			later := time.Duration(rapid.IntRange(0, 2000).Draw(t, "later")) * time.Millisecond
			for _, p := range cutAt(uint32(1+epoch), rapid.Bool().Draw(t, "unseen"), edges...) {
				p.Time = p.Time.Add(later)
				places = append(places, p)
			}
		}
		show, notes := ShowWith(places, readCut)
		expectPictures(t, show, notes, first, last)
	})
}

func TestAForkOfOtherPicturesIsKeptAfterAFewAreRead(t *testing.T) {
	var first, backup []int
	for edge := 0; edge <= 400; edge += 10 {
		first, backup = append(first, edge), append(backup, edge+144)
	}
	places := append(cutAt(1, false, first...), cutAt(2, false, backup...)...)
	read := map[uint64]bool{}
	show, notes := ShowWith(places, func(p Place) []uint32 {
		read[p.Seq] = true
		p.Opening += uint16(1000 * chunk.EpochOf(p.Seq))
		return readCut(p)
	})
	if len(show) != len(places) || len(notes) != 1 || notes[0].Kind != Fork || len(read) > 26 {
		t.Errorf("the show has %d chunks of %d, with %v, and %d were read", len(show), len(places), notes, len(read))
	}
}

// expectPictures checks that each chunk from cutAt joins the one before it, and adds to it.
func expectPictures(t *rapid.T, show []Place, notes []Note, first, last int) {
	var spans [][2]int
	began, reached, joins := first-1, first, true
	for _, p := range show {
		from, to := int(p.Opening), int(p.Opening)+int(p.Count)
		joins = joins && began < from && from <= reached && reached < to
		began, reached, spans = from, to, append(spans, [2]int{from, to})
	}
	if !joins || reached != last || notes != nil {
		t.Fatalf("of the pictures from %d to %d, the show has %v, with %v", first, last, spans, notes)
	}
}

func TestPicturesAreNotCountedOnPastACutToAnotherTelescope(t *testing.T) {
	places := append(cutAt(1, false, 0, 10, 20), cutAt(2, false, 0, 4, 14)...)
	places[3].Break = true
	if show, notes := Show(places); len(show) != 3 {
		t.Errorf("the show has %d chunks, with %v", len(show), notes)
	}
}

func TestASecondThatWasSignedLateIsLeftOutWhereTheShowHasNoHole(t *testing.T) {
	for _, after := range []uint64{0, chunk.Number(1, 3)} {
		expect(t, recorded(Record{Late: true, After: after}, stretch{7, 1, 1, 0, "abcdefghijklmn"}, stretch{7, 2, 900, 3.2, "X"}), "abcdefghijklmn", "unaired x")
	}
}

func TestALateSecondThatFollowsAShortChunkIsJudgedAtTheWholeOne(t *testing.T) {
	whole, short, late := cutAt(1, false, 0, 12, 24), cutAt(2, false, 0, 4), cutAt(4, true, 4, 7, 18)
	for i := range late {
		late[i].Link = Record{Late: true, After: short[0].Seq}.Link()
	}
	if show, _ := Show(slices.Concat(whole, short, late)); !slices.Equal(show, whole) {
		t.Errorf("the show has %d chunks", len(show))
	}
}

func TestRunsThatShareNoCutGiveEachPictureOnceOrAreNamed(t *testing.T) {
	for name, c := range map[string]struct {
		later time.Duration
		read  Reader
		named bool
	}{
		"dated 4 s apart": {4 * time.Second, readCut, false},
		"dated 6 s apart": {6 * time.Second, readCut, false},
		"dated 7 s apart": {-7 * time.Second, readCut, false},
		"dated far apart": {time.Minute, readCut, true},
		"out of reach":    {0, func(Place) []uint32 { return nil }, true},
	} {
		places := cutAt(1, false, 0, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110)
		for _, p := range cutAt(2, false, 15, 25, 35, 45, 55, 65, 75, 85, 95, 105, 115) {
			p.Time = p.Time.Add(c.later)
			places = append(places, p)
		}
		part := PartOf(places, Options{Clocks: ClocksOf(places), Read: c.read, SeekRepeats: true})
		var pictures []uint32
		for _, p := range part.Show {
			pictures = append(pictures, readCut(p)...)
		}
		if distinct := slices.Compact(slices.Sorted(slices.Values(pictures))); len(distinct) != 115 {
			t.Fatalf("%s: the show has %d of 115 pictures", name, len(distinct))
		}
		twice := len(pictures) > 115+10 // a player trims the one chunk in which the runs overlap
		if named := slices.ContainsFunc(part.Notes, func(n Note) bool { return n.Kind == Repeat }); twice != c.named || named != c.named {
			t.Errorf("%s: the show has %d pictures for 115, with %v", name, len(pictures), part.Notes)
		}
	}
}

func TestAForkOfOtherPicturesIsNoRepeat(t *testing.T) {
	places := cutAt(1, false, 0, 10, 20, 30, 40)
	for _, p := range cutAt(2, false, 515, 525, 535, 545) {
		p.Time = p.Time.Add(-50 * time.Second)
		places = append(places, p)
	}
	notes := PartOf(places, Options{Clocks: ClocksOf(places), Read: readCut, SeekRepeats: true}).Notes
	if len(notes) != 1 || notes[0].Kind != Fork {
		t.Errorf("its notes are %v", notes)
	}
}

// An encoder that repeats a slow camera's frames makes pictures whose bytes are the same in any scene.
func TestPicturesThatOnlyRepeatTheLastShowNoRepeat(t *testing.T) {
	places := append(cutAt(1, false, 0, 10, 20, 30, 40), cutAt(2, false, 700, 710, 720, 730)...)
	read := func(p Place) []uint32 {
		pictures := readCut(p)
		if p.Opening == 700 {
			pictures[8], pictures[9] = 20, 21
		}
		return pictures
	}
	if notes := PartOf(places, Options{Clocks: ClocksOf(places), Read: read, SeekRepeats: true}).Notes; notes != nil {
		t.Errorf("its notes are %v", notes)
	}
}
