package sim

import (
	"testing"

	"umbra/internal/tree"
	"umbra/lab/scenario"
)

// A class is behind one router, and has no local paths. If the router does not turn packets round, only the origin's slots are of use to it.
func TestAClassThatCannotReachItselfLosesNothingAfterAdmission(t *testing.T) {
	t.Parallel()
	for _, noHairpin := range []bool{false, true} {
		s, err := scenario.Parse([]byte(`
			name = "class"
			seed = 1
			duration_s = 90
			stream = {mbps = 2}
			origin = {upload_mbps = 7}
			network = {rtt_ms = 40}
			crowd = [{name = "pupils", count = 8, per_line = 8, lan = "no-multicast", unreachable = 1, arrive_s = [0, 20], upload = [{share = 1, mbps = 100}]}]`))
		if err != nil {
			t.Fatal(err)
		}
		s.Crowds[0].NoHairpin = noHairpin
		var last tree.OriginStatus
		r := play(t, s, Options{Workers: 1, Console: func(shown tree.OriginStatus) { last = shown }})
		if int(last.Caveats.OutOfReach) != r.NeverPlayed {
			t.Errorf("%d of 8 never played, and the console says that %d cannot reach its %d spare slots", r.NeverPlayed, last.Caveats.OutOfReach, last.Spare)
		}
		if r.LostAdmitted > 0 || (r.NeverPlayed > 0) != noHairpin || r.NeverPlayed > 6 {
			r.WriteSummary(t.Output())
			t.Fail()
		}
	}
}
