package main

import (
	"slices"
	"testing"
	"time"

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
		if want := []stepBack{{2, c.want}}[:min(1, c.want)]; !slices.Equal(f.found, want) {
			t.Errorf("%s: the steps back are %v", name, f.found)
		}
	}
}
