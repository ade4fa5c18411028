package sim

import (
	"fmt"
	"testing"

	"umbra/lab/scenario"
)

// Nobody but the origin can be asked for a place, and there is none for the server's orphans until the server is back.
func TestARestartedServerIsLetBackIntoAFullShow(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	for _, queued := range []int{1, 200} {
		for seed := range uint64(3) {
			s, err := scenario.Parse(fmt.Appendf(nil, `
				name = "server-restart"
				duration_s = 75
				stream = {mbps = 0.5}
				origin = {upload_mbps = 2}
				network = {rtt_ms = 40}
				crowd = [
					{name = "servers", kind = "relay", count = 2, unreachable = 1, arrive_s = 0, upload = [{share = 1, mbps = 35}]},
					{name = "viewers", count = 120, unreachable = 1, arrive_s = [5, 15], upload = [{share = 1, mbps = 0.1}]},
					{name = "queue", count = %d, unreachable = 1, arrive_s = [20, 30], upload = [{share = 1, mbps = 0.1}]}]
				fault = [{at_s = 40, do = "kill", who = "crowd:servers", for_s = 3}]`, queued))
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed + 1
			if r := play(t, s, Options{Workers: 1}); r.Recovery.BackWithinS > recoveryLimit || r.Recovery.BehindAtEnd > 0 {
				t.Errorf("with %d in the queue:", queued)
				r.WriteSummary(t.Output())
			}
		}
	}
}
