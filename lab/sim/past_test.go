package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// rewindOf is a crowd that is short of room. The late ones go back to before they came.
func rewindOf(t *testing.T, seed int, more string) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `
		seed = %d
		duration_s = 75
		measure_from_s = 10
		stream = { mbps = 1.0, small_mbps = 0.2 }
		network = { rtt_ms = [20, 120], loss = 0.002 }
		origin = { upload_mbps = 4 }
		rewind = [{ at_s = [45, 50], share = 0.5, to_s = [12, 15], for_s = 20 }]
		crowd = [
			{ name = "servers", kind = "relay", count = 2, in_link = 2, arrive_s = 0, upload = [{ share = 1, mbps = 20 }] },
			{ name = "early", kind = "browser", count = 10, arrive_s = [1, 5], unreachable = 1.0, upload = [{ share = 1, mbps = [3, 6] }] },
			{ name = "late", kind = "phone", count = 80, arrive_s = [32, 38], unreachable = 1.0, upload = [{ share = 1, mbps = 0.5 }] },
		]
		%s`, seed, more))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func requirePast(t *testing.T, s *scenario.Scenario, limits ...string) *report.Report {
	t.Helper()
	s.Expect = limits
	r := play(t, s, Options{Workers: 1})
	if r.ViolationCount > 0 || len(r.Missed) > 0 || r.Replay == nil || r.Replay.Viewers < 10 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
	return r
}

func TestThoseWhoGoBackKeepTheirPlacesAndCostTheOthersNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for seed := 1; seed <= 3; seed++ {
		r := requirePast(t, rewindOf(t, seed, ""), "replay.start_s.p99 <= 4", "replay.stall_share <= 0.01", "replay.full_share >= 0.5",
			"replay.lost_place_share == 0", "lost_admitted == 0", "dark_admitted_share == 0", "metered_relayed_mb == 0")
		allLive := rewindOf(t, seed, "")
		allLive.Rewinds = nil
		if without := play(t, allLive, Options{Workers: 1}); r.LostShare > without.LostShare+0.01 {
			t.Errorf("with seed %d, lost_share is %.3f, and %.3f if nobody goes back", seed, r.LostShare, without.LostShare)
		}
	}
}

func TestThePastGoesOnWhenItsHoldersFail(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for _, do := range []scenario.Action{scenario.Vanish, scenario.Quit, scenario.Tamper, scenario.Withhold} {
		t.Run(string(do), func(t *testing.T) {
			t.Parallel()
			fault := fmt.Sprintf(`fault = [{ at_s = 55, do = %q, who = "crowd:early", count = 2 }]`, do)
			requirePast(t, rewindOf(t, 1, fault), "replay.stall_share <= 0.05")
		})
	}
}

func TestThePastCrossesATakeover(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := rewindOf(t, 1, "backup = { upload_mbps = 4 }\n"+`fault = [{ at_s = 22, do = "vanish", who = "origin" }]`)
	requirePast(t, s, "replay.stall_share <= 0.05", "takeovers == 1")
}

// No peer has the full picture of a bridge's seconds.
func TestThePastCrossesABridge(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := rewindOf(t, 1, `fault = [{ at_s = 18, for_s = 3.5, do = "mute", who = "origin" }]`)
	requirePast(t, s, "replay.start_s.p99 <= 4", "replay.stall_share <= 0.01")
}

// The first origin is cut off with half of the early peers, and goes on while the operator ends the show at the backup.
// The checker fails any second from off air that a peer passes on.
func TestNoPeerPassesOnWhatWasMadeOffAir(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for name, c := range map[string]struct{ cut, end, lasts float64 }{
		"the end stands when the origins meet": {11, 15, 16},
		"it was taken back long before":        {11, 15, 3},
		"it came right after the cut":          {13.9, 13.95, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := rewindOf(t, 1, fmt.Sprintf(`backup = { upload_mbps = 4 }
				fault = [{ at_s = %v, for_s = %.1f, do = "partition", who = "origin", with = 0.6 }, { at_s = %v, for_s = %v, do = "end", who = "backup" }]`, c.cut, 28-c.cut, c.end, c.lasts))
			s.Rewinds[0].To = scenario.Range{12, 17}
			r := play(t, s, Options{Workers: 1})
			if r.Replay == nil || r.Replay.FullShare < 0.2 || slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return strings.Contains(v.Evidence, "passed on") }) {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}

// The server's upload alone carries the small picture for all, and the full one for a quarter of the time.
func TestThoseAheadInAReplayFeedThoseBehindWithTheOriginGone(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := load(t, "replay-day")
	if err := s.Scale(0.05); err != nil {
		t.Fatal(err)
	}
	s.Duration, s.Crowds[0].Upload[0].Mbps = 220, scenario.Fixed(100)
	for i := range s.Crowds {
		s.Crowds[i].KeepMB = 0
	}
	requirePast(t, s, "replay.start_s.p50 <= 2", "replay.start_s.p99 <= 5", "replay.stall_share <= 0.01", "replay.full_share >= 0.5", "metered_relayed_mb == 0")
}

func TestAThirdOfAFullHouseGoesBackToTotality(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := load(t, "rewind")
	if err := s.Scale(0.06); err != nil {
		t.Fatal(err)
	}
	s.Crowds[0].KeepMB, s.Faults = 0, nil // at this size, the server that fails would be the only one
	r := play(t, s, Options{Workers: 1})
	if r.ViolationCount > 0 || r.Replay == nil || r.Replay.Viewers < 10 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
	seen := missesWithin(t, r, "replay.start_s.p99 <= 6")
	knownbug.Open(t, "When a third of a full house goes back at once, a few viewers wait over 4 s for the past, and half get it in the small picture.", seen)
}

func TestTheWholeRewindMeetsItsLimits(t *testing.T) {
	r := playAtFullSize(t, "rewind")
	seen := missesWithin(t, r, "replay.start_s.p99 <= 10", "replay.stall_share <= 0.04", "replay.full_share >= 0.4")
	knownbug.Open(t, "When a third of a full house goes back at once, a few viewers wait over 4 s for the past, and half get it in the small picture.", seen)
}

func TestTheWholeReplayDayMeetsItsLimits(t *testing.T) {
	if r := playAtFullSize(t, "replay-day"); len(r.Missed) > 0 {
		t.Errorf("it misses %q", r.Missed)
	}
}

func TestTenTimesTheReplayDayMeetsItsLimits(t *testing.T) {
	r := playScaled(t, "replay-day", 10)
	breaksOnly(t, r)
	seen := missesWithin(t, r, "replay.start_s.p99 <= 6", "replay.full_share >= 0.38")
	knownbug.Open(t, "Among 20,000 who replay at once, under half of the time is in the full picture, and 1 in 100 waits over 5 s for a start.", seen)
}
