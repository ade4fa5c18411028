package sim

import (
	"testing"

	"umbra/lab/scenario"
)

// The same servers are a joiner's first entry peers and its directories of neighbours.
func TestAJoinerWaitsForDeadServersOnlyOnce(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		seed = 1
		duration_s = 45
		measure_from_s = 20
		expect = ["join_s.p50 <= 5", "lost == 0"]
		stream = {mbps = 2}
		origin = {upload_mbps = 100}
		network = {rtt_ms = [20, 160]}
		crowd = [
			{name = "named", count = 8, in_link = 8, kind = "relay", arrive_s = 0, upload = [{share = 1, mbps = 100}]},
			{count = 12, kind = "phone", unreachable = 1.0, arrive_s = [21, 30], upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 5, do = "quit", who = "crowd:named", share = 1.0}]`))
	if err != nil {
		t.Fatal(err)
	}
	r := play(t, s, Options{Workers: 1})
	if len(r.Missed) > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
