package sim

import (
	"testing"

	"umbra/lab/scenario"
)

// Rosters show the dead keepers as present for another 36 s, and each dial to one takes 5 s to fail.
// The file must be archived within 11 s, or there is nothing to fetch.
func TestNewKeepersTakeOverPromptlyFromDeadOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		s := smallArchive(t, 3, scenario.Fault{At: scenario.Fixed(10), Do: scenario.Vanish, Who: "crowd:keepers", Share: 1})
		late := s.Crowds[0]
		late.Name, late.Arrive = "late", scenario.Range{11, 12}
		s.Seed, s.Duration, s.Crowds = seed+1, 24, append(s.Crowds, late)
		s.Ingests = []scenario.Ingest{{At: scenario.Fixed(12), Files: 1, FileMB: scenario.Fixed(0.5), UploadMbps: 20}}
		s.Fetches = []scenario.Fetch{{At: scenario.Fixed(23), Clients: 1, Count: 1, Of: "largest"}}
		if r := play(t, s, Options{}); r.ViolationCount > 0 || r.Archive.Fetched != 1 {
			r.WriteSummary(t.Output())
			t.Fail()
		}
	}
}
