package sim

import (
	"reflect"
	"testing"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// smallArchive has so few keepers that each is asked for every chunk.
func smallArchive(t *testing.T, keepers int, faults ...scenario.Fault) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: "small-archive", Seed: 1, Duration: 30, Stream: scenario.Stream{Mbps: 0.5, KeyframeShare: 0.3}, Origin: scenario.Origin{UploadMbps: 20},
		Network: scenario.Network{RTTMs: scenario.Range{20, 160}, Loss: 0.002, QueueMs: 100},
		Crowds:  []scenario.Crowd{{Name: "keepers", Count: keepers, Arrive: scenario.Range{0, 1}, Upload: []scenario.Tier{{Share: 1, Mbps: scenario.Range{8, 20}}}, KeepMB: 100}},
		Ingests: []scenario.Ingest{
			{At: scenario.Fixed(5), Files: 2, FileMB: scenario.Range{0.5, 2}, UploadMbps: 20}, {At: scenario.Fixed(6), Files: 1, FileMB: scenario.Fixed(1)},
		},
		Fetches: []scenario.Fetch{{At: scenario.Fixed(29), Clients: 2, Count: 8}},
		Faults:  faults,
	}
	if err := s.Complete(); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEverythingIsArchivedAndFetched(t *testing.T) {
	t.Parallel()
	r := play(t, smallArchive(t, 4), Options{})
	a := r.Archive
	if r.ViolationCount > 0 || a.Items < 27 || a.Archived < a.Items || a.Fetched != 16 || a.LeastCopiesAtEnd < 3 || a.SourceCopies < 1 || a.SourceCopies > 1.3 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestTheArchivesControlTrafficCountsAndItsDataDoesNot(t *testing.T) {
	t.Parallel()
	s := smallArchive(t, 12)
	s.Duration, s.MeasureFrom, s.Fetches = 25, 15, nil
	s.Ingests = []scenario.Ingest{{At: scenario.Fixed(16), Files: 4, FileMB: scenario.Fixed(2)}}
	with := play(t, s, Options{}).OriginMbps
	s.Crowds[0].KeepMB, s.Ingests = 0, nil
	without := play(t, s, Options{}).OriginMbps
	if more := with.ControlPeak - without.ControlPeak; more < 0.04 || more > 1 || with.Peak < without.Peak+5 {
		t.Errorf("with the archive %+v, and without it %+v", with, without)
	}
}

// Each fault takes two of four keepers, and so leaves too few copies of something.
func TestArchiveFaultsBite(t *testing.T) {
	t.Parallel()
	stalls := func(r *report.Report) bool { return r.Archive.Archived < r.Archive.Items-3 }
	thins := func(r *report.Report) bool { return r.Archive.LeastCopiesAtEnd < 3 }
	for do, c := range map[scenario.Action]struct {
		at, lasts float64
		bit       func(*report.Report) bool
	}{
		scenario.Rot: {28, 0, thins}, scenario.Wipe: {27, 1, thins}, scenario.Rollback: {27, 1, thins}, scenario.Discard: {15, 0, thins},
		scenario.Fill: {15, 0, stalls}, scenario.Pause: {15, 0, stalls},
		scenario.Retire: {15, 0, stalls}, scenario.Pledge: {15, 0, stalls},
		scenario.Kill: {27, 1, func(r *report.Report) bool { return !thins(r) }}, // the disk stays
	} {
		t.Run(string(do), func(t *testing.T) {
			t.Parallel()
			fault := scenario.Fault{At: scenario.Fixed(c.at), Do: do, Who: scenario.WhoHolders, Count: 2, For: scenario.Fixed(c.lasts)}
			if do == scenario.Pledge {
				fault.MB = scenario.Fixed(1)
			}
			s := smallArchive(t, 4, fault)
			s.Ingests, s.Fetches = nil, nil
			if do == scenario.Pledge {
				s.Stream.Mbps = 1 // at half that, two keepers of 1 MB can hold the third copies between them
			}
			if r := play(t, s, Options{}); !c.bit(r) || r.ViolationCount > 0 {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}

// A map's order, or a real clock, in any decision of the archive shows here.
func TestCoresDoNotChangeTheArchive(t *testing.T) {
	t.Parallel()
	var faults []scenario.Fault
	for i, do := range []scenario.Action{scenario.Discard, scenario.Wipe, scenario.Partition, scenario.Quit, scenario.Rollback, scenario.Fill} {
		faults = append(faults, scenario.Fault{At: scenario.Fixed(float64(7 + i)), Do: do, Who: scenario.WhoHolders, Count: 1, For: scenario.Fixed(6)})
	}
	s := smallArchive(t, 16, append(faults,
		scenario.Fault{At: scenario.Fixed(14), Do: scenario.Rot, Who: scenario.WhoHolders, Count: 2},
		scenario.Fault{At: scenario.Fixed(15), Do: scenario.Kill, Who: scenario.WhoHolders, Count: 2},
		scenario.Fault{At: scenario.Fixed(20), Do: scenario.Wipe, Who: scenario.WhoOrigin, For: scenario.Fixed(2)},
		scenario.Fault{At: scenario.Fixed(27), Do: scenario.Kill, Who: scenario.WhoOrigin},
	)...)
	// Time for repair, and enough hosts for a second worker.
	s.Duration = 120
	s.Crowds = append(s.Crowds, scenario.Crowd{Name: "late", Count: 100, Arrive: scenario.Fixed(119), Upload: s.Crowds[0].Upload})
	if err := s.Complete(); err != nil {
		t.Fatal(err)
	}
	one, many := play(t, s, Options{Workers: 1}), play(t, s, Options{Workers: 8})
	if one.Archive.Fetched == 0 || !reflect.DeepEqual(one, many) {
		one.WriteSummary(t.Output())
		many.WriteSummary(t.Output())
		t.Fail()
	}
}

// Only the origin is where the keepers knew it, so only it can test their new addresses.
func TestKeepersThatAllMoveAtOnceAreSoonFoundAgain(t *testing.T) {
	t.Parallel()
	s := smallArchive(t, 5, scenario.Fault{At: scenario.Fixed(12), Do: scenario.Readdress, Who: scenario.WhoRandom, Share: 1})
	s.Duration, s.Ingests, s.Fetches[0].At = 45, nil, scenario.Fixed(35)
	if r := play(t, s, Options{}); r.ViolationCount > 0 || r.Archive.Archived < r.Archive.Items {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestAnOriginThatKnowsNoKeeperGivesOutNoWorseLink(t *testing.T) {
	t.Parallel()
	s := smallArchive(t, 4,
		scenario.Fault{At: scenario.Fixed(15), Do: scenario.Partition, Who: scenario.WhoOrigin},
		scenario.Fault{At: scenario.Fixed(16), Do: scenario.Wipe, Who: scenario.WhoOrigin, For: scenario.Fixed(1)},
	)
	if r := play(t, s, Options{}); r.ViolationCount > 0 || r.Archive.Fetched != 16 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestAFetchWaitsForTheLastHoldersNewAddress(t *testing.T) {
	t.Parallel()
	s := smallArchive(t, 3,
		scenario.Fault{At: scenario.Fixed(20), Do: scenario.Kill, Who: scenario.WhoRandom, Count: 2},
		scenario.Fault{At: scenario.Fixed(29), Do: scenario.Readdress, Who: scenario.WhoRandom},
		scenario.Fault{At: scenario.Fixed(29), Do: scenario.Mute, Who: scenario.WhoRandom, For: scenario.Fixed(36)}, // so the news is late
	)
	s.Duration = 80
	if r := play(t, s, Options{}); r.ViolationCount > 0 || r.Archive.Fetched != 16 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

// The origin's line carries one copy of these 40 seconds in 6 s. The keepers pass the other two on beside the stream.
func TestWaitingSecondsDoNotQueueBehindKeepersThatPassThemOn(t *testing.T) {
	t.Parallel()
	const keepersCome, limit = 40, 23
	s := smallArchive(t, 3)
	s.Duration, s.Stream.Mbps, s.Ingests, s.Fetches = keepersCome+35, 2, nil, nil
	s.Crowds[0].Arrive, s.Crowds[0].Upload[0].Mbps = scenario.Fixed(keepersCome), scenario.Fixed(10)
	r := play(t, s, Options{})
	if took := r.Archive.LastLateS - keepersCome; took > limit || len(r.UnarchivedChunks) > 0 || r.ViolationCount > 0 {
		t.Errorf("the backlog took %.0f s, the seconds %v still wait, and the violations are %v", took, r.UnarchivedChunks, r.Violations)
	}
}
