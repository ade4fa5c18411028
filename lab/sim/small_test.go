package sim

import (
	"testing"

	"umbra/lab/scenario"
)

// shortOfRoom has upload for the full picture at a third of its viewers, and for the small one at all the rest.
const shortOfRoom = `
	seed = 1
	duration_s = 70
	measure_from_s = 25
	check_joiners = true
	stream = {mbps = 2, small_mbps = 0.3, size_jitter = 0.15}
	origin = {upload_mbps = 24}
	network = {rtt_ms = [20, 80], loss = 0.002}
	[[crowd]]
	count = 12
	arrive_s = [0, 5]
	upload = [{share = 1, mbps = 1.9}]
	[[crowd]]
	count = 16
	kind = "phone"
	arrive_s = [10, 15]
	upload = [{share = 1, mbps = 1}]
	unreachable = 1.0
`

func TestQueuedViewersPlayTheSmallPicture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		more   string
		limits []string
	}{
		"from upload that makes no full slot": {"", []string{"dark == 0", "lost_share >= 0.67", "lost_admitted == 0", "switches_per_viewer_min == 0"}},
		"and move up when a server comes": {`
			[[crowd]]
			count = 1
			kind = "relay"
			arrive_s = 30
			upload = [{share = 1, mbps = 300}]`,
			[]string{"dark == 0", "timeline.28.lost >= 19", "timeline.55.lost == 0", "switches_per_viewer_min <= 1.1"}},
		"from the origin that has taken over": {`
			[backup]
			upload_mbps = 24
			[[fault]]
			at_s = 30
			do = "vanish"
			who = "origin"`,
			[]string{"takeovers == 1", "timeline.55.dark == 0", "timeline.55.lost >= 19"}},
		"from an origin that has restarted": {`
			[[fault]]
			at_s = 30
			do = "kill"
			who = "origin"
			for_s = 2`,
			[]string{"timeline.55.dark == 0", "timeline.55.lost >= 19"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(shortOfRoom + c.more))
			if err != nil {
				t.Fatal(err)
			}
			s.Expect = c.limits
			r := play(t, s, Options{Workers: 1})
			if len(r.Missed) > 0 || r.ViolationCount > 0 {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}
