package registrar

import (
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
)

// This file has what the origin tells readers about its own catalogue. Package archived decides what follows from that.

// isCurrent reports whether the origin knows, without asking anybody, that its catalogue has all that has been archived.
func (r *Registrar) isCurrent() bool {
	return r.knowsEarlierRuns() && !r.checkpointer.isPaired() && r.heardWitnessLately()
}

// knowsEarlierRuns reports whether the catalogue has all that was archived before this start. A disk that knew no keeper
// has nobody to ask whether it is a snapshot, so its lists wait for the operator, as its earlier grants do.
func (r *Registrar) knowsEarlierRuns() bool {
	return !r.mayHaveOldDisk() && !r.grantsHeld.Load() && !r.isUnwatched() && r.unknownAfter() == 0 && !r.Catalogue.LostEntries() && !r.lacksUnwritten()
}

// RestartedWithoutKeepers reports whether the origin waits for its operator's word, because no keeper can give it.
func (r *Registrar) RestartedWithoutKeepers() bool { return r.grantsHeld.Load() }

// unknownAfter is that of this run's checkpoints. A run that began on an empty disk knows no more than the runs that it has heard of.
func (r *Registrar) unknownAfter() int64 {
	if r.lacksEarlierKeeper() {
		return r.checkpointer.knownUntil
	}
	if r.diskCheck.Copy || !r.checkpointer.beganOnLostDisk() {
		return 0
	}
	run := r.checkpointer.runID()
	others := slices.DeleteFunc(r.Checkpoints.All(), func(c catalogue.Checkpoint) bool { return c.Run == run })
	if archived.HistoryLost(r.Catalogue.Heads(), r.Checkpoints.All()) {
		return beforeAll
	}
	return archived.UnknownAfter(others)
}
