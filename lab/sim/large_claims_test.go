package sim

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/lab/scenario"
)

// smallerClaims are large scenarios that need more than a scale to be played small. All their limits still hold.
var smallerClaims = map[string]func(*scenario.Scenario) error{
	"alert-small":   func(s *scenario.Scenario) error { return s.Scale(0.03) },
	"restart-rush":  func(s *scenario.Scenario) error { return s.Scale(0.001) },
	"school-lab":    func(s *scenario.Scenario) error { return s.Scale(0.5) },
	"origin-sags":   func(s *scenario.Scenario) error { return s.Scale(0.07) },
	"replay-lab":    func(*scenario.Scenario) error { return nil },
	"replay-school": func(*scenario.Scenario) error { return nil },
	"crowd-lab":     func(*scenario.Scenario) error { return nil },
	"eclipse-failover": func(s *scenario.Scenario) error {
		err := s.Scale(0.001)
		s.Crowds[0].Count = 6 // the keepers
		return err
	},
	// The squatters' questions must outnumber the origin's answers, so its upload is scaled too.
	"squatters": func(s *scenario.Scenario) error {
		s.Origin.UploadMbps = 9
		return s.Scale(0.15)
	},
	// The limit on the origin's messages is a tenth of its upload, so both are scaled. Otherwise a small crowd could never reach it.
	"stampede": func(s *scenario.Scenario) error {
		s.Origin.UploadMbps = 6
		s.Expect = append(s.Expect, "origin_mbps.control_peak <= 0.6", "join_s.p99 <= 8")
		return s.Scale(0.02)
	},
}

func TestLargeScenariosMeetTheirLimitsWhenSmall(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for name, shrink := range smallerClaims {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, name)
			if err := shrink(s); err != nil {
				t.Fatal(err)
			}
			if r := play(t, s, Options{Workers: 1}); len(r.Missed) > 0 || r.ViolationCount > 0 {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}

// tooCostly have limits that mean something only at their full size, which takes too long.
var tooCostly = []string{"alert", "big-server-lost", "hot-file", "keepers-leave", "link-servers-lost", "million", "nat-rush"}

// targets have limits that umbra does not meet yet, as docs/scenarios.md says of each.
var targets = []string{
	"crowd", "crowd-machines", "wifi-machines", "public", "wifi-crowd", "wifi-crowd-small", "wifi-alert", "phone-alert", "audience-triples", "everybody-reloads",
	"origin-line-drops-lab", "hidden-origin",
}

func TestEveryScenarioWithLimitsIsPlayedOrListed(t *testing.T) {
	var tests []byte
	sources, _ := filepath.Glob("*_test.go")
	for _, path := range sources {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		tests = append(tests, text...)
	}
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		if len(load(t, name).Expect) > 0 && !slices.Contains(slices.Concat(tooCostly, targets), name) && !strings.Contains(string(tests), `"`+name+`"`) {
			t.Errorf("no test plays %s", name)
		}
	}
}
