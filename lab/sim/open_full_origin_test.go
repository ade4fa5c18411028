package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// In schedule 105 all the keepers are away until 34.5 s, and orphans then fill the origin's upload until the run ends.
const fullOrigin = 105

func backlogAtTheEnd(r *report.Report) any {
	if r.Archive.RoomAtEndMB < roomForChunksMB || len(r.UnarchivedChunks) == 0 || float64(r.UnarchivedChunks[0]) > r.Recovery.LastFaultS {
		return nil
	}
	return fmt.Sprintf("the seconds %v are not archived at %.0f s", r.UnarchivedChunks, r.DurationS)
}

func TestAFullOriginArchivesWhatWaitsOnItsDisk(t *testing.T) {
	if seen := firstShowing(t, scenario.Random, fullOrigin, 4, backlogAtTheEnd, NotBack); seen != nil {
		t.Error(seen)
	}
}

func TestAFullOriginWithBothPicturesArchivesWhatWaitsOnItsDisk(t *testing.T) {
	generate := func(schedule uint64) *scenario.Scenario { return scenario.WithSmall(scenario.Random(schedule)) }
	seen := firstShowing(t, generate, fullOrigin, 100, backlogAtTheEnd, lateAfterFaults...)
	knownbug.Open(t, "While viewers fill the origin's upload, seconds that wait on its disk can stay unarchived for over half a minute.", seen)
}
