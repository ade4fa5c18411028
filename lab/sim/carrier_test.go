package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// crowdOf plays 24 leaves with these keys, on a path of 160 ms, under an origin that has room for all.
func crowdOf(t *testing.T, loss float64, keys string) *report.Report {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `duration_s = 20
measure_from_s = 0
stream = { mbps = 2 }
origin = { upload_mbps = 100 }
network = { rtt_ms = 160, loss = %v }
[[crowd]]
count = 24
arrive_s = [2, 8]
upload = [{ share = 1, mbps = 1 }]
%s`, loss, keys))
	if err != nil {
		t.Fatal(err)
	}
	return play(t, s, Options{})
}

func TestEachCarrierCostsItsHandshakeAndItsBytes(t *testing.T) {
	t.Parallel()
	program := crowdOf(t, 0, "")
	last := program
	// A browser needs two more round trips than a program, and a phone two more again. TCP comes after a wait.
	for _, keys := range []string{`kind = "browser"`, `kind = "phone"`, "kind = \"phone\"\nudp = false"} {
		r := crowdOf(t, 0, keys)
		if r.Lost > 0 || r.JoinS.P50 < last.JoinS.P50+0.1 {
			t.Errorf("%s: lost %d, and joined in %.2f s, against %.2f s for the kind before", keys, r.Lost, r.JoinS.P50, last.JoinS.P50)
		}
		if added := r.Overhead - program.Overhead; added < 0.02 {
			t.Errorf("%s adds %.3f to the overhead, and RTP alone adds 0.024", keys, added)
		}
		last = r
	}
}

func TestCopiesThatUseNoUplinkHideNoOverhead(t *testing.T) {
	t.Parallel()
	for _, keys := range []string{"per_line = 24", "beside_origin = true\nchurns = false"} {
		if r := crowdOf(t, 0, keys); r.Overhead < 0.07 {
			t.Errorf("%s: the overhead is %.3f, which is less than the headers take", keys, r.Overhead)
		}
	}
}

func TestTCPCannotCarryTheStreamOverALongLossyPath(t *testing.T) {
	t.Parallel()
	if udp := crowdOf(t, 0.02, ""); udp.Lost > 0 {
		t.Errorf("UDP lost %d chunks", udp.Lost)
	}
	var seen error
	if tcp := crowdOf(t, 0.02, "udp = false"); tcp.Lost > 0 {
		seen = fmt.Errorf("TCP lost %d of %d chunks", tcp.Lost, tcp.Owed)
	}
	knownbug.Open(t, "A viewer without UDP loses seconds if every parent that it can reach is far away on a lossy path.", seen)
}

// The programs have room for a third of this crowd, so the rest play only if the exchange through introducers works.
func TestSimulatedBrowsersRelayToEachOther(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	if r := play(t, load(t, "browsers"), Options{}); len(r.Missed) > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

// TCP carries the stream only from the nearer half of these relays.
func TestViewersOnTCPFindANearParentAmongServers(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s, err := scenario.Parse([]byte(`duration_s = 45
measure_from_s = 5
stream = { mbps = 2 }
origin = { upload_mbps = 20 }
network = { rtt_ms = [20, 200], loss = 0.002 }
[[crowd]]
count = 16
arrive_s = [0, 2]
upload = [{ share = 1, mbps = 1000 }]
download_mbps = 1000
kind = "relay"
[[crowd]]
count = 100
arrive_s = [5, 10]
upload = [{ share = 1, mbps = 1 }]
kind = "browser"
udp = false
rtt_ms = [20, 60]`))
	if err != nil {
		t.Fatal(err)
	}
	if r := play(t, s, Options{Workers: 1}); r.Lost > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
