package sim

import (
	"testing"

	"umbra/internal/archive/place"
	"umbra/internal/lab/scenario"
)

func TestAPopularFileSpreadsAndNoClientFails(t *testing.T) {
	t.Parallel()
	const clients, fileMB, keeperMbps = 120, 2, 6
	s := smallArchive(t, 40)
	s.Stream.Mbps, s.Crowds[0].Upload[0].Mbps = 0.2, scenario.Fixed(keeperMbps)
	s.Ingests = []scenario.Ingest{{At: scenario.Fixed(5), Files: 1, FileMB: scenario.Fixed(fileMB), UploadMbps: 20}}
	s.Fetches = []scenario.Fetch{{At: scenario.Fixed(29), Clients: clients, Count: 1, Of: scenario.OfLargest}}
	r := play(t, s, Options{})
	// With no extra copies, the file's usual holders would need this many simulated seconds at full speed.
	const withoutCopies = clients * fileMB * 8 / (place.FileCopies * keeperMbps)
	if r.WriteSummary(t.Output()); r.ViolationCount > 0 || r.Archive.Fetched != clients || r.Archive.FetchS.Max > withoutCopies*3/4 {
		t.Errorf("all %d clients should have the file within %d s", clients, withoutCopies*3/4)
	}
}
