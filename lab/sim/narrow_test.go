package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// Each joiner catches up faster than its downlink carries, so most of the origin's children report a queue at once.
func TestJoinersWithNarrowDownlinksDoNotShrinkTheOrigin(t *testing.T) {
	t.Parallel()
	s := load(t, "narrow")
	s.Duration, s.MeasureFrom, s.Crowds, s.Churn, s.Faults = 22, 0, s.Crowds[:1], nil, nil
	if r := play(t, s, Options{}); r.Lost > 0 || r.LagS.P99 > 1.5 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

// The uploads could feed twice this crowd. Measured through another viewer's download, each seems to feed one, and the origin times only a few at once.
func TestARushOnNarrowDownloadsFindsTheRoom(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s, err := scenario.Parse([]byte(`
		name = "narrow-rush"
		seed = 1
		duration_s = 40
		stream = { mbps = 2.0, size_jitter = 0.15 }
		origin = { upload_mbps = 60 }
		network = { rtt_ms = [20, 160], loss = 0.002, queue_ms = 100 }
		crowd = [
			{ name = "club", count = 10, arrive_s = [0, 5], download_mbps = 3, upload = [{ share = 1.0, mbps = [8, 20] }] },
			{ name = "rush", count = 250, arrive_s = [10, 20], download_mbps = 3, upload = [{ share = 0.6, mbps = [0.5, 5] }, { share = 0.4, mbps = [5, 20] }] },
		]`))
	if err != nil {
		t.Fatal(err)
	}
	var seen error
	for ; s.Seed <= 12 && seen == nil; s.Seed++ {
		r := play(t, s, Options{Workers: 1})
		if r.Lost > r.Owed/10 {
			t.Errorf("with seed %d, %d of %d chunks were not played", s.Seed, r.Lost, r.Owed)
		}
		if r.WronglyQueued > 0 {
			seen = fmt.Errorf("with seed %d, %d viewers waited beside free room", s.Seed, r.WronglyQueued)
		}
	}
	knownbug.Open(t, "If nearly all viewers can download little more than the stream, some in a rush wait for up to 15 s beside free room.", seen)
}

// The narrow viewer never stops being late, or asking for another place.
func TestAViewerWhoseLineCannotCarryTheStreamKeepsNobodyInTheQueue(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		name = "narrow-viewer"
		seed = 1
		duration_s = 120
		stream = {mbps = 0.45}
		origin = {upload_mbps = 5}
		network = {rtt_ms = 10}
		crowd = [
			{name = "narrow", count = 1, arrive_s = 0, download_mbps = 0.3, upload = [{share = 1, mbps = 0.1}]},
			{name = "first", count = 7, arrive_s = 3, upload = [{share = 1, mbps = 0.1}]},
			{name = "queue", count = 12, arrive_s = 11, upload = [{share = 1, mbps = 0.1}]}]
		fault = [{at_s = 19, do = "quit", who = "crowd:first", count = 7}]`))
	if err != nil {
		t.Fatal(err)
	}
	if r := play(t, s, Options{Workers: 1}); r.NeverPlayed > 12-7 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Error("the queue did not get the seven places that were given up")
	}
}

// Only two peers can feed the narrow viewer, and the origin cannot judge a line below the relay.
func TestANarrowViewerBelowARelayKeepsNobodyInTheQueue(t *testing.T) {
	t.Parallel()
	atEnd := func(seed int, downloadMbps float64) (waiting, behind int) {
		s, err := scenario.Parse(fmt.Appendf(nil, `
			name = "narrow-below-a-relay"
			seed = %d
			duration_s = 120
			stream = {mbps = 0.45}
			origin = {upload_mbps = 0.8}
			network = {rtt_ms = 10}
			crowd = [
				{name = "relay", count = 1, arrive_s = 0, upload = [{share = 1, mbps = 6}]},
				{name = "narrow", count = 1, arrive_s = 3, download_mbps = %v, upload = [{share = 1, mbps = 0.1}]},
				{name = "first", count = 7, arrive_s = 6, upload = [{share = 1, mbps = 0.1}]},
				{name = "queue", count = 12, arrive_s = 11, upload = [{share = 1, mbps = 0.1}]}]
			fault = [{at_s = 19, do = "quit", who = "crowd:first", count = 7}]`, seed, downloadMbps))
		if err != nil {
			t.Fatal(err)
		}
		r := play(t, s, Options{Workers: 1})
		if r.ViolationCount > 0 {
			r.WriteSummary(t.Output())
			t.Fail()
		}
		return r.Recovery.WaitingAtEnd, r.Recovery.BehindAtEnd
	}
	for seed := 1; seed <= 3; seed++ {
		waiting, behind := atEnd(seed, 0.3)
		others := waiting + behind - 1 // the narrow viewer is behind if it has ever finished a chunk, and otherwise waiting
		wide, _ := atEnd(seed, 5)
		if others > wide {
			t.Errorf("with seed %d, %d others wait or are behind at the end, and only %d wait if that viewer's line is wide", seed, others, wide)
		}
	}
}
