package sim

import (
	"errors"
	"testing"
	"time"

	"umbra/lab/knownbug"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// withBothPictures completes a scenario that has an origin and a crowd.
func withBothPictures(t *testing.T, text string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(text + `
		seed = 1
		stream = {mbps = 2, small_mbps = 0.3}
		network = {rtt_ms = [20, 60]}`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestViewersWhoseLinesAllSlowDownKeepAPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := withBothPictures(t, `
		duration_s = 50
		measure_from_s = 15
		expect = ["dark <= 0"]
		origin = {upload_mbps = 100}
		crowd = [{count = 6, arrive_s = [0, 3], queue_ms = 300, upload = [{share = 1, mbps = 1}]}]`)
	seen := missOnAnySeed(t, s, Options{Workers: 1, AlterLine: func(at time.Duration, line *netmodel.Line, _ *netmodel.Router) {
		if at == 15*time.Second {
			line.Down.SetRate(0.9)
		}
	}})
	if seen != nil {
		t.Error(seen)
	}
}

// Thirty wait at one address, and then one elsewhere. Twelve places come free.
func TestAnAddressThatJoinsManyTimesLeavesOthersATurn(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	lastGetsAPlace := func(smallMbps float64) bool {
		s := withBothPictures(t, `
			duration_s = 70
			origin = {upload_mbps = 40}
			crowd = [
				{name = "early", count = 12, kind = "phone", arrive_s = 0, upload = [{share = 1, mbps = 1}]},
				{count = 30, per_address = 30, kind = "phone", arrive_s = [10, 12], upload = [{share = 1, mbps = 1}]},
				{count = 1, kind = "phone", arrive_s = 25, upload = [{share = 1, mbps = 1}]},
			]
			fault = [{at_s = 40, do = "quit", who = "crowd:early", share = 1.0}]`)
		s.Stream.SmallMbps = smallMbps
		return len(timesOf(traceIn(t, s, 43), "PLAY")) > 0
	}
	if !lastGetsAPlace(0) {
		t.Error("the last joiner gets no place with the small picture off")
	}
	var seen error
	if !lastGetsAPlace(0.3) {
		seen = errors.New("the one address took every place")
	}
	knownbug.Open(t, "With the small picture on, an address that joins many times gets a turn for each join, so others wait longer.", seen)
}

// The late relays could take over the viewers with open ports, whose places anybody can reach.
func TestRelaysBehindSymmetricNATsAreUsed(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := missOnAnySeed(t, withBothPictures(t, `
		duration_s = 90
		measure_from_s = 70
		expect = ["room_used >= 0.95"]
		origin = {upload_mbps = 30}
		crowd = [
			{count = 4, unreachable = 1, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{count = 24, arrive_s = [5, 8], upload = [{share = 1, mbps = 1}]},
			{count = 25, unreachable = 1, arrive_s = [20, 25], upload = [{share = 1, mbps = 1}]},
			{count = 4, unreachable = 1, symmetric = 1, arrive_s = [30, 32], upload = [{share = 1, mbps = 15}]},
		]`), Options{Workers: 1})
	knownbug.Open(t, "Most slots of relays behind symmetric NATs can go unused while joiners wait.", seen)
}
