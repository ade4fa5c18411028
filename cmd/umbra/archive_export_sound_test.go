package main

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
)

func TestSoundGoesOnlyIntoAPauseWithinTheSpan(t *testing.T) {
	at := func(second int64, start catalogue.ChunkStart) catalogue.Item {
		file := &catalogue.File{Name: fmt.Sprint(second), Time: second * int64(time.Second), Facts: catalogue.ChunkFacts{Start: start}}
		return catalogue.Item{Entry: &catalogue.Entry{Telescope: catalogue.Stream}, File: file}
	}
	whole := []catalogue.Item{at(10, catalogue.Break), at(11, catalogue.Keyframe), at(12, catalogue.NoKeyframe), at(50, catalogue.Break), at(51, catalogue.NoKeyframe)}
	for name, c := range map[string]struct {
		picked       []catalogue.Item
		sound, after int64
		left         time.Duration
	}{
		"in a pause":                    {whole, 13, 12, 38 * time.Second},
		"while the pictures go on":      {whole, 10, 11, 0},
		"at the end of a span":          {whole[:3], 13, 12, 38 * time.Second},
		"before the span":               {whole[3:], 13, 0, 0},
		"after a chunk beyond the span": {whole[:3], 52, 0, 0},
	} {
		pauses := pausesOf(c.picked, whole, []catalogue.Item{at(c.sound, 0)})
		if found := pauses[at(c.after, 0).Path()]; len(pauses) != min(int(c.after), 1) || c.after != 0 && (found == nil || found.left != c.left) {
			t.Errorf("%s: the pauses are %v, and that after second %d is %+v", name, pauses, c.after, found)
		}
	}
}
