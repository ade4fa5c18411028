package viewer

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

func TestOnlyAViewerThatTheOriginFeedsAsksWhatARestartHasLost(t *testing.T) {
	before, thrice := tree.Status{Depth: 1, State: playout.Live, Played: chunk.Number(1, 5)}, []int{70, 130, 190}
	for name, c := range map[string]struct {
		after tree.Status // from second 10 on
		asks  []int
	}{
		"with no restart":      {before, nil},
		"if the show goes on":  {tree.Status{Depth: 1, State: playout.Live, Played: chunk.Number(3, 5)}, thrice},
		"with no source":       {tree.Status{Depth: 1, State: playout.SourceIdle, Played: before.Played}, thrice},
		"below another viewer": {tree.Status{Depth: 2, State: playout.Live, Played: chunk.Number(3, 5)}, nil},
	} {
		var clock giveBackClock
		var asks []int
		for second, status := 0, before; second < 600; second++ {
			if second == 10 {
				status = c.after
			}
			if clock.isDue(time.Unix(int64(second), 0), status) {
				asks = append(asks, second)
			}
		}
		if !slices.Equal(asks, c.asks) {
			t.Errorf("%s, it asks at the seconds %v", name, asks)
		}
	}
}
