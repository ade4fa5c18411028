package viewer

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

func TestOnlyALaterMonthStartsTheCountAnew(t *testing.T) {
	var m monthlyTraffic
	for _, step := range []struct {
		date string
		want int64
	}{
		{"2027-08-02", 1}, {"2027-08-31", 2}, {"1970-01-01", 3}, {"2027-08-31", 4},
		{"2027-07-31", 5}, {"2027-08-31", 6}, // back a month, and right again
		{"2027-09-01", 1}, {"2096-01-01", 1}, {"2027-09-02", 3}, // far ahead, and right again
		{"2027-10-01", 1}, {"2027-09-30", 5}, {"2027-10-01", 3}, {"2027-11-01", 1},
	} {
		now, _ := time.Parse(time.DateOnly, step.date)
		if m.add(now, 1); m.Bytes != step.want {
			t.Errorf("on %s the count is %d, not %d", step.date, m.Bytes, step.want)
		}
	}
}

func TestAMonthThatTheClockShowedByMistakeStartsAtZero(t *testing.T) {
	var m monthlyTraffic
	for _, date := range []string{"2027-08-02", "2027-09-15", "2027-08-03", "2027-08-31", "2027-09-01"} {
		now, _ := time.Parse(time.DateOnly, date)
		m.add(now, 1)
	}
	if m.Bytes != 1 {
		t.Errorf("September begins with %d bytes of August's", m.Bytes-1)
	}
}

func TestACountThatMayHaveAnotherMonthsTrafficSaysSo(t *testing.T) {
	var m monthlyTraffic
	for _, step := range []struct {
		date      string
		uncertain bool
	}{{"2027-08-02", false}, {"2027-09-15", false}, {"2027-08-03", true}, {"2027-09-16", true}, {"2027-09-17", true}, {"2027-10-01", false}} {
		now, _ := time.Parse(time.DateOnly, step.date)
		m.add(now, 1)
		if saved, _ := json.Marshal(m); strings.Contains(string(saved), `"uncertain":true`) != step.uncertain {
			t.Errorf("on %s the count is %s", step.date, saved)
		}
	}
}

func TestACapTakesTheStreamFirstAndServingLast(t *testing.T) {
	for used, want := range map[int64]archive.Limits{
		49:  {},
		50:  {Stream: archive.StreamForbidden},
		90:  {Stream: archive.StreamForbidden, NoNewCopies: true},
		100: {Stream: archive.StreamForbidden, NoNewCopies: true, Off: true},
	} {
		if got := limitsFor(choices{MonthlyCap: 100}, used); got != want {
			t.Errorf("at %d%%: %+v", used, got)
		}
	}
}

func TestAKeeperLeavesAStreamThatItIsNotNeededFor(t *testing.T) {
	status := func(state playout.State, children int) peer.Status {
		return peer.Status{Status: tree.Status{State: state, Children: make([]tree.ChildStatus, children)}}
	}
	for name, c := range map[string]struct {
		status       peer.Status
		needed, rest bool
	}{
		"idle":               {status(playout.Live, 0), false, true},
		"storing chunks":     {status(playout.Live, 0), true, false},
		"relaying":           {status(playout.Live, 1), false, false},
		"before the show":    {status(playout.SourceIdle, 0), false, false},
		"resting":            {status(peer.Resting, 0), false, true},
		"resting and called": {status(peer.Resting, 0), true, false},
	} {
		var use streamUse
		began := time.Now()
		if use.rests(began, status(playout.Live, 0), archive.StreamAllowed, false) {
			t.Fatal("it left at once")
		}
		if rest := use.rests(began.Add(archive.IdleTime+time.Second), c.status, archive.StreamAllowed, c.needed); rest != c.rest {
			t.Errorf("%s: resting is %v", name, rest)
		}
	}
}
