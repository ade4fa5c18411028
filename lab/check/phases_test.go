package check

import (
	"testing"
	"time"
)

func TestPhasesSayWhereTheTimeWentAndWhoWasLast(t *testing.T) {
	r := newRun()
	r.Connect(OriginHost, OriginHost, Connection{RTT: 100 * time.Millisecond})
	join := func(parent ProcID, queuedUntil, lag float64, line Connection) ProcID {
		p := r.start(0, 1)
		line.RTT = 300 * time.Millisecond
		r.Connect(r.procs[p].host, r.procs[p].host, line)
		r.state(p, 0.25, "queued")
		r.attach(p, queuedUntil, parent)
		r.play(p, int(queuedUntil), 59, lag)
		return p
	}
	var relay ProcID
	for range 9 {
		relay = join(0, 0.5, 1.25, Connection{})
	}
	join(relay, 0.75, 2, Connection{NoUDP: true})
	r.start(50, 1)

	phases := r.finish().Phases
	first, second := phases[0], phases[2]
	equal(t, "joins", [2]int{first.Count, first.Unfinished}, [2]int{10, 1})
	equal(t, "times", [3]float64{first.P50, first.P90, first.Last}, [3]float64{1.25, 1.25, 2})
	for i, want := range [][2]float64{{0.25, 0.25}, {0.25, 0.5}, {0.75, 1.25}} {
		equal(t, first.Parts[i].Name, [2]float64{first.Parts[i].Quick, first.Parts[i].Slow}, want)
	}
	equal(t, first.Traits[1].Name, [2]float64{first.Traits[1].Quick, first.Traits[1].Slow}, [2]float64{0, 1})

	// The last viewer is 100 ms and 150 ms from the origin, by way of the relay.
	equal(t, "lags", [2]float64{second.P50, second.Last}, [2]float64{1.25, 2})
	for i, want := range []float64{1, 0.25, 0.75} {
		equal(t, second.Parts[i].Name, second.Parts[i].Slow, want)
	}
}
