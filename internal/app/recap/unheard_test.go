package recap

import "testing"

func TestATimeInWhichNobodyWasHeardIsUnknown(t *testing.T) {
	book := NewBook()
	o := startOrigin(book, false)
	o.act(0, 12, People{}) // nobody has come yet
	o.act(12, 33, People{Full: 4})
	o.act(33, 74, People{})
	o.act(74, 100, People{Full: 4})
	o.act(100, 120, People{})
	o.end(120)
	r := book.Report(nil, Window{})
	wantIncidents(t, r, "unknown 33-74 dark=0 gone=0 []; unknown 100-120 dark=0 gone=0 []")
	if r.UnknownS != 61 {
		t.Errorf("%d s are unknown", r.UnknownS)
	}
	for _, p := range r.Points {
		if p.From >= began+12 && p.Peak.all() != 4 {
			t.Errorf("the chart has %+v", p)
		}
	}
}

// The operator's own viewer is still heard while the origin's line is down.
func TestPeopleWhoReturnBehindShowThatTheCountLackedThem(t *testing.T) {
	book := NewBook()
	o := startOrigin(book, false)
	o.act(0, 30, People{Full: 100})
	o.act(30, 70, People{Full: 1})
	o.act(70, 72, People{Full: 1, Behind: 99})
	o.act(72, 100, People{Full: 100})
	o.act(100, 130, People{Full: 1}) // these have left, and others come
	o.act(130, 150, People{Full: 100})
	o.end(150)
	wantIncidents(t, book.Report(nil, Window{}), "unknown 30-70 dark=0 gone=0 []; dark 70-75 dark=198 gone=0 []")
}

// watchedBy returns 10 s on air in which nothing was lost.
func watchedBy(full, behind int64) Span {
	return Span{Seconds: 10, OnAir: true, People: &People{Full: full, Behind: behind}, MostBehind: behind}
}

func TestAFewWhoReturnBehindShowThatTheCountLackedThem(t *testing.T) {
	offAir := Span{Seconds: 10, People: &People{}}
	for name, c := range map[string]struct {
		spans   []Span
		unknown int64
	}{
		"three of seven":          {[]Span{watchedBy(7, 0), watchedBy(4, 0), watchedBy(4, 0), watchedBy(4, 3)}, 20},
		"one in ten":              {[]Span{watchedBy(990, 10), watchedBy(890, 10), watchedBy(890, 110)}, 10},
		"an ebb and a flow":       {[]Span{watchedBy(15, 0), watchedBy(5, 0), watchedBy(14, 0), watchedBy(14, 1)}, 0},
		"too few to make it dark": {[]Span{watchedBy(9000, 0), watchedBy(8999, 0), watchedBy(8999, 1)}, 0},
		"others come":             {[]Span{watchedBy(6, 1), watchedBy(3, 1), watchedBy(6, 1)}, 0},
		"those who stay lag":      {[]Span{watchedBy(7, 0), watchedBy(4, 0), watchedBy(1, 3)}, 0},
		"the audience grows":      {[]Span{watchedBy(2, 0), watchedBy(4, 0), watchedBy(4, 3)}, 0},
		"after a rehearsal":       {[]Span{watchedBy(9, 0), offAir, watchedBy(4, 0), watchedBy(4, 0), watchedBy(4, 1)}, 0},
	} {
		if got := reportOn(c.spans...).UnknownS; got != c.unknown {
			t.Errorf("%s: %d s are unknown, want %d", name, got, c.unknown)
		}
	}
}

func TestNobodyIsChartedAsWatchingWhileTheOriginHasNoPicture(t *testing.T) {
	for name, silent := range map[string]Look{"a blackout": {OnAir: true, Blackout: true}, "a pause": {}, "a break": {Ended: true}} {
		book := NewBook()
		recorder := NewRecorder(book, false, true)
		for second := range int64(60) {
			look := Look{OnAir: true}
			if second >= 12 && second < 33 {
				look = silent
			}
			look.Second, look.People, look.Totals = began+second, &People{Full: 3, Small: 1, ByNeed: 1}, Sums{Owed: 4 * second}
			recorder.Look(look)
		}
		r := book.Report(nil, Window{})
		for _, p := range r.Points {
			want := People{Full: 3, Small: 1}
			if p.To > began+12 && p.From < began+33 {
				want = People{Behind: 4, NoSource: 4}
			}
			if p.Peak != want {
				t.Errorf("in %s, the chart has %+v", name, p)
			}
		}
		if len(r.Points) < 3 || r.UnknownS != 0 {
			t.Errorf("in %s, the report is %+v", name, r)
		}
	}
}

func TestASilenceWhoseBeginningNoOriginRecordedIsUnknown(t *testing.T) {
	live, down := watchedBy(4, 0), Span{Seconds: 10}
	idle, ended := Span{Seconds: 10, People: live.People}, Span{Seconds: 10, People: live.People, Ended: true}
	r := reportOn(live, down, idle, idle, live, live, idle, live)
	wantIncidents(t, r, "unknown 10-40 dark=0 gone=0 [] restart; off-air 60-70 dark=0 gone=0 []")
	if r.UnknownS != 30 {
		t.Errorf("%d s are unknown", r.UnknownS)
	}
	for _, spans := range [][]Span{{live, idle, down, idle, live}, {live, down, ended, idle, live}} {
		if got := reportOn(spans...).UnknownS; got != down.Seconds {
			t.Errorf("%d s are unknown of a show that was known to be off air", got)
		}
	}
}
