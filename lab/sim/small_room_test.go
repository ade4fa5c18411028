package sim

import (
	"runtime"
	"testing"

	"umbra/lab/scenario"
)

// Each of these crowds has upload for the full picture at no more than half of its viewers.
func TestSmallRoomIsKeptAheadOfTheCrowd(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const (
		broadcast = `
			seed = 1
			duration_s = 80
			measure_from_s = 10
			check_joiners = true
			stream = {mbps = 2, small_mbps = 0.3, size_jitter = 0.15}
			origin = {upload_mbps = 30}
			network = {rtt_ms = [20, 160], loss = 0.002}
			[[crowd]]
			count = 300
			kind = "phone"
			arrive_s = [10, 70]
			upload = [{share = 1, mbps = 1}]
			unreachable = 1.0
			symmetric = 0.25
			[[crowd]]
			count = 70
			arrive_s = [10, 70]
			upload = [{share = 0.35, mbps = [0.5, 2]}, {share = 0.25, mbps = [2, 5]}, {share = 0.4, mbps = [5, 15]}]
		`
		servers = `
			[[crowd]]
			name = "servers"
			kind = "relay"
			count = 3
			in_link = 3
			arrive_s = [0, 5]
			upload = [{share = 1, mbps = 40}]
			download_mbps = 1000
			[[fault]]
			at_s = 50
			do = "vanish"
			who = "crowd:servers"
			count = 1
		`
	)
	for name, rest := range map[string]string{
		"with no servers": "unreachable = 0.5",
		"while a third of the only open hosts vanish": "kind = \"browser\"\nunreachable = 1.0" + servers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(broadcast + rest))
			if err != nil {
				t.Fatal(err)
			}
			s.Expect = []string{"dark_share <= 0.02", "lost_share <= 0.75", "wide.lost_admitted_share <= 0.005"}
			r := play(t, s, Options{Workers: 1})
			if len(r.Missed) > 0 || r.ViolationCount > 0 {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}

// A smaller crowd would not do, because the reserves take a larger part of it.
func TestACrowdOfPhonesMeetsItsLimits(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	r := play(t, load(t, "crowd-small"), Options{Workers: min(8, runtime.GOMAXPROCS(0))})
	if len(r.Missed) > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
