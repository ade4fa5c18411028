package sim

import (
	"fmt"
	"testing"

	"umbra/internal/tree"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// oneLine plays an origin with one slot, a relay and some phones. The arguments are further keys.
func oneLine(t *testing.T, top, relay, phones string) *report.Report {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `seed = 1
duration_s = 70
stream = { mbps = 2, size_jitter = 0.15 }
origin = { upload_mbps = 3.2 }
network = { rtt_ms = 40, queue_ms = 1000 }
%s
[[crowd]]
name = "relay"
count = 1
arrive_s = 1
upload = [{ share = 1, mbps = 10 }]
%s
[[crowd]]
name = "phones"
arrive_s = [6, 9]
upload = [{ share = 1, mbps = 0.1 }]
%s`, top, relay, phones))
	if err != nil {
		t.Fatal(err)
	}
	return play(t, s, Options{Workers: 1})
}

func rivalShare(r *report.Report) float64 { return *r.Extra["household"].(householdFigures).RivalShare }

func TestARelayGivesWayToAnUploadOnAnyQueue(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for _, queueMs := range []float64{40, 100, 1000} {
		s := load(t, "household")
		s.Network.QueueMs = queueMs
		if r := play(t, s, Options{Workers: 1}); rivalShare(r) < 0.7 || r.Lost > 0 {
			t.Errorf("behind %g ms the upload got %.2f of the line, and %d chunks were lost", queueMs, rivalShare(r), r.Lost)
		}
	}
	for _, phones := range []string{"count = 2", "count = 4", "count = 3\nloss = 0.004"} {
		if r := oneLine(t, `fault = [{ at_s = 15, do = "compete", who = "crowd:relay" }]`, "codel = true", phones); rivalShare(r) < 0.7 {
			t.Errorf("with CoDel and %s, the upload got %.2f of the line", phones, rivalShare(r))
		}
	}
}

func TestARelayWithOneChildGivesWayOnlyIfTheChildHasAnotherPlace(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	// The early viewers fill the origin, so the phone goes to the relay. Then they leave.
	s, err := scenario.Parse([]byte(`seed = 1
duration_s = 90
stream = { mbps = 2, size_jitter = 0.15 }
origin = { upload_mbps = 20 }
network = { rtt_ms = 40, queue_ms = 1000 }
fault = [{ at_s = 15, do = "quit", who = "crowd:early", share = 1 }, { at_s = 20, do = "compete", who = "crowd:relay" }]
crowd = [
  { name = "relay", count = 1, arrive_s = 1, upload = [{ share = 1, mbps = 10 }], codel = true },
  { name = "early", count = 5, arrive_s = 3, upload = [{ share = 1, mbps = 0.1 }] },
  { name = "phone", count = 1, arrive_s = 8, upload = [{ share = 1, mbps = 0.1 }] },
]`))
	if err != nil {
		t.Fatal(err)
	}
	if r := play(t, s, Options{Workers: 1}); rivalShare(r) < 0.7 || r.Lost > 0 {
		t.Errorf("the upload got %.2f of the line, and %d chunks were lost", rivalShare(r), r.Lost)
	}
	const upload = `fault = [{ at_s = 15, do = "compete", who = "crowd:relay" }]`
	if r := oneLine(t, upload, "codel = true", "count = 1"); r.Lost > 0 {
		t.Errorf("with no other place, %d chunks were lost", r.Lost)
	}
	const download = `fault = [{ at_s = 15, do = "download", who = "crowd:phones" }]`
	if r := oneLine(t, download, "", "count = 1\ndownload_mbps = 20\nqueue_ms = 40"); r.Lost > 0 {
		t.Errorf("beside a download in the child's own home, %d chunks were lost", r.Lost)
	}
}

func TestARelayHoldsItsOwnWhenNobodyElseUploads(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const download = `fault = [{ at_s = 15, do = "download", who = "crowd:%s" }]`
	for name, keys := range map[string][3]string{
		"CoDel and random loss":    {"", "codel = true\nloss = 0.02", ""},
		"Wi-Fi":                    {"", "jitter_ms = 30\nloss = 0.02\nstalls = { every_s = [2, 8], for_ms = [50, 300] }", ""},
		"a small MTU":              {"", "", "mtu = 1280"},
		"stalls on a short queue":  {"", "queue_ms = 100\nloss = 0.02\nstalls = { every_s = [2, 8], for_ms = [50, 300] }", ""},
		"a policer":                {"", "policer_kb = 15", ""},
		"a bucket under one slice": {"", "policer_kb = 5", ""},
		"a child's download":       {fmt.Sprintf(download, "phones"), "", "download_mbps = 20"},
		"one on a short queue":     {fmt.Sprintf(download, "phones"), "", "download_mbps = 20\nqueue_ms = 40"},
		"the relay's download":     {fmt.Sprintf(download, "relay"), "download_mbps = 20", ""},
	} {
		r := oneLine(t, keys[0], keys[1], "count = 2\n"+keys[2])
		if yields := r.Extra["counters"].(tree.Counters).Yields; r.Lost > 0 || yields > 0 {
			t.Errorf("%s: %d chunks were lost, and the relay gave way %d times", name, r.Lost, yields)
		}
	}
}

// A slice's datagrams wait for each other longest on a slow line. A link with CoDel delivers them one by one, as real ones do.
func TestSlowRelaysDoNotTakeRandomLossForAnUpload(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := load(t, "household")
	s.Faults, s.Network.Loss, s.Crowds[1].Count = nil, 0.01, 10
	s.Crowds[0].Upload[0].Mbps, s.Crowds[0].CoDel = scenario.Range{5.3, 7.5}, true
	if yields := play(t, s, Options{Workers: 1}).Extra["counters"].(tree.Counters).Yields; yields > 0 {
		t.Errorf("relays gave way %d times", yields)
	}
}

func TestShortQueuesMeetsItsLimits(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	if r := play(t, load(t, "short-queues"), Options{Workers: 1}); len(r.Missed) > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
