package playout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

// A viewer plays the source's seconds 0 to 2, and then moves to an origin on the same clock, which gives it 1 to 4.
func TestAViewerThatChangesOriginsPlaysEachSecondOnce(t *testing.T) {
	o := origin{run: 7}
	for _, c := range []struct {
		places int
		later  time.Duration
	}{{0, 0}, {1, 0}, {-1, 0}, {0, 900 * time.Millisecond}, {0, -900 * time.Millisecond}} {
		v := newViewer(0).ask(o)
		var played []int
		for second := range 3 {
			v.until(float64(second))
			played = v.give(played, o, chunk.Number(1, 100), 0, second, 0)
		}
		v.until(3)
		for second := 1; second < 5; second++ {
			played = v.give(played, o, chunk.Number(2, uint32(100+c.places)), 1, second, c.later)
		}
		if !slices.Equal(played, []int{0, 1, 2, 3, 4}) {
			t.Errorf("with places %d ahead and dates %v later, it played %v", c.places, c.later, played)
		}
	}
}

// The other origin has not told its time yet, and the viewer has not heard that there are two. Its stream is late, so its slices do not show the time either.
func TestAViewerPlaysNoSecondAgainFromAnOriginWhoseClockItDoesNotKnow(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 9 * time.Second} {
		first, other := origin{run: 7}, origin{run: 8, skew: skew}
		v := newViewer(0).ask(first)
		var played []int
		for second := 3; second < 5; second++ {
			v.until(float64(second))
			played = v.give(played, first, chunk.Number(1, 100), 0, second, 0)
		}
		v.until(7)
		for second := 2; second < 7; second++ {
			played = v.give(played, other, chunk.Number(2, 900), 2, second, 0)
		}
		v.ask(other).until(7.5)
		if !slices.Equal(played, []int{3, 4}) || v.Chunks != 4 || v.Played != chunk.Number(2, 906) {
			t.Errorf("with clocks %v apart, it played %v before it knew the time, and in all %v", skew, played, v.output)
		}
	}
}

// The other origin's first seconds wait for its time, which never comes. They are no safer to play for having waited.
func TestAViewerPlaysNoSecondAgainAfterWaitingInVainForTheTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 0} {
		first, other := origin{run: 7}, origin{run: 8, skew: skew}
		for name, then := range map[string]func(*viewer){
			"the stream stops": func(v *viewer) { v.until(30) },
			"the answer is late": func(v *viewer) {
				v.at += MaxLag + time.Second // the viewer was frozen
				v.ask(other)
			},
			"the stream goes on": func(v *viewer) {
				for second := 5; second < 14; second++ {
					v.until(float64(second+5)).give(nil, other, chunk.Number(2, 900), 3, second, 0)
				}
				if v.Played != chunk.Number(2, 913) {
					t.Errorf("with clocks %v apart, it never played again: %v", skew, v.output)
				}
			},
		} {
			v := newViewer(0).ask(first)
			for second := 3; second < 5; second++ {
				v.until(float64(second)).give(nil, first, chunk.Number(1, 100), 3, second, 0)
			}
			for second := 3; second < 5; second++ {
				v.until(8).give(nil, other, chunk.Number(2, 900), 3, second, 0)
			}
			then(v)
			if slices.Contains(v.output, fmt.Sprint(chunk.Number(2, 903))) || slices.Contains(v.output, fmt.Sprint(chunk.Number(2, 904))) {
				t.Errorf("if %s, with clocks %v apart, it played seconds 3 or 4 again: %v", name, skew, v.output)
			}
		}
	}
}

func TestAViewerThatWasFrozenPlaysNoSecondAgainFromWhatHasWaitedForIt(t *testing.T) {
	first, other := origin{run: 7}, origin{run: 8}
	v := newViewer(0).ask(first).until(4)
	played := v.give(nil, first, chunk.Number(1, 100), 3, 3, 0)
	played = v.until(14).give(played, other, chunk.Number(2, 900), 3, 3, 0)
	if v.ask(other).until(15).Chunks != 1 {
		t.Errorf("it played %v", played)
	}
}

func TestAJoinerThatWasNeverToldItsFirstChunksTimeDoesNotGoBack(t *testing.T) {
	first, other := origin{run: 7, skew: -time.Hour}, origin{run: 8}
	v := newViewer(0).ask(other).until(4)
	played := v.give(nil, first, chunk.Number(1, 100), 3, 3, 0)
	v.until(5)
	for second := 2; second < 5; second++ {
		played = v.give(played, other, chunk.Number(2, 900), 2, second, 0)
	}
	if !slices.Equal(played, []int{3, 4}) {
		t.Errorf("it played %v", played)
	}
}

// give hands the viewer a second of the source, from a run that began with the second first and would number second 0 as zero.
// It appends the second to played if the viewer plays it.
func (v *viewer) give(played []int, o origin, zero uint64, first, second int, later time.Duration) []int {
	at, seq, parts := o.clock(time.Duration(second)*time.Second+later), zero+uint64(second), [][]byte{{byte(second)}}
	whole := signer.Chunk(chunk.Header{Run: o.run, Seq: seq, Time: at}, parts)
	h := chunk.SliceHeader{Pos: chunk.FirstPos(chunk.EpochOf(seq)) + chunk.Pos(second-first), Run: o.run, Seq: seq, Time: at}
	v.get(signer.Slice(h, parts[0], whole))
	if v.Played == seq {
		return append(played, second)
	}
	return played
}
