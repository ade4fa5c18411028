package viewer

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

func TestOnlyAViewerThatTheOriginHasFedAsksWhatARestartHasLost(t *testing.T) {
	before, thrice := tree.Status{Depth: 1, State: playout.Live, Played: chunk.Number(1, 5)}, []int{70, 130, 190}
	for name, c := range map[string]struct {
		depth int // before second 10
		after tree.Status
		asks  []int
	}{
		"with no restart":           {1, before, nil},
		"if the show goes on":       {1, tree.Status{Depth: 1, State: playout.Live, Played: chunk.Number(3, 5)}, thrice},
		"with no source":            {1, tree.Status{Depth: 1, State: playout.SourceIdle, Played: before.Played}, thrice},
		"below another viewer":      {2, tree.Status{Depth: 2, State: playout.Live, Played: chunk.Number(3, 5)}, nil},
		"moved down by the restart": {1, tree.Status{Depth: 2, State: playout.Live, Played: chunk.Number(3, 5)}, thrice},
	} {
		var clock giveBackClock
		var asks []int
		before := before
		before.Depth = c.depth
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
