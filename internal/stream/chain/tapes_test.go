package chain

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

// tapeRun returns one epoch's chunks. "A3" is second 3 of telescope A, and "a3" its start. "X3" is from no sender. All have the same pictures.
func tapeRun(epoch uint32, late bool, seconds string) (run []Place) {
	for i, word := range strings.Fields(seconds) {
		telescope := strings.ToUpper(word[:1])
		id, pictures := sent.ID{Tape: uint64(telescope[0])}, media.Pictures{Print: 1, Count: 30}
		fmt.Sscan(word[1:], &id.Number)
		at := chunk.Moment{Seq: chunk.Number(epoch, uint32(100+i)), Time: unit.Instant(1e18).Add(time.Duration(id.Number) * time.Second)}
		if telescope == "X" {
			id, pictures.Print = sent.ID{}, 2+id.Number
		} else if telescope != word[:1] {
			pictures.Count = 10
		}
		record := Record{Late: late, Tape: TapeFor(at.Seq, id, TelescopeSum(telescope))}
		run = append(run, Place{Moment: at, Run: "7", Keyframe: true, Unseen: late, Pictures: pictures, Link: record.Link()})
	}
	return run
}

// tapeShow returns the show in the same words, with a star for each chunk that was not seen live, and how many chunks are displaced.
func tapeShow(chunks []Place) (words string, displaced uint64) {
	show, notes := showOf(chunks, Options{Clocks: clocksOf(chunks)})
	for _, s := range show {
		word := fmt.Sprintf(" %c%d", cmp.Or(s.Sent().Tape, 'X'), s.Time.Sub(1e18).Round(time.Second)/time.Second)
		if s.Count < 30 {
			word = strings.ToLower(word)
		}
		if s.Unseen {
			word += "*"
		}
		words += word
	}
	for _, n := range notes {
		if n.Kind == Displaced {
			displaced += n.To - n.From + 1
		}
	}
	return strings.TrimSpace(words), displaced
}

func TestASendersLateSecondsTakeTheirPlace(t *testing.T) {
	for name, c := range map[string]struct {
		live, backup string
		late         []string
		want         string
		displaced    uint64
	}{
		"in a hole":                  {live: "A1 a2 A5", late: []string{"A2 A3 A4"}, want: "A1 A2* A3* A4* A5"},
		"before and after the show":  {live: "A2", late: []string{"A1 A3"}, want: "A1* A2 A3*"},
		"brought to both origins":    {live: "A1 A5", late: []string{"A1 A2 A3", "A3 A4 A5"}, want: "A1 A2* A3* A4* A5"},
		"brought out of order":       {live: "A1 A5", late: []string{"A4", "A2", "A3"}, want: "A1 A2* A3* A4* A5"},
		"around a takeover":          {live: "A1 a2", backup: "A2 a3 A6", late: []string{"A3 A4 A5"}, want: "A1 A2 A3* A4* A5* A6"},
		"aired twice":                {live: "A1 a2 A2 A3", want: "A1 A2 A3"},
		"another telescope stood in": {live: "A1 a2 B4 B5 A6", late: []string{"A2 A3 A4 A5"}, want: "A1 A2* A3* B4 B5 A6", displaced: 2},
		"a plain encoder stood in":   {live: "A1 X3 X4", late: []string{"A2 A3 A4"}, want: "A1 A2* X3 X4", displaced: 2},
		"two have the hole":          {live: "B1 A2 B5", late: []string{"B3 B4", "A3 A4"}, want: "B1 A2 A3* A4* B5", displaced: 2},
		"a tape that never aired":    {live: "A1 C4", late: []string{"B2 B3"}, want: "A1 B2* B3* C4"},
	} {
		chunks := append(tapeRun(1, false, c.live), tapeRun(2, false, c.backup)...)
		for i, late := range c.late {
			chunks = append(chunks, tapeRun(uint32(3+i), true, late)...)
		}
		if got, displaced := tapeShow(chunks); got != c.want || displaced != c.displaced {
			t.Errorf("%s: the show is %s, and %d chunks are displaced", name, got, displaced)
		}
	}
}

func TestTheShowHasEachOfASendersSecondsOnceHoweverTheRunsLie(t *testing.T) {
	const seconds = 20
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var chunks []Place
		var want []string
		for n := range seconds {
			want = append(want, fmt.Sprint("A", n+1))
		}
		whole := random.Uint32N(5)
		for epoch := range uint32(5) {
			var words []string
			for _, word := range want[random.IntN(seconds):] {
				words = append(words, []string{word, word, word, strings.ToLower(word), ""}[random.IntN(5)])
			}
			run := tapeRun(epoch+1, random.IntN(3) == 0, strings.Join(words[:1+random.IntN(len(words))], " "))
			if epoch == whole {
				run = tapeRun(epoch+1, true, strings.Join(want, " "))
			}
			clock := fmt.Sprint(random.IntN(2))
			for _, p := range run {
				p.Run, p.Keyframe, p.Time = clock, random.IntN(2) == 0, p.Time.Add(time.Duration(random.IntN(800)-400)*time.Millisecond)
				chunks = append(chunks, p)
			}
		}
		if got, _ := tapeShow(chunks); strings.ReplaceAll(got, "*", "") != strings.Join(want, " ") {
			t.Fatalf("with seed %d, the show is %s", seed, got)
		}
	}
}

// A telescope that returns to air begins again at its last keyframe, so readers must take numbers that skip and fall within one run.
func TestATelescopeThatReturnsBeforeItsNextKeyframeHasEachSecondOnce(t *testing.T) {
	run := tapeRun(1, false, "A1 a2 B2 A1 A2 A3")
	run[1].Keyframe, run[4].Keyframe = false, false
	run[2].Break, run[3].Break = true, true
	part := PartOf(run, Options{Clocks: ClocksOf(run)})
	var places []uint32
	for _, p := range part.Show {
		places = append(places, chunk.PlaceOf(p.Seq))
	}
	if fmt.Sprint(places) != "[100 104 102 105]" || !part.Continues[1] || part.Notes != nil {
		t.Errorf("the show has %v, of which %v continue, with %v", places, part.Continues, part.Notes)
	}
}

// The origin that showed B has lost its chunks, so B's sender has brought them late.
func TestALateSecondInTheShowHasItsKeyframe(t *testing.T) {
	live, late := tapeRun(1, false, "A1 A2 A3"), tapeRun(2, true, "B3 B4 B5")
	late[1].Keyframe = false
	all := append(live, late...)
	if part := PartOf(all, Options{Clocks: ClocksOf(all)}); len(part.Show) != len(all) || !notes(part.Notes).has(LeadIn, late[0].Seq) {
		t.Errorf("the show has %d of %d seconds, with %v", len(part.Show), len(all), part.Notes)
	}
}

// A and B are senders of one telescope.
func TestASenderThatWasOnAirForAPartOfASecondYieldsAfterIt(t *testing.T) {
	chunks := append(tapeRun(1, false, "a1 B2 B3 B4"), tapeRun(3, true, "A1 A2 A3 A4")...)
	for i := range chunks {
		record := RecordOf(chunks[i].Link)
		record.Tape.Telescope = TelescopeSum("east")
		chunks[i].Link = record.Link()
	}
	if show, displaced := tapeShow(chunks); show != "A1* B2 B3 B4" || displaced != 3 {
		t.Errorf("the show is %s, and %d seconds are displaced", show, displaced)
	}
}

// A's seconds were made after B's, while the origin was down. Its new clock is 3 s behind, and A's sender never met the former one.
func TestALateSecondIsNotDisplacedByAClockThatItsOwnHasNotMet(t *testing.T) {
	late := tapeRun(3, true, "A2 A3")
	for i := range late {
		late[i].Run = "8"
	}
	all := append(tapeRun(1, false, "B1 B2 B3 B4"), late...)
	if show, _ := tapeShow(all); show != "B1 B2 B3 B4 A2* A3*" {
		t.Errorf("the show is %s", show)
	}
	if _, named := Show(all); !notes(named).has(Undated, late[0].Seq) || !notes(named).has(Undated, late[1].Seq) {
		t.Errorf("their place is a guess, and the notes are %v", named)
	}
	if part := PartOf(all, Options{Clocks: ClocksOf(all), Order: ByDate}); !notes(part.Notes).has(Displaced, late[0].Seq) {
		t.Errorf("with clocks that the user vouches for, the notes are %v", part.Notes)
	}
}

// The first run is on one clock, and the second on another. Late seconds are signed by the run before them.
func TestLateSecondsBesideARestartAreNotInDoubtIfTheRecordsOrTheDatesAgree(t *testing.T) {
	onNewClock := func(run []Place) []Place {
		for i := range run {
			run[i].Run = "8"
		}
		return run
	}
	for want, all := range map[string][]Place{
		"B1 B2 A4* A5* A6":    slices.Concat(tapeRun(1, false, "B1 B2"), onNewClock(tapeRun(3, false, "A6")), onNewClock(tapeRun(5, true, "A4 A5"))),
		"B7 A8* A9* X1 X2":    slices.Concat(tapeRun(1, false, "B7"), tapeRun(3, true, "A8 A9"), onNewClock(tapeRun(5, false, "X1 X2"))),
		"B8 B9 A1 A2* A3* A4": slices.Concat(tapeRun(1, false, "B8 B9"), onNewClock(tapeRun(3, false, "A1 A4")), onNewClock(tapeRun(5, true, "A2 A3"))),
	} {
		show, _ := tapeShow(all)
		if _, named := Show(all); show != want || slices.ContainsFunc(named, func(n Note) bool { return n.Kind == Undated }) {
			t.Errorf("the show is %s with %v, and should be %s", show, named, want)
		}
	}
}
