package sim

import (
	"fmt"
	"slices"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// In this schedule all the keepers restart, and some hosts then change address. Nobody lies, so every keeper's ack counts.
func TestWaitingSecondsAreArchivedSoonAfterKeepersReturn(t *testing.T) {
	const faultsEnd = 33
	honest := func(schedule uint64) *scenario.Scenario {
		s := scenario.Random(schedule)
		s.Duration = faultsEnd + 31
		s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Discard })
		return s
	}
	seen := firstShowing(t, honest, 390, 200, func(r *report.Report) any {
		if r.Archive.RoomAtEndMB < roomForChunksMB || !slices.ContainsFunc(r.UnarchivedChunks, func(second int) bool { return second < faultsEnd }) {
			return nil
		}
		return fmt.Sprintf("the seconds %v are not archived at %.0f s", r.UnarchivedChunks, r.DurationS)
	}, lateAfterFaults...)
	knownbug.Open(t, "After keepers restart and change address on lossy lines, seconds that wait on the origin's disk can stay unarchived for over half a minute.", seen)
}

// In this schedule two stations add seven files of up to 2 MB, over paths of 60 to 300 ms that lose 2% of packets.
func TestFilesAreArchivedSoonOnLongLossyPaths(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 5067, 200, func(r *report.Report) any {
		i := slices.IndexFunc(r.Violations, func(v report.Violation) bool { return v.Kind == LeftUnarchived })
		if i < 0 || r.Archive.Unarchived == len(r.UnarchivedChunks) {
			return nil
		}
		return r.Violations[i]
	}, lateAfterFaults...)
	knownbug.Open(t, "On long paths that lose 2% of packets, add can need a minute for a few MB, though the line has room.", seen)
}

// In this schedule, the last fault is over half a minute before the end.
func TestABacklogIsArchivedSoonAfterOverlappingFaults(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 470179, 200, breachOf(LeftUnarchived), lateAfterFaults...)
	knownbug.Open(t, "After overlapping faults, a few seconds or files can stay unarchived for over half a minute, though three hosts have room.", seen)
}
