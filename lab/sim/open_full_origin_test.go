package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// In this schedule all the keepers are away until 34.5 s, and orphans then fill the origin's upload until the run ends.
func TestAFullOriginArchivesWhatWaitsOnItsDisk(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 105, 100, func(r *report.Report) any {
		if r.Archive.RoomAtEndMB < roomForChunksMB || len(r.UnarchivedChunks) == 0 || float64(r.UnarchivedChunks[0]) > r.Recovery.LastFaultS {
			return nil
		}
		return fmt.Sprintf("the seconds %v are not archived at %.0f s", r.UnarchivedChunks, r.DurationS)
	}, lateAfterFaults...)
	knownbug.Open(t, "While viewers fill the origin's upload, seconds that wait on its disk can stay unarchived for over half a minute.", seen)
}
