package play

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
)

// Chunk 0 comes a second after it was made. Chunks 7 to 11 come from the time 11.5 s on.
func TestPlayersGoOnAtLiveAfterAGap(t *testing.T) {
	for name, c := range map[string]struct {
		gap   bool
		epoch uint32
		apart time.Duration
		want  string
	}{
		"the viewer catches up at once": {true, 1, 100 * time.Millisecond, "[0 11]"},
		"it stays late":                 {true, 1, time.Second, "[0 9 10 11]"},
		"nothing was lost":              {false, 1, 100 * time.Millisecond, "[0 7 8 9 10 11]"},
		"another origin took over":      {true, 2, 100 * time.Millisecond, "[0 7 8 9 10 11]"},
	} {
		var r rejoin
		var given []uint32
		start := time.Unix(1e9, 0)
		comes := func(epoch, place uint32, at time.Time) {
			made := unit.Instant(start.UnixNano()).Add(time.Duration(place) * time.Second)
			if !r.passesOver(event{kind: record.Chunk, at: at, chunk: &chunk.Chunk{Header: chunk.Header{Seq: chunk.Number(epoch, place), Time: made}}}) {
				given = append(given, place)
			}
		}
		comes(1, 0, start.Add(time.Second))
		at := start.Add(11500 * time.Millisecond)
		if c.gap {
			r.passesOver(event{kind: record.Gap, at: at})
		}
		for place := uint32(7); place <= 11; place, at = place+1, at.Add(c.apart) {
			comes(c.epoch, place, at)
		}
		if got := fmt.Sprint(given); got != c.want {
			t.Errorf("%s: players get %s, not %s", name, got, c.want)
		}
	}
}

func TestPlayersAreNotStarvedByGapAfterGap(t *testing.T) {
	var r rejoin
	start, given := time.Unix(1e9, 0), 0
	comes := func(place uint32, delay time.Duration) {
		made := start.Add(time.Duration(place) * time.Second)
		header := chunk.Header{Seq: chunk.Number(1, place), Time: unit.Instant(made.UnixNano())}
		if !r.passesOver(event{kind: record.Chunk, at: made.Add(delay), chunk: &chunk.Chunk{Header: header}}) {
			given++
		}
	}
	comes(0, time.Second)
	for place := uint32(3); place <= 30; place += 3 {
		r.passesOver(event{kind: record.Gap, at: start.Add(time.Duration(place+5) * time.Second)})
		comes(place, 5*time.Second)
	}
	if given < 9 {
		t.Errorf("players get %d of 11 chunks", given)
	}
}
