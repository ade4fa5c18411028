package check

import (
	"slices"
	"testing"

	"umbra/lab/report"
)

func TestTheOriginsFiguresAreHeldAgainstTheRecord(t *testing.T) {
	// Ten viewers play. Five of them leave at 20 s.
	for name, c := range map[string]struct {
		when   float64
		figure Figure
		shown  int
		fault  func(run)
		wrong  bool
	}{
		"off by one":                 {10, Watching, 9, nil, false},
		"too few":                    {10, Watching, 8, nil, true},
		"the rest are unheard":       {10, Watching, 6, func(r run) { r.Console.SawFigure(0, at(10), Unheard, 4) }, false},
		"too few are unheard":        {10, Watching, 6, func(r run) { r.Console.SawFigure(0, at(10), Unheard, 2) }, true},
		"unheard who have just left": {30, Watching, 5, func(r run) { r.Console.SawFigure(0, at(30), Unheard, 5) }, false},
		"unheard who left long ago":  {45, Watching, 5, func(r run) { r.Console.SawFigure(0, at(45), Unheard, 5) }, true},
		"the rest are unanswered":    {10, Watching, 6, func(r run) { r.Console.SawFigure(0, at(10), Unanswered, 4) }, false},
		"more unanswered than all":   {10, Watching, 6, func(r run) { r.Console.SawFigure(0, at(10), Unanswered, 12) }, true},
		"counted twice":              {10, Watching, 11, func(r run) { r.Console.SawFigure(0, at(10), Queue, 1) }, true},
		"a false peak":               {22, Watching, 12, nil, true},
		"4.9 s old":                  {24.9, Watching, 10, nil, false},
		"5.1 s old":                  {25.1, Watching, 10, nil, true},
		"a false queue":              {10, Queue, 2, nil, true},
		"false archived":             {10, Archived, 2, nil, true},
		"unknown for no reason":      {10, Behind, NotKnown, nil, true},
		"unknown after a pause":      {34, Watching, NotKnown, pauseOrigin, false},
		"unknown for too long":       {36, Watching, NotKnown, pauseOrigin, true},
		"cut off":                    {40, Watching, 2, func(r run) { r.Partition(at(30), []HostID{6, 7, 8}) }, false},
		"more than the cut off":      {40, Watching, 0, func(r run) { r.Partition(at(30), []HostID{6, 7, 8}) }, true},
		"while a peer lies":          {40, Watching, 99, func(r run) { r.Console.Lie(at(30), 6, true) }, false},
		"too few beside a liar":      {40, Watching, 2, func(r run) { r.Console.Lie(at(30), 6, true) }, true},
		"unknown when cut off":       {40, Watching, NotKnown, cutOffOrigin, true},
		"archive not confirmed":      {40, Archived, NotKnown, cutOffOrigin, false},
		"under way at a wipe":        {40, Archived, 3, threeFilesAnd(func(r run) { r.Archive.Harm(at(30), OriginPeer) }), false},
		"more than was under way":    {40, Archived, 5, threeFilesAnd(func(r run) { r.Archive.Harm(at(30), OriginPeer) }), true},
		"added after a wipe":         {40, Archived, 3, threeFilesAnd(func(r run) { r.Archive.Harm(at(20), OriginPeer) }), true},
		"under way at a pause":       {40, Archived, 3, threeFilesAnd(pauseOrigin), true},
		"a liar that has left":       {40, Watching, 99, func(r run) { r.Console.Lie(at(10), 1, true) }, true},
	} {
		r := newRun()
		for i := range 10 {
			if p := r.watcher(58); i < 5 {
				r.Stop(at(20), p)
			}
		}
		if c.fault != nil {
			c.fault(r)
		}
		r.Console.SawFigure(0, at(c.when), c.figure, c.shown)
		got := r.Finish(Totals{})
		if slices.ContainsFunc(got.Violations, func(v report.Violation) bool { return v.Kind == WrongFigure }) != c.wrong {
			t.Errorf("%s: %v", name, got.Figures)
		}
	}
}

// threeFilesAnd adds three files at 25 s that are listed with three holders, three with two, and three that reach no keeper. None is ever announced.
func threeFilesAnd(fault func(run)) func(run) {
	return func(r run) {
		for _, sum := range []string{"a", "b", "c"} {
			r.Archive.Added(Item{SHA256: sum, At: at(25)})
			r.Archive.Listed(sum, sum, [][]PeerID{{1, 2, 3}})
		}
		for _, sum := range []string{"d", "e", "f"} {
			r.Archive.Added(Item{SHA256: sum, At: at(25)})
			r.Archive.Listed(sum, sum, [][]PeerID{{1, 2}})
		}
		for _, sum := range []string{"g", "h", "i"} {
			r.Archive.Added(Item{SHA256: sum, At: at(25)})
		}
		fault(r)
	}
}

func pauseOrigin(r run) {
	r.Pause(at(28), 0, true)
	r.Pause(at(30), 0, false)
}

func cutOffOrigin(r run) { r.Partition(at(30), []HostID{OriginHost}) }

func TestReadingsThatNeedTheUnheardAreCounted(t *testing.T) {
	r := newRun()
	for range 10 {
		r.watcher(58)
	}
	for i, shown := range []int{10, 6, 7, 10, 7} {
		r.Console.SawFigure(0, at(float64(10+i)), Watching, shown)
		r.Console.SawFigure(0, at(float64(10+i)), Unheard, 10-shown)
	}
	// One person is within the usual slack.
	if f := r.finish().ExcusedFigures(); f.Excused != 3 || f.MostExcused != 3 || f.ExcusedForS != 2 {
		t.Errorf("%d readings lacked up to %d for %.1f s; want 3, 3 and 2", f.Excused, f.MostExcused, f.ExcusedForS)
	}
}
