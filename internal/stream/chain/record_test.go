package chain

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// recorded is chunksOf for origins that sign records. The last stretch has the given one.
func recorded(last Record, stretches ...stretch) (places []Place) {
	for i, s := range stretches {
		for _, p := range chunksOf([]stretch{s}) {
			p.Opening, p.Count, p.Link = uint16(p.Print), 30, Record{}.Link()
			if i == len(stretches)-1 {
				p.Link = last.Link()
			}
			places = append(places, p)
		}
	}
	return places
}

func TestARecordIsReadAsItWasWritten(t *testing.T) {
	want := Record{After: 1<<53 - 1, Late: true, Corrected: true, Correction: -100_000 * time.Hour, CorrectedFrom: 1e18, KnownEnd: 2e18}
	for run := range uint64(5) {
		want.Meet(Meeting{^run, -time.Duration(run) * 100_000 * time.Hour})
	}
	const fromALaterVersion = "\x63\x03abc"
	link := fromALaterVersion + want.Link() + fromALaterVersion
	if got := RecordOf(link); !reflect.DeepEqual(got, want) || len(link) > chunk.MaxLink*7/8 {
		t.Errorf("got %+v from %d bytes, want %+v", got, len(link), want)
	}
	want.Tape = Tape{1 << 63, 1 << 31, 7}
	link = want.Link() + fromALaterVersion
	if got := RecordOf(link); !reflect.DeepEqual(got, want) || len(link) > chunk.MaxLink {
		t.Errorf("with a tape, got %+v from %d bytes", got, len(link))
	}
}

func FuzzRecordOf(f *testing.F) {
	f.Add(string(Record{After: 7, Met: []Meeting{{7, time.Hour}}, Corrected: true}.Link()))
	f.Fuzz(func(t *testing.T, link string) {
		places := chunksOf([]stretch{{7, 1, 1, 0, "ab"}, {8, 2, 1, 0, "cd"}})
		places[2].Link = chunk.Link(link)
		if show, _ := Show(places); len(show) != len(places) {
			t.Errorf("the show is %s", lettersOf(show))
		}
	})
}

func TestTheShowKeepsAClipThatTheOtherOriginPlaysAgain(t *testing.T) {
	stretches := []stretch{{7, 1, 1, 0, "xyzabcd"}, {8, 2, 900, 60, "abcdef"}}
	expect(t, chunksOf(stretches), "xyzabcdabcdef", "possible-repeat abcd")
	expect(t, recorded(Record{Met: []Meeting{{7, 0}}}, stretches...), "xyzabcdabcdef", "")
}

func TestTheShowFillsAHoleInTheLaterRunFromTheEarlier(t *testing.T) {
	expect(t, chunksOf([]stretch{{7, 1, 1, 0, "a.cd..g"}, {7, 2, 3, 2, "c..f....k"}}), "acdfgk", "")
}

func TestOriginsWithFarClocksGiveEachSecondOnceIfTheyHaveMet(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -900 * time.Second, 24 * time.Hour} {
		for _, later := range []string{"abcdefgh", "ABCDEFGH"} {
			stretches := []stretch{{7, 1, 1, 1000, "abcdef"}, {8, 2, 900, 1000 + ahead.Seconds(), later}}
			expect(t, recorded(Record{Met: []Meeting{{7, -ahead}}}, stretches...), "abcdefgh", "")
			expect(t, recorded(Record{}, stretches...), "abcdefabcdefgh", "possible-repeat abcdef")
		}
	}
	expect(t, recorded(Record{Met: []Meeting{{8, -903 * time.Second}}}, stretch{7, 1, 1, 900, "abc"}, stretch{8, 3, 900, 0, "defg"}, stretch{7, 4, 4, 903, "defgh"}), "abcdefgh", "")
}

func TestOnlyAChunkWithTheSameOpeningReplacesAShortOne(t *testing.T) {
	places := recorded(Record{After: chunk.Number(1, 4)}, stretch{7, 1, 1, 0, "abcdx"}, stretch{7, 2, 5, 4, "efg"})
	expect(t, places, "abcdxefg", "fork x")
	places[4].Opening, places[4].Count = 'e', 12
	expect(t, places, "abcdefg", "")
	places[4].Count = 40 // now the backup's is the short one
	expect(t, places, "abcdxfg", "")
}

func TestSecondsThatWereSignedLateGoToTheirPlace(t *testing.T) {
	expect(t, recorded(Record{}, stretch{7, 1, 1, 0, "abc.e..hij"}, stretch{7, 2, 900, 3, "D"}, stretch{7, 4, 70, 5, "FG"}), "abcdefghij", "")
}

func TestALateSecondFollowsTheChunkThatItsRecordNamesWhateverTheDates(t *testing.T) {
	for _, at := range []float64{-20, 0, 3, 5, 40} {
		expect(t, recorded(Record{Late: true, After: chunk.Number(1, 3)}, stretch{7, 1, 1, 0, "abc.efg"}, stretch{7, 2, 900, at, "D"}), "abcdefg", "")
	}
}

func TestASecondThatOneRunMisdatesDisplacesNoOther(t *testing.T) {
	expect(t, recorded(Record{}, stretch{7, 1, 1, 0, "abcde.g"}, stretch{7, 2, 900, 4, "abc"}, stretch{7, 4, 70, 5, "F"}), "abcdefg", "")
}

func TestUnseenPicturesDoNotFillTheTimeOfALongExposure(t *testing.T) {
	places := recorded(Record{}, stretch{7, 1, 1, 0, "abCDEFGHIJKLMNOPQRSTUVW.........Ö"}, stretch{7, 2, 3, 2, "xyz"})
	for i := range 3 {
		places[len(places)-3+i].Time = unit.Instant(2+10*i) * unit.Instant(time.Second)
	}
	expect(t, places, "abxyzö", "unaired cdefghijklmnopqrstuvw") // the last is so late that no viewer could fetch the others
}

func TestARunThatIsDatedBeforeLowerNumbersIsNamedUnlessItKnewThem(t *testing.T) {
	stretches := []stretch{{7, 4, 1, 100, "wxyz"}, {8, 9, 900, 0, "abcd"}}
	expect(t, recorded(Record{After: chunk.Number(4, 0)}, stretches...), "wxyzabcd", "")
	places := recorded(Record{}, stretches...)
	expect(t, places, "wxyzabcd", "order-unknown abcd")
	if show := PartOf(places, Options{Clocks: ClocksOf(places), Order: ByDate}).Show; lettersOf(show) != "abcdwxyz" {
		t.Errorf("by date, the show is %s", lettersOf(show))
	}
}

func TestARunOnAClockThatWasSetBackIsNotWovenIntoOneThatItKnew(t *testing.T) {
	for _, later := range []string{"Stu..vwxyz", "STUVWXYZ"} {
		for _, at := range []float64{95, 101} {
			expect(t, recorded(Record{After: chunk.Number(4, 0)}, stretch{7, 4, 1, 100, "abcdef"}, stretch{8, 9, 900, at, later}), "abcdefstuvwxyz", "")
		}
	}
	expect(t, recorded(Record{After: chunk.Number(4, 0)}, stretch{7, 4, 1, 100, "abcdef"}, stretch{8, 9, 900, 103, "defgh"}), "abcdefgh", "")
}

func TestARunStaysWithTheOneThatItContinues(t *testing.T) {
	places := recorded(Record{After: chunk.Number(2, 3)}, stretch{7, 2, 1, 100, "abc"}, stretch{8, 4, 900, 0, "xyz"}, stretch{7, 9, 4, 103, "d"})
	expect(t, places, "abcdxyz", "order-unknown xyz")
}

func TestACorrectionMovesAllDatesOfItsClock(t *testing.T) {
	places := recorded(Record{Corrected: true, Correction: time.Hour}, stretch{6, 1, 1, 0, "a"}, stretch{7, 3, 1, 5, "b"}, stretch{7, 4, 2, 6, "c"})
	for i, want := range []time.Duration{0, time.Hour + 5*time.Second, time.Hour + 6*time.Second} {
		if got := time.Duration(ClocksOf(places).Date(places[i])); got != want {
			t.Errorf("chunk %d is dated %v, want %v", i, got, want)
		}
	}
}

// Runs of one source overlap at random. They have holes, unseen chunks, feeds that lag, and places that are off.
func TestTheShowHasEveryArchivedSecondOfOneSourceOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var places []Place
		var want []uint32
		for epoch := range rapid.Uint32Range(1, 6).Draw(t, "runs") {
			from := rapid.Uint32Range(1, 30).Draw(t, "from")
			place := from + rapid.SampledFrom([]uint32{99, 100, 100, 101, 900}).Draw(t, "place")
			lag := time.Duration(rapid.IntRange(0, 300).Draw(t, "lag")) * time.Millisecond
			for i := range rapid.Uint32Range(1, 20).Draw(t, "length") {
				if rapid.IntRange(0, 3).Draw(t, "hole") == 3 {
					continue
				}
				second := from + i
				places, want = append(places, Place{
					Moment: chunk.Moment{Seq: chunk.Number(1+epoch, place+i), Time: unit.Instant(time.Duration(second)*time.Second + lag)}, Run: "7",
					Keyframe: second%2 == 0, Unseen: rapid.Bool().Draw(t, "unseen"), Link: Record{}.Link(),
					Pictures: media.Pictures{Print: second, Opening: uint16(second), Count: 30},
				}), append(want, second)
			}
		}
		slices.Sort(want)
		show, notes := Show(places)
		var got []uint32
		for _, p := range show {
			got = append(got, p.Print)
		}
		if want := slices.Compact(want); !slices.Equal(got, want) || notes != nil {
			t.Fatalf("got %v with %v, want %v", got, notes, want)
		}
	})
}

func BenchmarkShowOfFourHoursWithTwentyTakeovers(b *testing.B) {
	var places []Place
	for epoch := range uint32(20) {
		for place := 1 + 720*epoch; place < 727+720*epoch; place++ {
			at := chunk.Moment{Seq: chunk.Number(1+epoch, place), Time: unit.Instant(place) * 1e9}
			places = append(places, Place{Moment: at, Run: "7", Keyframe: true, Pictures: media.Pictures{Print: place}})
		}
	}
	for b.Loop() {
		Show(places)
	}
}

// With keyframes 1.4 s apart, long and short chunks alternate. The first origin dies after a short one, and the backup archives the next, which nobody saw.
func TestAShortLastChunkDisplacesNothingAfterItsOwnEnd(t *testing.T) {
	places := recorded(Record{After: chunk.Number(1, 4)}, stretch{7, 1, 1, 0, "abcd"}, stretch{7, 2, 5, 0, "Efg"})
	for i, tenths := range []int{0, 12, 14, 26, 28, 40, 42} {
		places[i].Time = unit.Instant(tenths) * unit.Instant(time.Second/10)
		if places[i].Count = 36; i%2 == 1 {
			places[i].Count, places[i].Keyframe = 6, false
		}
	}
	expect(t, places, "abcdefg", "")
}

// The second run shows one chunk, and the third begins with a copy of it.
func TestTheShowGoesOnThroughTwoTakeoversInASecond(t *testing.T) {
	places := recorded(Record{After: chunk.Number(2, 3)}, stretch{7, 1, 1, 0, "ab"}, stretch{7, 2, 3, 2, "c"}, stretch{7, 3, 3, 2, "Cde"})
	places[2].Link = Record{After: chunk.Number(1, 2)}.Link()
	places[4].Keyframe = false
	part := PartOf(places, Options{Clocks: ClocksOf(places)})
	if lettersOf(part.Show) != "abcde" || slices.Contains(part.Continues[1:], false) {
		t.Errorf("the show is %s, and goes on at %v", lettersOf(part.Show), part.Continues)
	}
}
