package sim

import (
	"fmt"
	"testing"
	"time"

	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// Viewers behind symmetric NATs fill the open hosts, and homes have room. A server would free one slot by moving below a home, and hang its whole branch on that line.
func TestAServerDoesNotMakeRoomByMovingBelowAHome(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	const servers = 2
	for seed := uint64(1); seed <= 3; seed++ {
		s, err := scenario.Parse([]byte(`
			duration_s = 80
			measure_from_s = 0
			stream = { mbps = 2 }
			origin = { upload_mbps = 20 }
			network = { rtt_ms = 30 }
			crowd = [
			  { kind = "relay", count = 2, arrive_s = [0, 0], upload = [{ share = 1, mbps = 40 }] },
			  { count = 12, unreachable = 1, arrive_s = [3, 5], upload = [{ share = 1, mbps = 20 }] },
			  { count = 34, unreachable = 1, symmetric = 1, arrive_s = [12, 19], upload = [{ share = 1, mbps = 0.5 }] },
			]`))
		if err != nil {
			t.Fatal(err)
		}
		s.Seed = seed
		deepest := 0
		play(t, s, Options{Workers: 1, EachViewer: func(_ time.Duration, v Viewer) {
			if v.ID <= servers {
				deepest = max(deepest, v.Status().Depth)
			}
		}})
		if deepest != 1 {
			t.Errorf("seed %d: a server went down to depth %d", seed, deepest)
		}
	}
}

func TestAServerStaysAboveTheViewersInTheSmallPicturesTree(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	var seen error
	for seed := uint64(1); seed <= 5 && seen == nil; seed++ {
		s := load(t, "origin-line-drops")
		s.Seed, s.Duration, s.MeasureFrom, s.Faults = seed, 25, 0, nil
		servers := s.Crowds[0].Count // they are the first to start
		play(t, s, Options{Workers: 1, EachViewer: func(at time.Duration, v Viewer) {
			if parent := v.p.host.sim.processOf(v.p.smallParent); seen == nil && int(v.ID) <= servers && int(parent) > servers {
				seen = fmt.Errorf("with seed %d, the server p%d is below the viewer p%d at %v", seed, v.ID, parent, at)
			}
		}})
	}
	knownbug.Open(t, "A server can move below a home viewer in the small picture's tree, to free a slot for viewers behind symmetric NATs.", seen)
}
