package registrar

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
)

func TestTheOtherOriginsEntriesWaitForItsWordBeforeItHasBeenHeard(t *testing.T) {
	const own, other = 1, 2
	run := newOriginRun(t, 0, time.Now())
	for content := range byte(5) {
		run.addAs(string('a'+rune(content)), content+1)
	}
	for name, c := range map[string]struct {
		point catalogue.Checkpoint
		want  int64
	}{
		"the other origin": {catalogue.Checkpoint{Machine: other, Paired: true}, 2},
		"this origin":      {catalogue.Checkpoint{Machine: own, Paired: true}, 0},
		"a single origin":  {catalogue.Checkpoint{Machine: other}, 0},
	} {
		c.point.Run, c.point.Heads = archived.RunOf(run.log), catalogue.Heads{run.log: 3}
		var u unconfirmed
		u.expect([]catalogue.Checkpoint{c.point}, own)
		if u.review(run.Catalogue, []catalogue.Checkpoint{c.point}, new(unannounced)); u.count().files != c.want {
			t.Errorf("of five entries of %s, which has announced three, %d are left out", name, u.count().files)
		}
	}
}

func TestAnEntryThatComesAheadOfItsCheckpointWaitsForTheNextReview(t *testing.T) {
	var u unconfirmed
	u.expect([]catalogue.Checkpoint{{Run: 1, Machine: 1, Paired: true}}, 1)
	if u.arrived(&catalogue.Entry{Telescope: "east", Files: make([]catalogue.File, 2)}); u.count().files != 2 {
		t.Errorf("%d of its two files are left out", u.count().files)
	}
}

// The checkpoints cover all five entries, since the last is archived first.
func TestAnOriginCountsNoEntryThatTheOtherHasLeftUnfinished(t *testing.T) {
	run := newOriginRun(t, 0, time.Now())
	for content := range byte(5) {
		run.addAs(string('a'+rune(content)), content+1)
	}
	for _, heard := range []bool{false, true} {
		var theirs unannounced
		var entries []*catalogue.Entry
		for index := range uint32(5) {
			at := catalogue.Position{Run: run.log, Index: index}
			_, e := run.Catalogue.At(at)
			theirs.add(at, e, false)
			entries = append(entries, e)
		}
		var u unconfirmed
		if heard {
			u.follow(archived.RunOf(run.log))
		}
		for left, e := range slices.Backward(entries) {
			theirs.finish(e)
			points := []catalogue.Checkpoint{{Run: archived.RunOf(run.log), Heads: catalogue.Heads{run.log: 5}, Machine: 2, Paired: true, Unfinished: theirs.unfinished()}}
			u.expect(points, 1)
			u.review(run.Catalogue, points, new(unannounced))
			if got := u.count().files; got != int64(left) {
				t.Errorf("with %d entries unfinished, %d are left out (the other origin was heard: %v)", left, got, heard)
			}
		}
	}
}

func TestNoEntryCountsThatACheckpointHadNoRoomToCallUnfinished(t *testing.T) {
	const entries = maxUnfinished + 20
	run := newOriginRun(t, 0, time.Now())
	var theirs unannounced
	for index := range uint32(entries) {
		run.addAs(fmt.Sprint(index), byte(index))
		at := catalogue.Position{Run: run.log, Index: index}
		_, e := run.Catalogue.At(at)
		theirs.add(at, e, false)
	}
	var u unconfirmed
	u.follow(archived.RunOf(run.log))
	u.review(run.Catalogue, []catalogue.Checkpoint{{Run: archived.RunOf(run.log), Heads: catalogue.Heads{run.log: entries}, Unfinished: theirs.unfinished()}}, new(unannounced))
	if got := u.count().files; got != entries {
		t.Errorf("of %d unfinished entries, %d are left out", entries, got)
	}
}
