package main

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
)

func chunkAt(second int64, start catalogue.ChunkStart) catalogue.Item {
	file := &catalogue.File{Name: fmt.Sprint(second), Time: second * int64(time.Second), Facts: catalogue.ChunkFacts{Start: start}}
	return catalogue.Item{Entry: &catalogue.Entry{Telescope: catalogue.Stream}, File: file}
}

func TestSoundGoesOnlyIntoAPauseWithinTheSpan(t *testing.T) {
	whole := []catalogue.Item{chunkAt(10, catalogue.Break), chunkAt(11, catalogue.Keyframe), chunkAt(12, catalogue.NoKeyframe), chunkAt(50, catalogue.Break), chunkAt(51, catalogue.NoKeyframe)}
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
		pauses := pausesOf(c.picked, whole, []catalogue.Item{chunkAt(c.sound, 0)})
		if found := pauses[chunkAt(c.after, 0).Path()]; len(pauses) != min(int(c.after), 1) || c.after != 0 && (found == nil || found.left != c.left) {
			t.Errorf("%s: the pauses are %v, and that after second %d is %+v", name, pauses, c.after, found)
		}
	}
}

func TestSoundFollowsASecondThatBothOriginsHaveSigned(t *testing.T) {
	picked, again := []catalogue.Item{chunkAt(10, catalogue.Break), chunkAt(11, catalogue.Keyframe)}, chunkAt(11, catalogue.Keyframe)
	again.Name, again.Time = "again", again.Time+int64(time.Millisecond)
	pauses := pausesOf(picked, append(picked, again), []catalogue.Item{chunkAt(20, 0)})
	if found := pauses[picked[1].Path()]; found == nil || found.left < time.Hour {
		t.Errorf("the pauses are %v", pauses)
	}
}

func TestSoundGoesIntoAStallThatEndsBetweenKeyframes(t *testing.T) {
	picked := []catalogue.Item{chunkAt(10, catalogue.Break), chunkAt(11, catalogue.NoKeyframe), chunkAt(41, catalogue.NoKeyframe)}
	if found := pausesOf(picked, picked, []catalogue.Item{chunkAt(12, 0)})[picked[1].Path()]; found == nil || found.left != 30*time.Second {
		t.Errorf("the pause is %+v", found)
	}
}

func TestSoundThatBothOriginsHaveArchivedIsWrittenOnce(t *testing.T) {
	file := func(second int64, from, to uint32) soundFile {
		f := soundFile{Item: chunkAt(second, 0)}
		for frame := from; frame < to; frame++ {
			f.print = binary.BigEndian.AppendUint32(f.print, frame)
		}
		return f
	}
	ledger := soundLedger{written: []soundFile{file(10, 5, 1500)}}
	for name, c := range map[string]struct {
		file soundFile
		has  bool
	}{
		"from a later feed":         {file(15, 0, 1503), true},
		"from a feed that hung up":  {file(10, 5, 700), true},
		"from a feed that went on":  {file(10, 5, 2000), false},
		"other sound":               {file(10, 2000, 3000), false},
		"a jingle that comes again": {file(40, 5, 1500), false},
		"a file that is no sound":   {file(10, 0, 0), false},
	} {
		if got := ledger.has(c.file); got != c.has {
			t.Errorf("%s: the export has it: %v", name, got)
		}
	}
}

// An exposure's picture is at 10 s, and the next telescope's first at 11 s.
func TestSoundUpToACutFollowsTheExposureBeforeIt(t *testing.T) {
	for name, after := range map[string]int64{"an ordinary camera": 12, "another slow one": 14} {
		picked := []catalogue.Item{chunkAt(7, catalogue.Break), chunkAt(10, catalogue.Keyframe), chunkAt(11, catalogue.Break), chunkAt(after, catalogue.Keyframe), chunkAt(after+1, catalogue.Keyframe)}
		if found := pausesOf(picked, picked, []catalogue.Item{chunkAt(10, 0)})[picked[1].Path()]; found == nil || found.left != time.Second {
			t.Errorf("before %s, the pause is %+v", name, found)
		}
	}
}
