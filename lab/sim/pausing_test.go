package sim

import (
	"fmt"
	"testing"
	"time"

	"umbra/lab/director"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// playPausing plays a scenario in which the chosen processes are held up.
func playPausing(t *testing.T, text string, seed uint64, how Pausing, chosen func(director.Process) bool) *report.Report {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = seed
	return play(t, s, Options{Workers: 1, Pausing: func(p director.Process) Pausing {
		if !chosen(p) {
			return Pausing{}
		}
		return how
	}})
}

// Ten viewers watch, and then more come than the line could feed even without pauses.
func TestAPeerThatKeepsPausingAdmitsOnlyThoseWhomItCanFeed(t *testing.T) {
	skipUnderRace(t)
	const text = `
		duration_s = 100
		measure_from_s = 0
		stream = { mbps = 2 }
		network = { rtt_ms = 30, queue_ms = %d }
		%s
		[[crowd]]
		name = "watchers"
		count = 10
		arrive_s = [2, 5]
		upload = [{ share = 1, mbps = 0.5 }]
		[[crowd]]
		name = "joiners"
		count = 20
		arrive_s = [25, 28]
		upload = [{ share = 1, mbps = 0.5 }]`
	peers := map[string]struct {
		text string
		is   func(director.Process) bool
	}{
		"origin": {"origin = { upload_mbps = 60, policer_kb = %d }", director.Process.IsOrigin},
		"server": {`origin = { upload_mbps = 4 }
			[[crowd]]
			kind = "relay"
			count = 1
			arrive_s = [0, 0]
			policer_kb = %d
			upload = [{ share = 1, mbps = 60 }]`, func(p director.Process) bool { return p.Kind == scenario.Relay }},
	}
	for name, peer := range peers {
		for _, c := range []struct {
			line               string
			queueMs, policerKB int
			pause              time.Duration
			leastFed           int
		}{
			{"a long queue", 100, 0, 50 * time.Millisecond, 18},
			{"a long queue, and pauses that cannot be made up", 100, 0, 80 * time.Millisecond, 16},
			{"a short queue", 10, 0, 50 * time.Millisecond, 12},
			{"a short queue, and short pauses", 10, 0, 25 * time.Millisecond, 17},
			{"a policer", 100, 64, 50 * time.Millisecond, 12},
		} {
			t.Run(name+" behind "+c.line, func(t *testing.T) {
				t.Parallel()
				for seed := uint64(1); seed <= 2; seed++ {
					how := Pausing{From: 8 * time.Second, Pause: c.pause, Period: 100 * time.Millisecond}
					r := playPausing(t, fmt.Sprintf(text, c.queueMs, fmt.Sprintf(peer.text, c.policerKB)), seed, how, peer.is)
					if playing := r.Timeline[90].Playing; r.LostAdmitted > 0 || r.ViolationCount > 0 || playing < c.leastFed {
						t.Errorf("seed %d: %d play, those who were admitted lost %d seconds, and there are %d violations", seed, playing, r.LostAdmitted, r.ViolationCount)
					}
				}
			})
		}
	}
}

// The leaves are fed by three relays, of which the one with the most children fails.
func TestAViewerThatKeepsPausingLeavesAParentThatFails(t *testing.T) {
	skipUnderRace(t)
	const text = `
		duration_s = 45
		measure_from_s = 10
		stream = { mbps = 2 }
		origin = { upload_mbps = 8 }
		network = { rtt_ms = 30 }
		crowd = [
		  { kind = "relay", count = 3, arrive_s = [0, 0], upload = [{ share = 1, mbps = 40 }] },
		  { count = 12, arrive_s = [3, 5], upload = [{ share = 1, mbps = 0.5 }] },
		]
		fault = [{ at_s = 20, who = "largest-subtree", %s }]`
	for pauses, how := range map[string]Pausing{
		"short turns":  {From: 10 * time.Second, Pause: 85 * time.Millisecond, Period: 100 * time.Millisecond},
		"hiccups":      {From: 10 * time.Second, Pause: 140 * time.Millisecond, Period: 900 * time.Millisecond},
		"long hiccups": {From: 10 * time.Second, Pause: 500 * time.Millisecond, Period: 900 * time.Millisecond},
	} {
		for failure, fault := range map[string]string{"dies": `do = "kill"`, "sends no stream": `do = "withhold", for_s = 20`} {
			t.Run(pauses+", and one that "+failure, func(t *testing.T) {
				t.Parallel()
				for seed := uint64(1); seed <= 3; seed++ {
					r := playPausing(t, fmt.Sprintf(text, fault), seed, how, func(p director.Process) bool { return p.Kind == scenario.Program })
					if r.Lost > 0 || r.ViolationCount > 0 || r.LagS.Max > 4 {
						t.Errorf("seed %d: %d seconds were lost, the lag reached %.1f s, and there are %d violations", seed, r.Lost, r.LagS.Max, r.ViolationCount)
					}
				}
			})
		}
	}
}
