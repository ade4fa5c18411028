package sim

import (
	"fmt"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// smallCrowd has the usual uploads. Its blanks are the network, further settings for all viewers, and the faults.
const smallCrowd = `
name = "small-crowd"
duration_s = 60
measure_from_s = 5
stream = { mbps = 2.0, size_jitter = 0.15 }
origin = { upload_mbps = 20 }
network = { %[1]s }
crowd = [
  { name = "club", count = 10, arrive_s = [0, 5], %[2]s upload = [{ share = 1.0, mbps = [8, 20] }] },
  { name = "public", count = 70, arrive_s = [5, 15], %[2]s upload = [{ share = 0.6, mbps = [0.5, 5] }, { share = 0.4, mbps = [5, 20] }] },
]
fault = [%[3]s]
`

func firstInSmallCrowd(t *testing.T, network, viewers, faults string, find func(*report.Report) any, known ...string) error {
	return firstShowing(t, smallCrowdOf(t, network, viewers, faults), 0, 400, find, known...)
}

func smallCrowdOf(t *testing.T, network, viewers, faults string) func(uint64) *scenario.Scenario {
	text := fmt.Appendf(nil, smallCrowd, network, viewers, faults)
	if _, err := scenario.Parse(text); err != nil {
		t.Fatal(err)
	}
	return func(uint64) *scenario.Scenario {
		s, _ := scenario.Parse(text)
		return s
	}
}

func lossAfterAdmission(r *report.Report) any {
	if r.LostAdmitted == 0 {
		return nil
	}
	return fmt.Sprint(r.LostAdmitted, " chunks were lost after admission")
}

func TestFarAndLossyLinesLoseNothing(t *testing.T) {
	seen := firstInSmallCrowd(t, "rtt_ms = [600, 900], loss = 0.03", "", `{ at_s = 30, do = "vanish", who = "largest-subtree" }`, lossAfterAdmission, NotBack)
	knownbug.Open(t, "Where most round trips are over 600 ms and 3% of packets are lost, a relay's failure can cost viewers seconds.", seen)
}

func TestBusyHouseholdsCostViewersNothing(t *testing.T) {
	for _, fault := range []string{
		`{ at_s = 30, do = "download", who = "random", share = 0.5 }`,
		`{ at_s = 30, do = "compete", who = "largest-subtree", count = 8 }`,
	} {
		t.Run(fault, func(t *testing.T) {
			seen := firstInSmallCrowd(t, "rtt_ms = [20, 160], loss = 0.002, queue_ms = 1000", "download_mbps = 20,", fault, lossAfterAdmission, NotBack)
			knownbug.Open(t, "When many relays' lines sag or get busy at once, the viewers below them can lose seconds.", seen)
		})
	}
}

func TestViewersBehindSymmetricNATsSurviveTheOpenRelays(t *testing.T) {
	seen := firstInSmallCrowd(t, "rtt_ms = [20, 160], loss = 0.002", "unreachable = 0.8, symmetric = 0.6,", `{ at_s = 30, do = "vanish", who = "largest-subtree", count = 4 }`, lossAfterAdmission)
	knownbug.Open(t, "When several open relays fail at once, viewers behind symmetric NATs can be left without a place.", seen)
}

// Some of these lines cannot carry the stream, so their viewers are never back.
func TestViewersOnNarrowDownloadsNameTheirParents(t *testing.T) {
	generate := smallCrowdOf(t, "rtt_ms = [20, 160], loss = 0.002, queue_ms = 1500", "download_mbps = [1.8, 3],", "")
	if seen := firstShowing(t, generate, 0, 20, breachOf(check.TreeMisreported), NotBack); seen != nil {
		t.Error(seen)
	}
}

func TestEachHouseholdBehindAShortQueueGetsItsShare(t *testing.T) {
	seen := firstShowing(t, func(uint64) *scenario.Scenario { return load(t, "short-queues") }, 0, 200, func(r *report.Report) any {
		if len(r.Missed) == 0 {
			return nil
		}
		return r.Missed
	})
	knownbug.Open(t, "Behind a router with a short queue, a relay can leave its household under 70% of the upload, or cost its children seconds when it gives way.", seen)
}

func TestNobodyWaitsBesideRoomOnHomeLines(t *testing.T) {
	seen := firstShowing(t, scenario.RandomLines, 93, 100, func(r *report.Report) any {
		if r.WronglyQueued == 0 {
			return nil
		}
		return fmt.Sprint(r.WronglyQueued, " viewers waited beside free room")
	})
	knownbug.Open(t, "When room is short, joiners can wait while a tenth or more of it is unused.", seen)
}
