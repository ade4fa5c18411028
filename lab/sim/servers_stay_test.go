package sim

import (
	"testing"
	"time"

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
