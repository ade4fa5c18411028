package chain

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// words returns the seconds of one source from one number to another, as tapeRun takes them.
func words(source string, from, to int) (text string) {
	for n := from; n <= to; n++ {
		text += fmt.Sprint(source, n, " ")
	}
	return text
}

// withKeyframes leaves a keyframe in the given second, and in those that are a multiple of apart from it.
func withKeyframes(run []Place, second, apart int) []Place {
	for i := range run {
		run[i].Keyframe = (int(run[i].Time.Sub(1e18)/time.Second)-second)%apart == 0
	}
	return run
}

// atOneTelescope makes all tapes those of one telescope's senders.
func atOneTelescope(runs ...[]Place) (chunks []Place) {
	for _, run := range runs {
		for _, p := range run {
			record := RecordOf(p.Link)
			record.Tape.Telescope = 1
			p.Link = record.Link()
			chunks = append(chunks, p)
		}
	}
	return chunks
}

func TestAForkNeverComesBetweenAKeyframeAndTheSecondsThatNeedIt(t *testing.T) {
	for _, source := range []string{"A", "X"} {
		for _, apart := range []int{1, 2, 8} {
			// The first origin is cut off after second 1, and goes over to B. The backup goes on with the source.
			first := tapeRun(1, false, source+"1 B3 B4")
			first[1].Break = true
			backup := withKeyframes(tapeRun(2, false, words(source, 1, 12)), 1, apart)
			want := words(source, 1, apart) + "B3 B4 " + words(source, apart+1, 12)
			if got, _ := tapeShow(append(first, backup...)); got+" " != want {
				t.Errorf("with keyframes %d s apart, the show is %s", apart, got)
			}
		}
	}
}

func TestALaterChunkWithNoKeyframeDisplacesNothing(t *testing.T) {
	live := tapeRun(1, false, "A1 B30 B31")
	live[1].Keyframe = false
	if got, displaced := tapeShow(append(live, tapeRun(3, true, "A2 A3 A4")...)); got != "A1 A2* A3* A4* B30 B31" || displaced != 0 {
		t.Errorf("after a reopening between keyframes, the show is %s, and %d chunks are displaced", got, displaced)
	}
	paused := tapeRun(1, false, "A1 X2 X9 X10")
	paused[2].Keyframe = false
	if got, displaced := tapeShow(append(paused, tapeRun(3, true, "A2 A3 A4")...)); got != "A1 X2 X9 A3* A4* X10" || displaced != 1 {
		t.Errorf("where the stand-in pauses between keyframes, the show is %s, and %d chunks are displaced", got, displaced)
	}
}

func TestTwoSendersOfOneTelescopeDoNotTakeTurns(t *testing.T) {
	for name, c := range map[string]struct {
		live, late, later, want string
		displaced               uint64
	}{
		"the older waits":           {"A1 A2 B3 B4 B5 B6", "A3 A4 A5", "", "A1 A2 B3 B4 B5 B6", 3},
		"the older outlasts it":     {"A1 B2 B3 A6", "A2 A3 A4 A5", "", "A1 B2 B3 A4* A5* A6", 2},
		"the newer is slow to air":  {"A1 A2 A3 A4 B5", "B2 B3 B4", "", "A1 A2 A3 A4 B2* B3* B4* B5", 0},
		"the older never aired":     {"B3 B4 B5 B6", "A1 A2 A3 A4 A5", "", "A1* A2* A3* A4* A5* B3 B4 B5 B6", 0},
		"neither aired":             {"", "A1 A2 A3 A4", "B2 B3 B4 B5", "A1* A2* A3* A4* B2* B3* B4* B5*", 0},
		"the same, the newer first": {"", "B2 B3 B4 B5", "A1 A2 A3 A4", "A1* A2* A3* A4* B2* B3* B4* B5*", 0},
	} {
		got, displaced := tapeShow(atOneTelescope(tapeRun(1, false, c.live), tapeRun(3, true, c.late), tapeRun(5, true, c.later)))
		if got != c.want || displaced != c.displaced {
			t.Errorf("%s: the show is %s, and %d chunks are displaced", name, got, displaced)
		}
	}
}

func TestAPartBeginsAtTheKeyframeThatItsFirstSecondNeeds(t *testing.T) {
	for _, source := range []string{"A", "X"} {
		for apart, want := range map[int]int{1: 3, 2: 4, 8: 10} {
			all := withKeyframes(tapeRun(1, false, words(source, 1, 10)), 1, apart)
			part := PartOf(all[7:], Options{Clocks: ClocksOf(all)})
			if part.BeginAtKeyframe(all); !slices.Equal(part.Show, all[10-want:]) || len(part.Continues) != want || slices.Contains(part.Continues[1:], false) {
				t.Errorf("with keyframes %d s apart, the part has %d chunks, which continue as %v", apart, len(part.Show), part.Continues)
			}
		}
	}
}

// One origin shows B for a moment, while the other shows the keyframe of A, and then goes on with A.
func TestAPlayedSecondKeepsTheKeyframeThatItNeeds(t *testing.T) {
	for _, apart := range []int{2, 3, 8} {
		first, backup := tapeRun(1, false, "A1 B2"), withKeyframes(tapeRun(2, false, words("A", 2, 10)), 2, apart)
		first[1].Break, backup[0].Unseen = true, true
		late := withKeyframes(tapeRun(3, true, "A2"), 2, apart)
		for name, chunks := range map[string][]Place{"signed at a takeover": slices.Concat(first, backup), "brought late": slices.Concat(first, backup[1:], late)} {
			if got, displaced := tapeShow(chunks); got+" " != "A1 B2 A2* "+words("A", 3, 10) || displaced != 0 {
				t.Errorf("with keyframes %d s apart, and that one %s, the show is %s", apart, name, got)
			}
		}
	}
}
