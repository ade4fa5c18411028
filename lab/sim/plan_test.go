package sim

import (
	"fmt"
	"math"
	"testing"

	"umbra/internal/app/capacity"
	"umbra/internal/base/unit"
	"umbra/internal/stream/small"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

func TestThePlanAgreesWithTheSimulator(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	upTo := func(mbps unit.Rate) []capacity.Tier {
		return []capacity.Tier{{Share: 1, From: 2 * unit.Mbps, To: mbps * unit.Mbps}}
	}
	for name, crowd := range map[string]capacity.Crowd{
		"short of upload":     {Viewers: 1000, Phones: 0.8, Uploads: upTo(20), Open: 1},
		"short of open ports": {Viewers: 1000, Phones: 0.3, Uploads: upTo(12), Open: 0.1, Symmetric: 0.45, SymmetricPhones: 0.45},
		"tabs and phones": {Viewers: 800, Phones: 0.75, Uploads: upTo(10), Browsers: 0.8, Open: 0.4, Symmetric: 0.1, SymmetricPhones: 0.25, SlowLines: 0.2,
			Servers: 2, ServerUpload: 40 * unit.Mbps, Small: small.DefaultRate},
		"tabs on fibre": {Viewers: 500, Phones: 0.94, Uploads: []capacity.Tier{{Share: 1, From: 100 * unit.Mbps, To: 100 * unit.Mbps}}, Browsers: 1, Small: small.DefaultRate},
		"slow lines":    {Viewers: 300, Phones: 0.6, Uploads: upTo(20), Open: 0.4, SlowLines: 0.5, Small: small.DefaultRate},
		"only phones":   {Viewers: 600, Phones: 1, Uploads: upTo(2), Servers: 1, ServerUpload: 100 * unit.Mbps, Small: small.DefaultRate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, "just-enough")
			s.Duration, s.MeasureFrom, s.Expect, s.CheckJoiners = 110, 90, nil, false
			s.Stream.SmallMbps, s.Crowds = crowd.Small.InMbps(), crowdsOf(crowd, s.Crowds[0])
			crowd.OriginUpload = rateOf(s.Origin.UploadMbps)
			plan, err := crowd.Plan(rateOf(s.Stream.Mbps))
			if err != nil {
				t.Fatal(err)
			}
			wrong := compareWithPlan(t, s, crowd, plan)
			if crowd.Phones == 1 { // the first seconds decide how many keep the full picture, and each costs six small ones
				for tries := 1; wrong == nil && tries < 20; tries++ {
					s.Seed++
					wrong = compareWithPlan(t, s, crowd, plan)
				}
				knownbug.Open(t, "If a crowd brings almost no upload of its own, umbra plan can be off by over a tenth in how many get a picture.", wrong)
			} else if wrong != nil {
				t.Error(wrong)
			}
		})
	}
}

// compareWithPlan plays a scenario, and says which of the plan's counts is off.
func compareWithPlan(t *testing.T, s *scenario.Scenario, crowd capacity.Crowd, plan capacity.Plan) error {
	r := play(t, s, Options{Workers: 1})
	// A low count is the difference of two high ones, so it may be off by 4% of the crowd.
	viewers, floor := crowd.Viewers, 0.04
	var wrong error
	for _, figure := range []struct {
		name    string
		planned int
		share   float64
	}{{"the full", plan.Full, 1 - r.LostShare}, {"the small", plan.Small, r.LostShare - r.DarkShare}, {"no", plan.NoPicture, r.DarkShare}} {
		played := figure.share * float64(viewers)
		t.Logf("%s picture: %d planned, %.0f played", figure.name, figure.planned, played)
		if math.Abs(float64(figure.planned)-played) > max(0.1*played, floor*float64(viewers)) {
			wrong = fmt.Errorf("the plan is off by over a tenth for those with %s picture", figure.name)
		}
	}
	return wrong
}

// crowdsOf returns a scenario's crowds for a plan's. It has each kind of viewer in its exact number, so that only their uploads are drawn.
func crowdsOf(c capacity.Crowd, like scenario.Crowd) (crowds []scenario.Crowd) {
	like.Arrive = scenario.Range{2, 30}
	add := func(crowd scenario.Crowd, count, open, symmetric float64) {
		for _, nat := range []struct{ share, unreachable, symmetric float64 }{{open, 0, 0}, {1 - open - symmetric, 1, 0}, {symmetric, 1, 1}} {
			crowd.Name, crowd.Count = string(rune('a'+len(crowds))), int(math.Round(count*nat.share))
			crowd.Unreachable, crowd.Symmetric = nat.unreachable, nat.symmetric
			if crowd.Count > 0 {
				crowds = append(crowds, crowd)
			}
		}
	}
	server, phone, program := like, like, like
	server.Kind, server.Arrive, server.Upload = scenario.Relay, scenario.Range{0, 1}, []scenario.Tier{{Share: 1, Mbps: scenario.Fixed(c.ServerUpload.InMbps())}}
	phone.Kind, phone.Upload = scenario.Phone, []scenario.Tier{{Share: 1, Mbps: scenario.Fixed(0.5)}}
	server.Churns, program.Upload = new(false), nil
	for _, t := range c.Uploads {
		program.Upload = append(program.Upload, scenario.Tier{Share: t.Share, Mbps: scenario.Range{t.From.InMbps(), t.To.InMbps()}})
	}
	tab, slowPhone := program, phone
	tab.Kind, slowPhone.DownloadMbps = scenario.Browser, &scenario.Range{0.6, 1.5}

	phones, computers := float64(c.Viewers)*c.Phones, float64(c.Viewers)*(1-c.Phones)
	add(server, float64(c.Servers), 1, 0)
	add(program, computers*(1-c.Browsers), c.Open, c.Symmetric)
	add(tab, computers*c.Browsers, 0, c.Symmetric)
	add(phone, phones*(1-c.SlowLines), 0, c.SymmetricPhones)
	add(slowPhone, phones*c.SlowLines, 0, c.SymmetricPhones)
	return crowds
}
