package registrar

import (
	"errors"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/lab/knownbug"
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

func TestACheckpointFromAfterTheLastReportVouchesForNoEntry(t *testing.T) {
	run := newOriginRun(t, 0, time.Now())
	for content := range byte(5) {
		run.addAs(string('a'+rune(content)), content+1)
	}
	var u unconfirmed
	leftOut := func(announced catalogue.Heads) int64 {
		u.review(run.Catalogue, []catalogue.Checkpoint{{Run: archived.RunOf(run.log), Heads: announced}}, new(unannounced))
		return u.count().files
	}
	report := rpc.Report{Run: archived.RunOf(run.log)}
	u.take(report)
	leftOut(catalogue.Heads{run.log: 2})
	u.take(report)
	if got := leftOut(catalogue.Heads{run.log: 5}); got != 3 {
		t.Errorf("with no word of the last three entries, %d are left out", got)
	}
	report.Unannounced = []catalogue.Position{{Run: run.log, Index: 3}}
	u.take(report)
	if got := leftOut(catalogue.Heads{run.log: 5}); got != 1 {
		t.Errorf("with one entry reported as unannounced, %d are left out", got)
	}
}

// The second entry is archived, and the first is not. The checkpoint covers both.
func TestAnOriginThatNeverHeardTheOtherCountsNoEntryThatIsUnfinished(t *testing.T) {
	run := newOriginRun(t, 0, time.Now())
	run.addAs("a", 1)
	run.addAs("b", 2)
	points := []catalogue.Checkpoint{{Run: archived.RunOf(run.log), Heads: catalogue.Heads{run.log: 2}, Machine: 2, Paired: true}}
	var u unconfirmed
	u.expect(points, 1)
	u.review(run.Catalogue, points, new(unannounced))
	var seen error
	if u.count().files == 0 {
		seen = errors.New("it counts both")
	}
	knownbug.Open(t, "An origin that starts while the other is out of reach can count a few of that one's items as archived before three hosts have their entries.", seen)
}
