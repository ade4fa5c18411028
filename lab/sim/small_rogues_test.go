package sim

import (
	"fmt"
	"testing"

	"umbra/internal/tree"
	"umbra/lab/scenario"
)

// Most of the audience is on the small picture, under relays that have both.
func TestARogueRelayOfEitherPictureIsLeftAndMakesNoSecondDark(t *testing.T) {
	t.Parallel()
	for _, vice := range []scenario.Action{scenario.Relabel, scenario.Tamper, scenario.Withhold} {
		t.Run(string(vice), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `
				seed = 1
				duration_s = 50
				measure_from_s = 20
				stream = {mbps = 2, small_mbps = 0.3}
				origin = {upload_mbps = 12}
				network = {rtt_ms = [20, 80]}
				crowd = [
					{name = "servers", count = 4, kind = "relay", in_link = 4, arrive_s = [0, 2], upload = [{share = 1, mbps = 12}]},
					{count = 30, kind = "phone", arrive_s = [5, 15], upload = [{share = 1, mbps = 1}], download_mbps = 1.5, unreachable = 1.0},
				]
				fault = [{at_s = 25, do = %q, who = "crowd:servers", count = 2}]`, vice))
			if err != nil {
				t.Fatal(err)
			}
			r := play(t, s, Options{Workers: 1})
			counters := r.Extra["counters"].(tree.Counters)
			if r.ViolationCount > 0 || r.Dark > 0 || counters.Rescues == 0 || vice != scenario.Withhold && counters.Forged == 0 {
				r.WriteSummary(t.Output())
				t.Errorf("%+v", counters)
			}
		})
	}
}
