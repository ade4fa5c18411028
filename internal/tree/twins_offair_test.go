package tree_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/decision"
	"umbra/lab/knownbug"
)

func TestAnOriginThatWasCutOffShowsNothingFromOffAir(t *testing.T) {
	t.Parallel()
	for _, reopens := range []bool{true, false} {
		for into := time.Duration(0); into < time.Second; into += 300 * time.Millisecond {
			t.Run(fmt.Sprintf("reopened %v, %v into a chunk", reopens, into), func(t *testing.T) {
				t.Parallel()
				w := newTwins(t)
				viewers := w.screens(4)
				w.run(into)
				w.isolate(w.first.machine)
				w.backup.noSource = true
				w.run(1500 * time.Millisecond)
				from, to := w.now, unit.Never
				w.backup.node.SetEnded(w.now, true)
				w.run(3 * time.Second)
				if reopens {
					to = w.now
					w.backup.node.SetEnded(w.now, false)
				}
				w.run(500 * time.Millisecond)
				w.parted = nil
				for range 60 {
					w.run(100 * time.Millisecond)
					if !reopens {
						w.expect("as the line comes back", playout.Ended, []*machine{viewers[0].machine})
					}
				}
				for _, s := range viewers {
					w.expect("in the end", map[bool]playout.State{true: playout.Live, false: playout.Ended}[reopens], []*machine{s.machine})
					for _, second := range s.seconds {
						if made := unit.Instant(1e18).Add(time.Duration(second) * time.Second); made.Add(900*time.Millisecond) > from && made < to {
							t.Fatalf("a viewer played second %d, which was off air", second)
						}
					}
				}
			})
		}
	}
}

func TestAnOriginThatHasHeardOfTheEndHandsOutNoBacklogFromOffAir(t *testing.T) {
	t.Parallel()
	if err := backlogFromOffAir(t, 0, true); err != nil {
		t.Error(err)
	}
}

func TestWhatOneSideOfASplitWatchedOffAirGoesNoFurther(t *testing.T) {
	t.Parallel()
	if err := backlogFromOffAir(t, 1, true); err != nil {
		t.Error(err)
	}
}

func TestAViewerThatIsBackBeforeTheOriginsMeetGetsNothingFromOffAir(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "If you end the show during a split, the other side's viewers go on watching until their origin hears of it.", backlogFromOffAir(t, 1, false))
}

func TestViewersCarryAnEndAndAReopeningBetweenOriginsThatAreParted(t *testing.T) {
	t.Parallel()
	for _, atBackup := range []bool{true, false} {
		w := newTwins(t)
		viewers := w.watch(3)
		w.parted = func(a, b *machine) bool { return a == w.first.machine && b == w.backup.machine }
		w.run(6 * time.Second)
		decides := map[bool]*twin{false: w.first, true: w.backup}[atBackup]
		for _, ended := range []bool{true, false, true} {
			decides.node.SetEnded(w.now, ended)
			w.run(1500 * time.Millisecond)
			w.expectEnded("after one call", ended)
			w.run(2 * time.Second)
			w.expect("after the decision", map[bool]playout.State{true: playout.Ended, false: playout.Live}[ended], viewers)
		}
	}
}

func TestViewersOfAnOriginThatMayHaveMissedAReopeningDoubtTheEnd(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewer := w.watch(1)[0]
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.isolate(w.backup.machine)
	w.backup.node.SetEnded(w.now, false)
	w.run(5 * time.Second)
	if s := viewer.Status(w.now); s.State == playout.Ended && !s.EndUnsure {
		t.Error("its viewer says that the show has ended, with no doubt")
	}
}

func TestViewersWhoseOriginStoppedDoubtTheEndUntilTheyFindTheOther(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.isolate(w.backup.machine)
	w.backup.node.SetEnded(w.now, false)
	w.first.Node = nil
	w.run(5 * time.Second)
	w.parted = nil
	w.run(500 * time.Millisecond)
	if slices.ContainsFunc(viewers, func(v *machine) bool { s := v.Status(w.now); return s.State == playout.Ended && !s.EndUnsure }) {
		t.Error("a viewer that hears no origin says that the show has ended, with no doubt")
	}
	var seen error
	if slices.ContainsFunc(viewers, func(v *machine) bool { return v.Status(w.now).State == playout.Ended }) {
		seen = errors.New("25 round trips after the backup's line is back, a viewer says ended")
	}
	w.run(4500 * time.Millisecond)
	w.expect("5 s after the backup's line is back", playout.Live, viewers)
	knownbug.Open(t, "If an origin stops before it has heard of a reopening, its viewers say \"ended\", and that they are not sure, until they have found the other.", seen)
}

// backlogFromOffAir has some viewers stay with the first origin. The others reach neither during the time off air, so they cannot know of it.
// Either the origins or those viewers are the first to be back in touch.
func backlogFromOffAir(t *testing.T, staying int, originsFirst bool) error {
	w := newTwins(t)
	viewers, side := w.screens(staying+3), []*machine{w.first.machine}
	for _, s := range viewers[:staying] {
		side = append(side, s.machine)
	}
	w.parted = func(a, b *machine) bool {
		return a == w.backup.machine || slices.Contains(side, a) != slices.Contains(side, b)
	}
	w.run(time.Second)
	offAir := int(w.now.Sub(1e18) / time.Second)
	w.backup.node.SetEnded(w.now, true)
	w.run(1500 * time.Millisecond)
	w.backup.node.SetEnded(w.now, false)
	w.isolate(w.backup.machine)
	if originsFirst {
		w.isolate(append(side, w.backup.machine)...)
	}
	w.run(700 * time.Millisecond)
	w.parted = nil
	w.run(8 * time.Second)
	for _, s := range viewers[staying:] {
		if slices.Contains(s.seconds, offAir) || slices.Contains(s.seconds, offAir+1) || !slices.Contains(s.seconds, offAir+5) {
			return fmt.Errorf("seconds %d and %d were off air, and a viewer played %v", offAir, offAir+1, s.seconds)
		}
	}
	return nil
}

func TestAReopeningOutlastsAnOriginThatCouldTellNobody(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(3)
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.isolate(w.first.machine)
	w.first.node.SetEnded(w.now, false)
	w.first.Node = nil
	w.run(5 * time.Second)
	var seen error
	if ended, _ := w.backup.decisions.Ended(); ended {
		seen = fmt.Errorf("the backup has %v", w.backup.decisions.All())
	}
	knownbug.Open(t, "An end or a reopening is lost if its origin fails for good before it has reached the other origin, a keeper or a viewer.", seen)
}

func TestAnEndThatBothOriginsHaveIsSureFromTheStart(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.first.node.SetEnded(w.now, true)
	for range 200 {
		w.run(100 * time.Millisecond)
		if slices.ContainsFunc(viewers, func(v *machine) bool { return v.Status(w.now).EndUnsure }) {
			t.Fatal("a viewer doubts it")
		}
	}
	w.expect("after the end", playout.Ended, viewers)
	w.isolate(viewers[0])
	w.run(4 * time.Second)
	if !viewers[0].Status(w.now).EndUnsure {
		t.Error("a viewer whose line is down is still sure")
	}
}

// The keepers tell the origin of the reopening, before or after its viewers have shown it an end.
func TestAnOriginThatLostItsDiskTellsAnEndThatWasTakenBackFromALaterOne(t *testing.T) {
	t.Parallel()
	for _, keepersAfter := range []time.Duration{0, 5 * time.Second} {
		for _, c := range []struct {
			endedFor  time.Duration
			endsAgain bool
		}{{2 * time.Second, false}, {2 * time.Second, true}, {300 * time.Millisecond, false}, {300 * time.Millisecond, true}} {
			w := newTwins(t)
			w.watch(3)
			w.first.node.SetEnded(w.now, true)
			w.run(c.endedFor)
			w.isolate(w.backup.machine)
			w.backup.node.SetEnded(w.now, false)
			w.backup.Node = nil
			w.run(time.Second)
			if c.endsAgain {
				w.first.node.SetEnded(w.now, true)
			}
			w.run(3500 * time.Millisecond)
			w.first.decisions, w.first.reserved = decision.Set{}, 0
			w.start(w.first)
			w.run(keepersAfter)
			w.first.node.Learn(w.now, w.backup.decisions.All()...)
			w.run(10 * time.Second)
			if ended, _ := w.first.decisions.Ended(); ended != c.endsAgain {
				t.Errorf("with keepers after %v and %+v, the origin has %v", keepersAfter, c, w.first.decisions.All())
			}
		}
	}
}
