package playout

import (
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
		give := func(epoch uint32, first, second, place int, later time.Duration) {
			at, seq, parts := o.clock(time.Duration(second)*time.Second+later), chunk.Number(epoch, uint32(place)), [][]byte{{byte(second)}}
			whole := signer.Chunk(chunk.Header{Run: o.run, Seq: seq, Time: at}, parts)
			h := chunk.SliceHeader{Pos: chunk.FirstPos(epoch) + chunk.Pos(second-first), Run: o.run, Seq: seq, Time: at}
			if v.get(signer.Slice(h, parts[0], whole)); v.Played == seq {
				played = append(played, second)
			}
		}
		for second := range 3 {
			v.until(float64(second))
			give(1, 0, second, 100+second, 0)
		}
		v.until(3)
		for second := 1; second < 5; second++ {
			give(2, 1, second, 100+second+c.places, c.later)
		}
		if !slices.Equal(played, []int{0, 1, 2, 3, 4}) {
			t.Errorf("with places %d ahead and dates %v later, it played %v", c.places, c.later, played)
		}
	}
}
