package playout

import (
	"strings"
	"testing"
	"time"
)

func TestOneMissingSliceCostsOneChunk(t *testing.T) {
	a := origin{1, 10, 0}
	v := newViewer(0).ask(a).until(1.2).get(a.chunk(0)...).until(2.2).get(a.chunk(1)[0])
	for second := 2; second <= 7; second++ {
		v.until(float64(second) + 1.2).get(a.chunk(second)...)
	}
	if got := strings.Join(v.output, " "); !strings.Contains(got, "gap:11-11 12 13 14 15 16 17") {
		t.Errorf("the player is told %s", got)
	}
}

func TestAViewerThatGivesUpAsksForWhatItCanStillPlay(t *testing.T) {
	a := origin{1, 10, 0}
	v := newViewer(0).ask(a).until(1.2).get(a.chunk(0)...).until(8)
	var parent Store
	for second := range 8 {
		for _, s := range a.chunk(second) {
			parent.Add(s, false)
		}
	}
	if from := v.WantFrom(v.now()); v.Want(v.now()) != 0 || parent.Since(from) != a.chunk(4)[0].Pos {
		t.Errorf("it goes on from %v", parent.Since(from))
	}
	v.SkipMargin = time.Second
	if got := parent.Since(v.WantFrom(v.now())); got != a.chunk(5)[0].Pos {
		t.Errorf("with a margin it goes on from %v", got)
	}
	for _, otherClock := range []time.Duration{-time.Hour, time.Hour} {
		if got := parent.Since(a.clock(otherClock)); got != parent.LiveStart(0) {
			t.Errorf("a time that is %v away gives %v", otherClock, got)
		}
	}
}
