package belated

import (
	"errors"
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
	"umbra/lab/knownbug"
)

// After a clock was set back, each new decision is dated above the last, and so in the future.
func TestATelescopeIsNotPassedOverWhileACutToItIsDatedInTheFuture(t *testing.T) {
	const now = 100
	cuts := cutsAt(map[unit.Instant]string{now - 20: "south", now - 10: "east", now + 10: "west", now + 11: "north"})
	j := judge{node: new(failover.Broadcaster), local: now, choices: cuts}
	for telescope, want := range map[string]bool{"south": false, "east": false, "West": true, "north": true} {
		if got := j.isChosenInFuture(telescope); got != want {
			t.Errorf("for %s it says %v", telescope, got)
		}
	}
}

func cutsAt(cuts map[unit.Instant]string) director.Choices {
	var all []decision.Decision
	for at, telescope := range cuts {
		all = append(all, decision.Decision{Key: decision.KeyOf(decision.ChosenKind, fmt.Sprint(at)), Value: "cut:" + telescope, Basis: decision.Decided, At: at})
	}
	return director.ChoicesAmong(all)
}

func TestAClockThatWasSetBackMakesNoTelescopeWanted(t *testing.T) {
	const now, then = 100e9, 3700e9
	j := judge{node: new(failover.Broadcaster), local: now, archive: picturesUntil{}, choices: cutsAt(map[unit.Instant]string{then - 9e9: "south", then: "north", then + 1: "east"})}
	needFor := func(telescope string) need { return j.needFor(sent.Second{Telescope: telescope}, now) }
	for telescope, want := range map[string]need{"west": needless, "south": needless, "east": needed} {
		if got := needFor(telescope); got != want {
			t.Errorf("the need for %s is %d, not %d", telescope, got, want)
		}
	}
	var seen error
	if needFor("north") == needed {
		seen = errors.New("north is wanted after the cut to east")
	}
	knownbug.Open(t, "After an origin's clock is set back, a telescope that you cut away from is still archived, until the clock has made up that time.", seen)
}

// The break was from 20 s to 40 s by the clock that dated the sender's seconds, and the origin's clock is now an hour ahead of that.
func TestABreakIsFoundOnTheClockThatDatedTheSecond(t *testing.T) {
	former, present := offair.Stretches{{From: 20e9, To: 40e9}}, offair.Stretches{{From: 3620e9, To: 3640e9}}
	for name, off := range map[string]offair.Stretches{
		"the clock was set while the origin ran": onFormerClock(present, time.Hour, true, nil),
		"it restarted before the break":          onFormerClock(present, time.Hour, false, present),
		"it restarted after the break":           onFormerClock(former, time.Hour, false, nil),
	} {
		if off.Touch(10e9, time.Second) || !off.Touch(30e9, time.Second) || off.Touch(50e9, time.Second) {
			t.Errorf("%s: the times off air are %v", name, off)
		}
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
	j := judge{node: new(failover.Broadcaster), local: 60e9, archive: beginningAt{number: 21}, choices: cutsAt(map[unit.Instant]string{1e9: "east", 21e9: "west"})}
	for number, want := range map[uint32]need{19: needless, 20: needed, 21: needed} {
		s := sent.Second{ID: sent.ID{Tape: 1, Number: number}, Telescope: "west"}
		if got := j.needFor(s, unit.Instant(number)*1e9); got != want {
			t.Errorf("the need for second %d is %d, not %d", number, got, want)
		}
	}
}
