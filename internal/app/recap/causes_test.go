package recap

import "testing"

// reportOn returns the report of spans that follow one another. One that has only its Seconds stands for the time between two processes.
func reportOn(spans ...Span) Report {
	var records []Record
	run, at := uint64(1), int64(began)
	for _, s := range spans {
		if s.People == nil && !s.OnAir {
			run++
		} else {
			records = append(records, Record{ID: ID{Run: run}, At: at, Span: &s})
		}
		at += s.Seconds
	}
	return reportOf(records, nil, Window{})
}

func TestTwoBackupsAreToldApart(t *testing.T) {
	on := func(machine string) Span {
		return Span{Seconds: 50, OnAir: true, Backup: true, Machine: machine, People: &People{Full: 1}}
	}
	r := reportOn(on("a"), Span{Seconds: 10}, on("b"), Span{Seconds: 10}, on("b"))
	wantIncidents(t, r, "unknown 50-60 dark=0 gone=0 [] takeover; unknown 110-120 dark=0 gone=0 [] restart")
}

func TestEveryPartOfOneFailureNamesItsTakeover(t *testing.T) {
	dark := Span{Seconds: 5, OnAir: true, People: &People{Full: 1}, Sums: Sums{Owed: 5, Lost: 5}}
	r := reportOn(dark, Span{Seconds: 10}, Span{Seconds: 5, OnAir: true, Backup: true, People: dark.People})
	wantIncidents(t, r, "dark 0-5 dark=5 gone=0 [] takeover; unknown 5-15 dark=0 gone=0 [] takeover")
}

func TestTheTimeAfterAnEndIsBlamedOnNothing(t *testing.T) {
	live := Span{Seconds: 50, OnAir: true, People: &People{Full: 1}}
	ended := Span{Seconds: 50, Ended: true, People: live.People, Warnings: []string{"encoder-offline"}}
	if r := reportOn(live, Span{Seconds: 10}, ended); r.OpenEnded || r.UnknownOutsideS != 10 {
		t.Errorf("after an end and a restart: %+v", r)
	}
	wantIncidents(t, reportOn(live, Span{Seconds: 10}, ended, live), "unknown 50-60 dark=0 gone=0 [] restart; off-air 60-110 dark=0 gone=0 []")
}

func TestAStandingQueueDoesNotSpreadARestartOverTheShow(t *testing.T) {
	queue := func(seconds int64) Span {
		return Span{Seconds: seconds, OnAir: true, People: &People{Full: 1, Queued: 1}, Sums: Sums{Owed: 2 * seconds, Lost: seconds}}
	}
	uncounted := Span{Seconds: 5, OnAir: true}
	wantIncidents(t, reportOn(queue(15), Span{Seconds: 10}, queue(60), uncounted, queue(10)),
		"dark 0-15 dark=15 gone=0 []; unknown 15-25 dark=0 gone=0 [] restart; dark 25-85 dark=60 gone=0 [] restart; "+
			"unknown 85-90 dark=0 gone=0 []; dark 90-100 dark=10 gone=0 []")
}

func TestALongLossIsNotBlamedOnTheTakeoverAtItsEnd(t *testing.T) {
	dark := Span{Seconds: 600, OnAir: true, People: &People{Full: 1}, Sums: Sums{Owed: 600, Lost: 60}}
	r := reportOn(dark, Span{Seconds: 10}, Span{Seconds: 5, OnAir: true, Backup: true, People: dark.People})
	wantIncidents(t, r, "dark 0-600 dark=60 gone=0 []; unknown 600-610 dark=0 gone=0 [] takeover")
}
