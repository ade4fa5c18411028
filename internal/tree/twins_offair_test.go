package tree_test

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
)

func TestAnOriginThatWasCutOffShowsNothingFromOffAir(t *testing.T) {
	t.Parallel()
	for _, reopens := range []bool{true, false} {
		for into := time.Duration(0); into < time.Second; into += 300 * time.Millisecond {
			t.Run(fmt.Sprintf("reopened %v, %v into a chunk", reopens, into), func(t *testing.T) {
				t.Parallel()
				w := newTwins(t)
				viewers := w.screens(4)
				w.run(into)
				w.isolate(w.first.machine)
				w.backup.noSource = true
				w.run(1500 * time.Millisecond)
				from, to := w.now, unit.Never
				w.backup.node.SetEnded(w.now, true)
				w.run(3 * time.Second)
				if reopens {
					to = w.now
					w.backup.node.SetEnded(w.now, false)
				}
				w.run(500 * time.Millisecond)
				w.parted = nil
				for range 60 {
					w.run(100 * time.Millisecond)
					if !reopens {
						w.expect("as the line comes back", playout.Ended, []*machine{viewers[0].machine})
					}
				}
				for _, s := range viewers {
					w.expect("in the end", map[bool]playout.State{true: playout.Live, false: playout.Ended}[reopens], []*machine{s.machine})
					for _, second := range s.seconds {
						if made := unit.Instant(1e18).Add(time.Duration(second) * time.Second); made.Add(900*time.Millisecond) > from && made < to {
							t.Fatalf("a viewer played second %d, which was off air", second)
						}
					}
				}
			})
		}
	}
}
