package main

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/lab/recut"
)

// The first chunk begins at 10 s, and its last picture is just before 11 s.
func TestExportNamesACutThatStepsBack(t *testing.T) {
	first := recut.Cut{To: 10}.Chunk(t)
	for name, c := range map[string]struct {
		at                 time.Duration
		isBreak, continues bool
		want               time.Duration
	}{
		"a stand-in's keyframe is older":   {10200 * time.Millisecond, true, false, 800 * time.Millisecond},
		"a cut to a telescope that's late": {3000 * time.Millisecond, true, false, 8 * time.Second},
		"a cut in time":                    {10800 * time.Millisecond, true, false, 0},
		"one source's dates were redone":   {10200 * time.Millisecond, false, false, 0},
		"the file leaves the overlap out":  {10200 * time.Millisecond, true, true, 0},
	} {
		content, err := media.Parse(recut.Cut{From: 10, To: 20}.Chunk(t))
		if err != nil {
			t.Fatal(err)
		}
		content.Break = c.isBreak
		second, err := content.Bytes()
		if err != nil {
			t.Fatal(err)
		}
		f := stepFinder{clocks: chain.Clocks{}}
		f.add(chain.Place{Moment: chunk.Moment{Seq: 1, Time: unit.Instant(10 * time.Second)}}, first, false)
		f.add(chain.Place{Moment: chunk.Moment{Seq: 2, Time: unit.Instant(c.at)}}, second, c.continues)
		for i := range f.found {
			f.found[i].by = f.found[i].by.Round(100 * time.Millisecond)
		}
		if want := []stepBack{{seq: 2, by: c.want}}[:min(1, c.want)]; !slices.Equal(f.found, want) {
			t.Errorf("%s: the steps back are %v", name, f.found)
		}
	}
}

// The operator cuts at 10.9 s, and again a second later, to a telescope whose line is slower.
func TestEachOfTwoQuickCutsAccountsForItsOwnStepBack(t *testing.T) {
	at := func(ms int) unit.Instant { return unit.Instant(time.Duration(ms) * time.Millisecond) }
	f := stepFinder{clocks: chain.Clocks{}, cuts: []director.ChoiceDate{{At: at(10900)}, {At: at(11900)}}}
	for i, begins := range []int{10000, 11000, 11000, 11000} { // the last is a stand-in
		content, err := media.Parse(recut.Cut{To: 10}.Chunk(t))
		if err != nil {
			t.Fatal(err)
		}
		content.Break = true
		data, err := content.Bytes()
		if err != nil {
			t.Fatal(err)
		}
		f.add(chain.Place{Moment: chunk.Moment{Seq: uint64(i + 1), Time: at(begins)}}, data, false)
	}
	if len(f.found) != 2 || !f.found[0].asDirected || f.found[1].asDirected {
		t.Errorf("the steps back are %v", f.found)
	}
}

// One origin has cut to a telescope that is seconds late, just as the other took over with the earlier one.
func TestExportNamesALongStepBackBetweenTwoOrigins(t *testing.T) {
	content, err := media.Parse(recut.Cut{To: 10}.Chunk(t))
	if err != nil {
		t.Fatal(err)
	}
	content.Break = true
	data, err := content.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	const first, other = 7, 1 << 37
	for name, c := range map[string]struct {
		at    time.Duration
		notes []chain.Note
		named bool
	}{
		"with no note":                 {4 * time.Second, nil, true},
		"beside late seconds":          {4 * time.Second, []chain.Note{{Kind: chain.Late, From: first, To: first}}, true},
		"beside a fork of other runs":  {4 * time.Second, []chain.Note{{Kind: chain.Fork, From: 2 * other, To: 2 * other}}, true},
		"at a fork":                    {4 * time.Second, []chain.Note{{Kind: chain.Fork, From: first, To: first}}, false},
		"where the order is unknown":   {4 * time.Second, []chain.Note{{Kind: chain.Unordered, From: other, To: other}}, false},
		"within a line's usual delays": {9 * time.Second, nil, false},
	} {
		f := stepFinder{clocks: chain.Clocks{}, notes: c.notes}
		f.add(chain.Place{Moment: chunk.Moment{Seq: first, Time: unit.Instant(10 * time.Second)}}, data, false)
		f.add(chain.Place{Moment: chunk.Moment{Seq: other, Time: unit.Instant(c.at)}}, data, false)
		if named := len(f.found) == 1 && !f.found[0].asDirected; named != c.named || len(f.found) > 0 != c.named {
			t.Errorf("%s: the steps back are %v", name, f.found)
		}
	}
}

// The backup takes over with a reserve that only it gets, from a keyframe that is 2 s older than the last picture.
func TestExportNamesAShortStepBackToAnotherTelescopeAtATakeover(t *testing.T) {
	data := recut.Cut{To: 10}.Chunk(t)
	for changedAt, named := range map[unit.Instant]bool{12e9: true, 60e9: false} {
		f := stepFinder{clocks: chain.Clocks{}, changes: []director.ChoiceDate{{At: changedAt}}}
		f.add(chain.Place{Moment: chunk.Moment{Seq: chunk.Number(1, 7), Time: 10e9}}, data, false)
		f.add(chain.Place{Moment: chunk.Moment{Seq: chunk.Number(2, 900), Time: 9e9}}, data, false)
		if len(f.found) == 1 != named {
			t.Errorf("with a change of telescope at %v, the steps back are %v", changedAt.Sub(0), f.found)
		}
	}
}
