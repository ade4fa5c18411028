package playout

import (
	"testing"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// Seconds 1 and 2 are off air. The other origin has not heard of that.
func TestAViewerThatWasToldOfTheEndPlaysNothingThatAnotherRunMadeThen(t *testing.T) {
	ends, other := origin{1, uint32(chunk.Number(1, 10)), 0}, origin{1, uint32(chunk.Number(2, 10)), 0}
	for name, tell := range map[string]func(*viewer){
		"by the stream": func(v *viewer) {
			v.until(1.2).get(ends.chunk(0)...).get(ends.tick(1, chunk.Ended)).until(2.2).get(ends.tick(2, chunk.Ended))
		},
		"before it had a place": func(v *viewer) { v.until(2.2).Announce(1, ends.clock(v.at), true) },
	} {
		v := newViewer(0).ask(ends)
		tell(v)
		before := v.Chunks
		v.until(3.1).get(other.chunk(1)...)
		if v.State() != Ended {
			t.Errorf("told %s, it takes the backlog for a reopening: %v", name, v.output)
		}
		v.get(other.chunk(2)...).until(4.1).get(other.chunk(3)...)
		if v.Chunks != before+1 || v.Played != uint64(other.first)+3 {
			t.Errorf("told %s, it shows %v", name, v.output)
		}
	}
}

func TestAViewerPlaysNothingThatABulletinNamesAsOffAir(t *testing.T) {
	o := origin{1, 10, 0}
	v := newViewer(0).ask(o)
	v.until(1.1).get(o.chunk(0)...)
	v.Refuse(offair.Missed{Stretch: offair.Stretch{From: o.chunk(1)[0].Time, To: o.chunk(2)[0].Time, Clock: 1}, Last: 11}, o.clock(v.at))
	v.Refuse(offair.Missed{}, o.clock(v.at))
	v.until(3.1).get(o.chunk(1)...).get(o.chunk(2)...)
	if v.Chunks != 2 || v.Played != 12 {
		t.Errorf("it shows %v", v.output)
	}
}

func TestAnOldBulletinDoesNotEndAShowThatHasGoneOnSince(t *testing.T) {
	o := origin{1, 10, 0}
	v := newViewer(0).ask(o)
	v.until(0.1).Announce(1, o.clock(v.at), true)
	v.until(2.1).get(o.chunk(1)...).until(12)
	if v.State() != Behind {
		t.Errorf("with the origin gone after a reopening, it shows %v", v.output)
	}
}

// The picture that hears of the reopening has no fresh stream, as on a slow line.
func TestAReopeningThatOnePictureHearsOfCountsForBoth(t *testing.T) {
	for name, run := range map[string]uint64{"on the same clock": 1, "on another clock": 2} {
		for _, picture := range []chunk.Picture{chunk.Full, chunk.Small} {
			o := origin{1, 10, 0}
			full, small := newViewer(0).ask(o), newViewer(0).ask(o)
			expect := func(second float64, ended bool) {
				t.Helper()
				small.StandInFor(small.now(), &full.Player)
				if (full.until(second).State() == Ended) != ended || (small.until(second).State() == Ended) != ended {
					t.Errorf("%s, told in picture %v: at %v s they show %v and %v", name, picture, second, full.output, small.output)
				}
			}
			small.Announce(1, o.clock(0), true)
			full.Announce(1, o.clock(0)-1, false)
			expect(1, true)
			map[chunk.Picture]*viewer{chunk.Full: full, chunk.Small: small}[picture].Announce(run, o.clock(full.at), false)
			expect(2, false)
		}
	}
}

func TestAViewerPlaysNoSmallChunkThatBeginsWithSoundFromOffAir(t *testing.T) {
	for _, told := range []chunk.Picture{chunk.Full, chunk.Small} {
		o := origin{1, 10, 0}
		full, small := newViewer(0).ask(o), newViewer(0).ask(o)
		small.StandInFor(small.now(), &full.Player)
		small.until(1.1).get(o.chunk(0)...)
		missed := offair.Missed{Stretch: offair.Stretch{From: o.chunk(1)[0].Time, To: o.chunk(2)[0].Time, Clock: 1}, Last: 11}
		map[chunk.Picture]*viewer{chunk.Full: full, chunk.Small: small}[told].Refuse(missed, o.clock(small.at))
		small.until(4.1).get(o.chunk(1)...).get(o.chunk(2)...).get(o.chunk(3)...)
		if small.Chunks != 2 || small.Played != 13 {
			t.Errorf("told in picture %v, it shows %v", told, small.output)
		}
	}
}

func TestAJoinerDoesNotStartOnARunThatStoppedBeforeItToldTheTime(t *testing.T) {
	dead, next := origin{1, uint32(chunk.Number(1, 10)), 0}, origin{2, uint32(chunk.Number(3, 10)), 0}
	v := newViewer(0)
	v.until(1.1).get(dead.chunk(0)...).until(2).ask(next).until(2.5)
	if v.State() != Joining {
		t.Errorf("before the new run's first chunk, it shows %v", v.output)
	}
	if v.until(3.1).get(next.chunk(2)...).State() != Live {
		t.Errorf("it shows %v", v.output)
	}
}

func TestAnEndIsSureOnlyWhileWordOfItIsFresh(t *testing.T) {
	o := origin{1, 10, 0}
	for name, c := range map[string]struct {
		tell               func(*viewer)
		sureAt, doubtfulAt float64
	}{
		"by the stream": {func(v *viewer) { v.get(o.tick(1, chunk.Ended)).Announce(1, o.clock(v.at), true) }, 3, 5},
		"by an answer":  {func(v *viewer) { v.Announce(1, o.clock(v.at), true) }, 12, 15},
	} {
		v := newViewer(0).ask(o)
		c.tell(v.until(1.1))
		if v.until(c.sureAt).State() != Ended || v.EndUnsure(v.now()) {
			t.Errorf("told %s, it is not sure at %v s: %v", name, c.sureAt, v.output)
		}
		if v.until(c.doubtfulAt).State() != Ended || !v.EndUnsure(v.now()) {
			t.Errorf("told %s, it is still sure at %v s: %v", name, c.doubtfulAt, v.output)
		}
		if v.Announce(1, o.clock(v.at), true); v.EndUnsure(v.now()) {
			t.Errorf("told %s, a new answer does not make it sure", name)
		}
		if v.DoubtEnd(true); !v.EndUnsure(v.now()) {
			t.Errorf("told %s, it is surer than the origin", name)
		}
	}
}
