package sim

import (
	"testing"

	"umbra/internal/archive/placement"
	"umbra/lab/scenario"
)

func TestAPopularFileSpreadsAndNoClientFails(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	const clients, fileMB, keeperMbps = 120, 2, 6
	s := smallArchive(t, 40)
	s.Stream.Mbps, s.Crowds[0].Upload[0].Mbps = 0.2, scenario.Fixed(keeperMbps)
	s.Ingests = []scenario.Ingest{{At: scenario.Fixed(5), Files: 1, FileMB: scenario.Fixed(fileMB), UploadMbps: 20}}
	s.Fetches = []scenario.Fetch{{At: scenario.Fixed(29), Clients: clients, Count: 1, Of: scenario.OfLargest}}
	r := play(t, s, Options{})
	// With no extra copies, the file's usual holders would need this many simulated seconds at full speed.
	const withoutCopies = clients * fileMB * 8 / (placement.FileCopies * keeperMbps)
	if r.WriteSummary(t.Output()); r.ViolationCount > 0 || r.Archive.Fetched != clients || r.Archive.FetchS.Max > withoutCopies*3/4 {
		t.Errorf("all %d clients should have the file within %d s", clients, withoutCopies*3/4)
	}
}

// The crowd is larger than the origin admits at once, and a station starts to add just after it.
func TestACrowdAndAStationFinishWhileHoldersCrash(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	const clients, files = 150, 3
	s := smallArchive(t, 20,
		scenario.Fault{At: scenario.Fixed(22), Do: scenario.Vanish, Who: scenario.WhoHolders, Count: 1},
		scenario.Fault{At: scenario.Fixed(25), Do: scenario.Kill, Who: scenario.WhoHolders, Count: 1, For: scenario.Fixed(10)})
	s.Duration, s.Stream.Mbps = 60, 0.2
	s.Ingests = []scenario.Ingest{
		{At: scenario.Fixed(5), Files: 1, FileMB: scenario.Fixed(2), UploadMbps: 20},
		{At: scenario.Fixed(20.2), Files: files, FileMB: scenario.Fixed(1.1), UploadMbps: 20},
	}
	s.Fetches = []scenario.Fetch{{At: scenario.Fixed(20), Clients: clients, Count: 1, Of: scenario.OfLargest}}
	r := play(t, s, Options{})
	if r.WriteSummary(t.Output()); r.ViolationCount > 0 || r.Archive.Fetched != clients || r.Archive.Archived != r.Archive.Items {
		t.Errorf("all %d clients should have the file, and the station's %d files should be archived", clients, files)
	}
}
