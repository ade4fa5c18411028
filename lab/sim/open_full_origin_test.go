package sim

import (
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// In fullOrigin, all the keepers are away for 6 s, and orphans then fill the origin's upload until the run ends.
const fullOrigin = 105

// isFullOriginsBacklog reports whether a run is of that schedule, and its only violation is the known issue below:
// no file is unarchived, and no more seconds than the keepers' absence explains.
func isFullOriginsBacklog(r *report.Report) bool {
	const mostSeconds = 15
	return r.Scenario == scenario.Random(fullOrigin).Name && r.ViolationCount == 1 && r.Violations[0].Kind == LeftUnarchived &&
		r.Archive.Unarchived == len(r.UnarchivedChunks) && r.Archive.Unarchived <= mostSeconds
}

func TestAFullOriginArchivesWhatWaitsOnItsDisk(t *testing.T) {
	seen := firstShowing(t, scenario.Random, fullOrigin, 100, func(r *report.Report) any {
		if isFullOriginsBacklog(r) {
			return r.Violations[0]
		}
		return nil
	})
	knownbug.Open(t, "While viewers fill the origin's upload, seconds that wait on its disk can stay unarchived for over half a minute.", seen)
}
