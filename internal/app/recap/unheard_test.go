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
