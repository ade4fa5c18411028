package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/netmodel"
)

func (b buildings) firstMiss(t *testing.T) error {
	return missOnAnySeed(t, b.scenario(t), Options{Workers: 1})
}

func TestStrangersBusyLinesCostNoFullPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := buildings{
		servers: 2, small: true, crowd: `kind = "phone", count = 60, per_line = 3, per_address = 60, download_mbps = [2, 20], arrive_s = [10, 50]`,
		expect: []string{"wide.lost_share <= 0.005"},
	}.firstMiss(t)
	knownbug.Open(t, "If many viewers at a carrier's address have full lines at once, others there can get the small picture though their own lines are free.", seen)
}

// Each phone has a line of its own. The queue that they all meet is at the servers, and is gone eight seconds before the measurement begins.
func TestPhonesAtACarriersAddressGetOverTheirServersSag(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := buildings{
		servers: 2, small: true, crowd: `kind = "phone", count = 60, per_address = 60, download_mbps = 1.5, arrive_s = [10, 55]`,
		faults: `{at_s = 30, do = "throttle", who = "crowd:servers", count = 2, mbps = 2, for_s = 4}`, expect: []string{"dark_share <= 0.001"},
	}.scenario(t)
	s.Origin.UploadMbps, s.MeasureFrom = 6, 42
	knownbug.Open(t, "If the small picture comes too slowly to many phones at a carrier's address, they take that for one full line, and some stay dark for a minute or more.", missOnAnySeed(t, s, Options{Workers: 1}))
}

func TestPhonesAloneOnALineAllKeepAPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := buildings{
		servers: 2, small: true, crowd: `kind = "phone", count = 30, per_line = 30, download_mbps = 15, arrive_s = [10, 30]`,
		expect: []string{"dark_share <= 0.001"},
	}.firstMiss(t)
	knownbug.Open(t, "Screens that fill one line with their own copies can lose seconds, though a small picture for each would fit.", seen)
}

func TestPhonesThatComeBeforeTheirLaptopLoseNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := buildings{
		servers: 2, small: true, crowd: `kind = "browser", phones = 0.9, count = 12, per_line = 12, download_mbps = 5, arrive_s = [10, 25]`,
		expect: []string{"lost <= 0", "join_s.max <= 5"},
	}.firstMiss(t)
	knownbug.Open(t, "If phones fill a narrow line before the first laptop there opens the page, screens can need 12 s or more to start, and some lose a few seconds.", seen)
}

func TestScreensShareOnceTheirNetworkAllowsIt(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := buildings{servers: 2, small: true, crowd: `count = 24, per_line = 24, download_mbps = 200, lan = "apart", arrive_s = [5, 8]`}.scenario(t)
	s.MeasureFrom, s.Duration = 150, 160
	r := play(t, s, Options{Workers: 1, AlterLine: func(at time.Duration, _ *netmodel.Line, router *netmodel.Router) {
		if at == 90*time.Second {
			router.LAN = netmodel.OpenLAN
		}
	}})
	if copies := r.CopiesPerBuilding.Max; copies > 1.5 {
		t.Errorf("a minute later the line still carries %.1f copies", copies)
	}
}

// The line carries a small picture for about five of the twenty, so those that come last must wait.
func TestScreensThatWaitOnAFullLineHearOfTheEnd(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	room := buildings{
		servers: 2, small: true, crowd: `count = 20, per_line = 20, download_mbps = 2, lan = "apart", arrive_s = [5, 10]`,
		faults: `{at_s = 40, do = "end", who = "origin"}`,
	}
	for process := check.ProcID(22); process > 12; process-- {
		ended := timesOf(traceIn(t, room.scenario(t), process), "STATE ended")
		if len(ended) == 0 || ended[0] > 55 {
			t.Errorf("the show ended at 40 s, and process %d said so at %.0f", process, ended)
		}
	}
}

func TestSettledBuildingsLeaveAnOriginWithoutEntryPeersAlone(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const count, from, until = 5, 20, 40
	s := buildings{crowd: fmt.Sprintf(`count = %d, per_line = 10, arrive_s = [0, 5]`, 10*count)}.scenario(t)
	s.Duration = until
	var trace strings.Builder
	play(t, s, Options{Workers: 1, Trace: &Trace{From: from * time.Second, To: until * time.Second, Out: &trace}})
	var seen error
	if rate := float64(strings.Count(trace.String(), "Indoors {Visit")) / count / (until - from); rate > 0.5 {
		seen = fmt.Errorf("each building asks %.1f times a second", rate)
	}
	knownbug.Open(t, "If the link names no entry peers, each building sends the origin two to four messages a second.", seen)
}
