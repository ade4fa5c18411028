package sim

import (
	"testing"

	"umbra/internal/app/capacity"
	"umbra/internal/base/unit"
	"umbra/lab/scenario"
)

// The draws of a thousand uploads differ from their mean by about 5%, which the plan does not know of.
func TestThePlanAgreesWithTheSimulator(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const viewers, tolerance = 1000, 0.12
	for name, c := range map[string]struct{ phones, most, open, symmetric float64 }{
		"short of upload":     {0.8, 20, 1, 0},
		"short of open ports": {0.3, 12, 0.1, 0.45},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, "just-enough")
			s.Duration, s.MeasureFrom, s.Expect, s.CheckJoiners = 60, 50, nil, false
			crowd := &s.Crowds[0]
			crowd.Count, crowd.Arrive = viewers, scenario.Range{0, 30}
			crowd.Upload = []scenario.Tier{{Share: c.phones, Mbps: scenario.Fixed(0.5)}, {Share: 1 - c.phones, Mbps: scenario.Range{2, c.most}}}
			if crowd.Unreachable = 1 - c.open; c.open < 1 {
				crowd.Symmetric = c.symmetric / crowd.Unreachable
			}
			plan, err := capacity.Crowd{
				Viewers: viewers, Phones: c.phones, Open: c.open, Symmetric: c.symmetric, OriginUpload: rateOf(s.Origin.UploadMbps),
				Uploads: []capacity.Tier{{Share: 1, From: 2 * unit.Mbps, To: rateOf(c.most)}},
			}.Advise(rateOf(s.Stream.Mbps))
			played := play(t, s, Options{Workers: 1}).ViewersPeak
			t.Logf("%d played. %s", played, plan.Text)
			if off := float64(plan.Carried)/float64(played) - 1; err != nil || plan.Carried == viewers || off > tolerance || off < -tolerance {
				t.Errorf("the plan is off by %.0f%%: %v", 100*off, err)
			}
		})
	}
}
