package sim

import (
	"fmt"
	"math"
	"testing"

	"umbra/internal/app/capacity"
	"umbra/internal/base/unit"
	"umbra/internal/stream/small"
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
		"phones on Wi-Fi": {Viewers: 500, Phones: 0.75, WiFi: 0.6, Willing: 0.6, Uploads: upTo(10), Browsers: 0.8, Open: 0.4, Symmetric: 0.1, SymmetricPhones: 0.25, SlowLines: 0.2,
			Servers: 2, ServerUpload: 40 * unit.Mbps, Small: small.DefaultRate},
		"slow lines": {Viewers: 300, Phones: 0.6, Uploads: upTo(20), Open: 0.4, SlowLines: 0.5, Small: small.DefaultRate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, plan := planned(t, crowd, 30)
			played := playedCounts(t, s, crowd.Viewers)
			expectWithin(t, plan.Bounds, played)
			if name != "short of upload" && crowd.WiFi == 0 {
				compareWithPlan(t, plan.Counts, plan.Counts, played)
			} else if err := offPlan(t, plan.Counts, plan.Counts, played, 0.03); err != nil {
				t.Error(err)
			}
		})
	}
}

// Those who come first keep the full picture, and each of them costs six small ones.
func TestThePlanGivesACrowdOfPhonesItsRange(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	crowd := capacity.Crowd{Viewers: 600, Phones: 1, Servers: 1, ServerUpload: 100 * unit.Mbps, Small: small.DefaultRate}
	t.Run("in a rush", func(t *testing.T) {
		t.Parallel()
		s, plan := planned(t, crowd, 30)
		played := playedCounts(t, s, crowd.Viewers)
		compareWithPlan(t, plan.Range.Worst, plan.Range.Best, played)
		expectWithin(t, plan.Bounds, played)
	})
	// The first 80 come slowly, and the others in a rush.
	trickle := func(t *testing.T, others int) (*scenario.Scenario, *capacity.Range, capacity.Bounds) {
		s, plan := planned(t, crowd, 200)
		first := s.Crowds[1]
		first.Name, first.Count = "first", 80
		s.Crowds[1].Count, s.Crowds[1].Arrive = others, scenario.Range{200, 220}
		s.Duration, s.MeasureFrom, s.Churn, s.Crowds = 300, 280, nil, append(s.Crowds, first)
		return s, plan.Range, plan.Bounds
	}
	t.Run("the first stay", func(t *testing.T) {
		t.Parallel()
		s, ends, bounds := trickle(t, 520)
		played := playedCounts(t, s, crowd.Viewers)
		compareWithPlan(t, ends.Worst, ends.Best, played)
		expectWithin(t, bounds, played)
		if float64(ends.Worst.NoPicture) > 1.1*played[2] {
			t.Error("the worst case is over a tenth worse than this one")
		}
	})
	t.Run("the first leave", func(t *testing.T) {
		t.Parallel()
		s, ends, bounds := trickle(t, 600)
		s.Faults = []scenario.Fault{{At: scenario.Fixed(225), Do: scenario.Quit, Who: "crowd:first", Share: 1}}
		played := playedCounts(t, s, crowd.Viewers)
		compareWithPlan(t, ends.Worst, ends.Best, played)
		expectWithin(t, bounds, played)
		if played[2] > 1.1*float64(ends.Best.NoPicture) {
			t.Errorf("the best case has %d with no picture, and %.0f had none", ends.Best.NoPicture, played[2])
		}
	})
}

// planned returns a crowd's plan, and a scenario in which all of it has come by the given second.
func planned(t *testing.T, crowd capacity.Crowd, arrivedBy float64) (*scenario.Scenario, capacity.Plan) {
	s := load(t, "just-enough")
	s.Duration, s.MeasureFrom, s.Expect, s.CheckJoiners = 110, 90, nil, false
	s.Crowds[0].Arrive = scenario.Range{2, arrivedBy}
	s.Stream.SmallMbps, s.Crowds = crowd.Small.InMbps(), crowdsOf(crowd, s.Crowds[0])
	crowd.OriginUpload = rateOf(s.Origin.UploadMbps)
	plan, err := crowd.Plan(rateOf(s.Stream.Mbps))
	if err != nil {
		t.Fatal(err)
	}
	return s, plan
}

// playedCounts returns the mean number of viewers with the full picture, the small one and none.
func playedCounts(t *testing.T, s *scenario.Scenario, viewers int) [3]float64 {
	r, all := play(t, s, Options{Workers: 1}), float64(viewers)
	return [3]float64{all * (1 - r.LostShare), all * (r.LostShare - r.DarkShare), all * r.DarkShare}
}

// expectWithin allows no count outside the bounds that the plan prints.
func expectWithin(t *testing.T, b capacity.Bounds, played [3]float64) {
	t.Helper()
	t.Logf("%.0f played, within %v", played, b)
	for i, ends := range [3][2]int{{b.Least.Full, b.Most.Full}, {b.Least.Small, b.Most.Small}, {b.Least.NoPicture, b.Most.NoPicture}} {
		if count := int(math.Round(played[i])); count < ends[0] || count > ends[1] {
			t.Errorf("a count of %d is outside the plan's %d to %d", count, ends[0], ends[1])
		}
	}
}

// planSlack is the share of the crowd by which a low count may be off, since it is the difference of two high ones.
const planSlack = 0.02

func compareWithPlan(t *testing.T, a, b capacity.Counts, played [3]float64) {
	if err := offPlan(t, a, b, played, planSlack); err != nil {
		t.Error(err)
	}
}

// offPlan describes a count that is outside two planned ones, by over a tenth and by over a share of the crowd.
func offPlan(t *testing.T, a, b capacity.Counts, played [3]float64, share float64) (off error) {
	floor := share * (played[0] + played[1] + played[2])
	for i, figure := range []struct {
		name string
		a, b int
	}{{"the full", a.Full, b.Full}, {"the small", a.Small, b.Small}, {"no", a.NoPicture, b.NoPicture}} {
		least, most := float64(min(figure.a, figure.b)), float64(max(figure.a, figure.b))
		t.Logf("%s picture: %.0f to %.0f planned, %.0f played", figure.name, least, most, played[i])
		if max(least-played[i], played[i]-most) > max(0.1*played[i], floor) {
			off = fmt.Errorf("the plan is off by over a tenth for those with %s picture", figure.name)
		}
	}
	return off
}

// crowdsOf returns a scenario's crowds for a plan's. It has each kind of viewer in its exact number, so that only their uploads are drawn.
func crowdsOf(c capacity.Crowd, like scenario.Crowd) (crowds []scenario.Crowd) {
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
	add(phone, phones*(1-c.WiFi)*(1-c.SlowLines), 0, c.SymmetricPhones)
	add(slowPhone, phones*(1-c.WiFi)*c.SlowLines, 0, c.SymmetricPhones)
	atHome := program
	atHome.Kind, atHome.WiFi = scenario.Phone, scenario.WiFiTold
	add(atHome, phones*c.WiFi*c.Willing, 0, c.Symmetric)
	atHome.WiFi = scenario.WiFiUntold
	add(atHome, phones*c.WiFi*(1-c.Willing), 0, c.Symmetric)
	return crowds
}
