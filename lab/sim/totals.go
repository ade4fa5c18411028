package sim

import (
	"fmt"
	"slices"

	"umbra/lab/check"
	"umbra/lab/report"
)

// Totals sums the outcomes of random schedules. One seed says little, because a
// change of a millisecond moves a failure to another seed. Compare designs by these.
type Totals struct {
	Schedules, RecoveryDemanded int
	// These count schedules. One may be in both.
	LostToJoiner, OtherViolations int
	// These count chunks, all of which were owed.
	Played, Lost, LostAdmitted, Dark int64
	WronglyQueued, CostlyEvictions   int
	roomUsed                         float64
}

// Add takes in one schedule.
func (t *Totals) Add(o Outcome) {
	r := o.Report
	t.Schedules++
	if o.RecoveryDemanded {
		t.RecoveryDemanded++
	}
	if slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Kind == check.LostToJoiner }) {
		t.LostToJoiner++
	}
	if slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Kind != check.LostToJoiner }) {
		t.OtherViolations++
	}
	t.Played, t.Lost, t.LostAdmitted = t.Played+r.Owed-r.Lost, t.Lost+r.Lost, t.LostAdmitted+r.LostAdmitted
	t.Dark += r.Dark
	t.WronglyQueued += r.WronglyQueued
	t.CostlyEvictions += r.CostlyEvictions
	t.roomUsed += r.RoomUsed
}

func (t Totals) String() string {
	return fmt.Sprintf("schedules: %d with lost-to-joiner, %d with other violations; capacity allowed recovery in %d\n"+
		"chunks:    %d played, %d lost after admission, %d lost before it; %d in neither picture\n"+
		"room:      %d viewers wrongly queued; %d evictions cost a second; mean room used %.3f",
		t.LostToJoiner, t.OtherViolations, t.RecoveryDemanded, t.Played, t.LostAdmitted, t.Lost-t.LostAdmitted, t.Dark,
		t.WronglyQueued, t.CostlyEvictions, t.roomUsed/float64(max(t.Schedules, 1)))
}
