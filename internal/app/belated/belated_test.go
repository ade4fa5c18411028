package belated

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// present is the clock of these tests' origin.
var present = new(failover.Broadcaster).ClockRun()

// A cut is one by the operator. Its date is its version, unless that is given.
type cut struct {
	telescope     string
	version, date unit.Instant
	clock         uint64
}

// startOf stands among the cuts where a clock began.
func startOf(clock uint64) cut { return cut{clock: clock} }

func choicesOf(cuts ...cut) director.Choices {
	var all []decision.Decision
	for _, c := range cuts {
		if c == startOf(c.clock) {
			all = append(all, director.ClockStart(decision.Set{}.Merge(all...), c.clock, 0)...)
			continue
		}
		d := decision.Decision{Key: decision.KeyOf(decision.ChosenKind, fmt.Sprint(c.version)), Value: "cut:" + c.telescope, Basis: decision.Decided, At: c.version}
		if all = append(all, d); c.date != 0 {
			d.Key, d.Value = decision.KeyOf(decision.ChosenOnKind, string(d.Key)), fmt.Sprintf("%x %d", c.clock, c.date)
			all = append(all, d)
		}
	}
	return director.ChoicesAmong(all)
}

func knownFor(d time.Duration) func(decision.Key) (time.Time, bool) {
	return func(decision.Key) (time.Time, bool) { return time.Now().Add(-d), true }
}

// expectChosen checks that just one telescope is needed at some time.
func expectChosen(t *testing.T, j judge, former sent.FormerClock, at unit.Instant, chosen string) {
	t.Helper()
	j.node, j.archive, j.former = new(failover.Broadcaster), picturesUntil{}, former
	if j.knownSince == nil {
		j.knownSince = knownFor(0)
	}
	for _, telescope := range []string{"north", "east", "south", "west"} {
		if got := j.needFor(sent.Second{Telescope: telescope, Former: former}, at); (got == needed) != (telescope == chosen) {
			t.Errorf("at %v the need for %s is %d, and %s was chosen", at.Sub(0), telescope, got, chosen)
		}
	}
}

// The clock is set back by an hour at 3710 s. Each later cut has a version just above the last.
func TestAClockThatWasSetBackMakesNoTelescopeWanted(t *testing.T) {
	const then = 3700e9
	j := judge{local: 200e9, choices: choicesOf(
		cut{"south", then - 9e9, then - 9e9, 1}, cut{"north", then, then, 1}, cut{"east", then + 1, 130e9, present}, cut{"west", then + 2, 150e9, present},
	)}
	for at, chosen := range map[unit.Instant]string{120e9: "north", 140e9: "east", 199e9: "west"} {
		expectChosen(t, j, sent.FormerClock{}, at, chosen)
	}
	for at, chosen := range map[unit.Instant]string{then - 5e9: "south", then + 5e9: "north"} {
		expectChosen(t, j, sent.FormerClock{Run: 1, Step: -time.Hour}, at, chosen)
	}
}

// The backup has taken over with a clock that is an hour ahead. By the former clock, its cuts are still to come.
func TestASecondOnAFormerClockIsJudgedThoughItsTelescopeIsCutToLater(t *testing.T) {
	j := judge{local: 3700e9, choices: choicesOf(cut{"east", 10e9, 10e9, 1}, cut{"west", 3680e9, 3680e9, present}, cut{"north", 3690e9, 0, 0})}
	for at, chosen := range map[unit.Instant]string{60e9: "east", 85e9: "west", 95e9: "north"} {
		expectChosen(t, j, sent.FormerClock{Run: 1, Step: time.Hour}, at, chosen)
	}
}

func TestALateSecondIsWantedOnlyIfItWasSurelyOnAir(t *testing.T) {
	off := offair.Stretches{{From: 20e9, To: 40e9}}
	const late = 15 * time.Second
	for name, c := range map[string]struct {
		made   unit.Instant
		second sent.Second
		want   sent.Fate
	}{
		"held up across the end":          {10e9, sent.Second{Late: late}, sent.Wanted},
		"held up across the reopening":    {30e9, sent.Second{Late: late}, sent.Unwanted},
		"paused across the end":           {10e9, sent.Second{Late: late, Delay: sent.AtSource}, sent.Unwanted},
		"paused across the reopening":     {30e9, sent.Second{Late: late, Delay: sent.AtSource}, sent.Wanted},
		"slow, and ended within it":       {3.5e9, sent.Second{Late: late, Took: 2 * time.Second, Delay: sent.AtSource}, sent.Unwanted},
		"unexplained across the end":      {10e9, sent.Second{Late: late, Delay: sent.Unexplained}, sent.Doubtful},
		"unexplained, and on air by both": {50e9, sent.Second{Late: late, Delay: sent.Unexplained}, sent.Wanted},
		"unchecked, and accepted":         {10e9, sent.Second{Undated: true, Accepted: true}, sent.Wanted},
		"dated by an unchecked clock":     {10e9, sent.Second{Undated: true}, sent.Doubtful},
	} {
		c.second.Span = 900 * time.Millisecond
		timing := timingOf(c.second, slicer.Start{Made: c.made})
		if got := fateOf(off.Judge(timing)); got != c.want {
			t.Errorf("%s: its fate is %d, not %d", name, got, c.want)
		}
		if got := fateOf(offair.Stretches{}.Judge(timing)); got != sent.Wanted {
			t.Errorf("%s: in a show that was never ended, its fate is %d", name, got)
		}
	}
}

// picturesUntil is a show whose last whole chunk ends at some time.
type picturesUntil struct {
	archive.SentSeconds
	end unit.Instant
}

func (p picturesUntil) HadPicture(at unit.Instant) (had, known bool) { return at < p.end, at < p.end }

// A sender that was told to stop waits 15 s for an answer.
func TestAReserveLearnsSoonThatItIsNeededOnceAllSourcesHaveStopped(t *testing.T) {
	for name, c := range map[string]struct {
		at      unit.Instant
		silence time.Duration
		want    need
	}{
		"the source has gone":                {15e9, 10 * time.Second, needed},
		"a long exposure is under way":       {15e9, time.Second, tooSoon},
		"a sender may yet bring that second": {20e9, 10 * time.Second, tooSoon},
	} {
		j := judge{node: new(failover.Broadcaster), local: 24e9, archive: picturesUntil{end: 14e9}, silence: c.silence}
		if got := j.needAt(c.at); got != c.want {
			t.Errorf("%s: the need is %d, not %d", name, got, c.want)
		}
	}
}

func TestAReserveLearnsSoonAfterAnEndWhetherItIsNeeded(t *testing.T) {
	const ended = 20e9
	for name, c := range map[string]struct {
		picturesEnd, at, now unit.Instant
		want                 need
	}{
		"beside the chunk that the end fell into": {19.2e9, 19.6e9, 24e9, needless},
		"the same, long afterwards":               {19.2e9, 19.6e9, 90e9, needless},
		"in a hole before the end":                {14e9, 16e9, 24e9, needed},
		"while a chunk may be on its way":         {14e9, 16e9, 21e9, tooSoon},
	} {
		j := judge{node: new(failover.Broadcaster), local: c.now, archive: picturesUntil{end: c.picturesEnd}, offAir: offair.Stretches{{From: ended, To: unit.Never}}}
		if got := j.needAt(c.at); got != c.want {
			t.Errorf("%s: the need is %d, not %d", name, got, c.want)
		}
	}
}

func (picturesUntil) LeadsIn(sent.ID) bool { return false }

// beginningAt is an archive whose first second of a tape has no keyframe.
type beginningAt struct {
	archive.SentSeconds
	number uint32
}

func (b beginningAt) LeadsIn(id sent.ID) bool { return id.Number+1 == b.number }

// A stand-in goes on air from its last keyframe, which is older than the note of that choice.
func TestTheSecondThatAnArchivedOneDependsOnIsNeeded(t *testing.T) {
	j := judge{node: new(failover.Broadcaster), local: 60e9, archive: beginningAt{number: 21}, knownSince: knownFor(0), choices: choicesOf(cut{telescope: "east", version: 1e9}, cut{telescope: "west", version: 21e9})}
	for number, want := range map[uint32]need{19: needless, 20: needed, 21: needed} {
		s := sent.Second{ID: sent.ID{Tape: 1, Number: number}, Telescope: "west"}
		if got := j.needFor(s, unit.Instant(number)*1e9); got != want {
			t.Errorf("the need for second %d is %d, not %d", number, got, want)
		}
	}
}

// The operator cut to north at 100 s. The origin then restarted with its clock a minute back, and that has since passed 100 s again.
func TestACutFromBeforeARestartHoldsAfterTheClockHasMadeUpTheTime(t *testing.T) {
	j := judge{local: 120e9, knownSince: knownFor(75 * time.Second), choices: choicesOf(cut{"east", 10e9, 10e9, 1}, cut{"north", 100e9, 100e9, 1})}
	expectChosen(t, j, sent.FormerClock{}, 60e9, "north")
	expectChosen(t, j, sent.FormerClock{Run: 1, Step: -time.Minute}, 60e9, "east")
}

// The same, but the origin has just restarted again.
func TestACutFromBeforeTwoRestartsHoldsAfterTheClockHasMadeUpTheTime(t *testing.T) {
	j := judge{node: new(failover.Broadcaster), local: 120e9, archive: picturesUntil{}, knownSince: knownFor(0), choices: choicesOf(cut{"east", 10e9, 10e9, 1}, cut{"north", 100e9, 100e9, 1})}
	for telescope, want := range map[string]need{"north": needed, "east": needed, "west": needless} {
		if got := j.needFor(sent.Second{Telescope: telescope}, 60e9); got != want {
			t.Errorf("the need for %s is %d, not %d", telescope, got, want)
		}
	}
}

// The sender had reached the second of three runs, so its seconds are later than all cuts of the first.
func TestTwoPlainRestartsMakeNoPassedOverTelescopeWanted(t *testing.T) {
	j := judge{local: 200e9, choices: choicesOf(cut{"east", 10e9, 10e9, 1}, cut{"north", 100e9, 100e9, 1}, startOf(2), startOf(3))}
	expectChosen(t, j, sent.FormerClock{Run: 2, Step: time.Millisecond}, 150e9, "north")
}

// The sender last reached the origin on clock 2, and made its second at 150 s. Clocks 1 and 3 are those of the starts before and after, and there has been one more since.
func TestASecondIsWantedWhateverTheClocksOfOtherStartsSayOfTheirCuts(t *testing.T) {
	for name, cuts := range map[string][]cut{
		"a later clock was far ahead":         {{"west", 10e9, 10e9, 2}, {"east", 100e9, 100e9, 2}, {"west", 900e9, 900e9, 3}},
		"a later clock was behind":            {{"west", 10e9, 10e9, 2}, {"east", 100e9, 100e9, 2}, {"west", 120e9, 120e9, 3}},
		"the second's own clock has no cut":   {{"west", 10e9, 10e9, 1}, {"east", 100e9, 100e9, 1}, startOf(2), {"west", 900e9, 900e9, 3}},
		"an earlier clock was a little ahead": {{"west", 10e9, 10e9, 1}, {"east", 160e9, 160e9, 1}, {"west", 170e9, 170e9, 2}},
	} {
		j := judge{node: new(failover.Broadcaster), local: 200e9, archive: picturesUntil{}, knownSince: knownFor(0), choices: choicesOf(cuts...)}
		j.former = sent.FormerClock{Run: 2, Step: time.Millisecond}
		for telescope, want := range map[string]need{"east": needed, "south": needless} {
			if got := j.needFor(sent.Second{Telescope: telescope, Former: j.former}, 150e9); got != want {
				t.Errorf("%s: the need for %s is %d, not %d", name, telescope, got, want)
			}
		}
	}
}

// The sender last reached the origin on clock 2, which dated no cut. The cut to west came after its second, on a clock that was behind.
func TestASecondIsWantedThoughALaterCutIsDatedBeforeIt(t *testing.T) {
	south, east, west := cut{"south", 50e9, 50e9, 1}, cut{"east", 100e9, 100e9, 1}, cut{"west", 140e9, 140e9, 3}
	for name, c := range map[string]struct {
		cuts  []cut
		south need
	}{
		"each start is logged":       {[]cut{south, east, startOf(2), startOf(3), west}, needless},
		"that clock's start is lost": {[]cut{south, east, startOf(3), west}, needed},
	} {
		j := judge{node: new(failover.Broadcaster), local: 200e9, archive: picturesUntil{}, knownSince: knownFor(0), choices: choicesOf(c.cuts...)}
		j.former = sent.FormerClock{Run: 2, Step: time.Millisecond}
		for telescope, want := range map[string]need{"east": needed, "south": c.south} {
			if got := j.needFor(sent.Second{Telescope: telescope, Former: j.former}, 150e9); got != want {
				t.Errorf("%s: the need for %s is %d, not %d", name, telescope, got, want)
			}
		}
	}
}
