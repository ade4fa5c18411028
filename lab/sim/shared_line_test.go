package sim

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// While the origin is down, the program that has the children can come to take the stream from its housemate.
func TestOnlyOneProgramInAHomeRelaysAfterTheOriginRestarts(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s, err := scenario.Parse([]byte(`
		duration_s = 50
		stream = {mbps = 0.5}
		origin = {upload_mbps = 1.4}
		network = {rtt_ms = [10, 30]}
		crowd = [
			{name = "home", count = 2, per_line = 2, unreachable = 1, no_hairpin = true, family = "dual", arrive_s = [0, 1], upload = [{share = 1, mbps = 3}]},
			{name = "leaves", count = 10, arrive_s = [5, 6], upload = [{share = 1, mbps = 0.2}]},
		]
		fault = [{at_s = 15, do = "kill", who = "origin", for_s = 4}]`))
	if err != nil {
		t.Fatal(err)
	}
	toALeaf := regexp.MustCompile(`-> p([3-9]|1[0-2]) #\d+ Data`)
	relays := func(process check.ProcID) bool {
		var trace strings.Builder
		play(t, s, Options{Workers: 1, Trace: &Trace{Process: process, From: 45 * time.Second, To: time.Hour, Out: &trace}})
		return toALeaf.MatchString(trace.String())
	}
	for seed := range uint64(10) {
		s.Seed = seed + 1
		if first, second := relays(1), relays(2); first == second {
			t.Errorf("with seed %d, the first relays: %v, and the second: %v", s.Seed, first, second)
		}
	}
}
