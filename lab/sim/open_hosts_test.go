package sim

import (
	"fmt"
	"testing"
	"time"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// firstLossWith plays a scenario with a handicap on up to 50 seeds, and describes the first run that loses
// chunks. That seed must lose none without the handicap.
func firstLossWith(t *testing.T, handicap Options, text string) error {
	skipUnderRace(t)
	t.Parallel()
	for seed := uint64(1); seed <= 50; seed++ {
		run := func(options Options) *report.Report {
			s, err := scenario.Parse([]byte(text))
			if err != nil {
				t.Fatal(err)
			}
			s.Seed, options.Workers = seed, 1
			return play(t, s, options)
		}
		if r := run(handicap); r.Lost > 0 && run(Options{}).Lost == 0 {
			return fmt.Errorf("seed %d lost %d of %d chunks, with a median lag of %.1f s, and the longest join took %.1f s", seed, r.Lost, r.Owed, r.LagS.P50, r.JoinS.Max)
		}
	}
	return nil
}

// Each viewer can read 230 datagrams a second, and the stream alone has about 200.
func TestViewersWithBusyProcessorsKeepUp(t *testing.T) {
	seen := firstLossWith(t, Options{DatagramTime: time.Second / 230}, `
		duration_s = 50
		measure_from_s = 5
		stream = { mbps = 2 }
		origin = { upload_mbps = 20 }
		network = { rtt_ms = 40 }
		crowd = [{ count = 24, arrive_s = [0, 10], upload = [{ share = 1, mbps = [8, 20] }] }]`)
	knownbug.Open(t, "Viewers whose computers have no processor time to spare fall behind and do not catch up.", seen)
}

// The origin and the sound relays have room for the whole office.
func TestViewersOnTCPAvoidRelaysThatLetInOnlyUDP(t *testing.T) {
	seen := firstLossWith(t, Options{OnlyUDPIn: "walled"}, `
		duration_s = 40
		measure_from_s = 0
		stream = { mbps = 2 }
		origin = { upload_mbps = 20 }
		network = { rtt_ms = 40 }
		crowd = [
		  { name = "sound", kind = "relay", count = 2, arrive_s = [0, 2], upload = [{ share = 1, mbps = 100 }] },
		  { name = "walled", kind = "relay", count = 16, arrive_s = [0, 2], upload = [{ share = 1, mbps = 100 }] },
		  { name = "office", udp = false, count = 30, arrive_s = [10, 20], upload = [{ share = 1, mbps = 1 }] },
		]`)
	knownbug.Open(t, "Viewers without UDP lose seconds while they try relays whose firewalls let in only UDP.", seen)
}
