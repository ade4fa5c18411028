package sim

import (
	"testing"

	"umbra/lab/scenario"
)

func TestAFullTreeLosesNothingAtALowRate(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		name = "low-rate"
		seed = 1
		duration_s = 90
		stream = {mbps = 0.1}
		origin = {upload_mbps = 0.5}
		network = {rtt_ms = 40}
		crowd = [
			{name = "homes", count = 4, arrive_s = [0, 3], upload = [{share = 1, mbps = [0.4, 0.7]}]},
			{name = "phones", count = 24, kind = "phone", arrive_s = [8, 15], upload = [{share = 1, mbps = 1}]},
		]`))
	if err != nil {
		t.Fatal(err)
	}
	if r := play(t, s, Options{Workers: 1}); r.LostAdmitted > 0 || r.Owed == r.Lost {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
