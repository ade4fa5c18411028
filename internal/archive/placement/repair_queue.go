package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

const (
	// bytesPerTick is the least that a holder is taken to repair at: 250 kB a second.
	bytesPerTick = 750e3
	// A job that failed is tried again after a tick, then after two, up to eight.
	maxDoublings = 3
	// unlistedTime is how long an upload that no entry lists is kept. A station
	// may need days for the rest of a large file.
	unlistedTime = 14 * 24 * time.Hour
	// forgetAgain is the wait after such an upload could not be let go, as when the origin is off.
	forgetAgain = 24 * time.Hour
)

// RepairPace says how long gossip takes to spread a change among the keepers.
type RepairPace struct {
	Tick    time.Duration // a round of gossip, which grows with the roster
	Base    time.Duration // the tick of a small roster
	Settle  time.Duration // by then every roster has it, whatever went wrong
	Publish time.Duration // before a keeper like this one signs for a new shelf
	Keepers int
}

// spread is how long a signed record usually takes to reach everybody.
func (p RepairPace) spread() time.Duration {
	return time.Duration((1 + math.Log2(float64(1+p.Keepers))) * float64(p.Tick))
}

// RepairStage is how far a keeper is with the repair of a shelf.
type RepairStage uint8

const (
	Idle    RepairStage = iota
	Polling             // it is polling the other holders
	Copying
)

// Yields reports whether a keeper that is polling the holders should leave the repair to one that answers.
// If two poll at once, exactly one goes on.
func Yields(self, other identity.Key, theirs RepairStage) bool {
	return theirs == Copying || theirs == Polling && bytes.Compare(other[:], self[:]) < 0
}

// RepairJob is a need that has waited long enough to be acted on.
type RepairJob struct {
	RepairNeed
	// Overdue says that the other holders have had time to repair the shelf, so this keeper no longer
	// waits for them.
	Overdue bool
}

// RepairQueue remembers since when each shelf has needed something. It has at most one task for each held
// shelf. The zero value is ready for use.
type RepairQueue struct{ tasks map[store.ID]*repairTask }

type repairTask struct {
	need   RepairNeed
	since  time.Duration // when this kind of need was first seen
	seen   time.Duration // when it was last seen
	chunk  bool          // it came from the tree,
	stored time.Duration // at this time
	tries  int           // that failed
	retry  time.Duration // the time of the next
	stage  RepairStage
}

func (a *RepairQueue) task(id store.ID) *repairTask {
	if a.tasks == nil {
		a.tasks = map[store.ID]*repairTask{}
	}
	if a.tasks[id] == nil {
		a.tasks[id] = new(repairTask)
	}
	return a.tasks[id]
}

// Stored notes a chunk that the tree brought.
func (a *RepairQueue) Stored(now time.Duration, id store.ID) {
	t := a.task(id)
	t.chunk, t.stored, t.seen = true, now, now
}

// Due records all the needs found by a survey that began at now. It returns those to act on, starting with
// the shelves that have the fewest copies.
func (a *RepairQueue) Due(now time.Duration, pace RepairPace, needs []RepairNeed) (jobs []RepairJob) {
	for _, need := range needs {
		t := a.task(need.ID)
		if need.Kind != t.need.Kind {
			t.since = now
		}
		if need.Kind != t.need.Kind || need.Present < t.need.Present {
			t.tries, t.retry = 0, 0
		}
		if t.need, t.seen = need, max(t.seen, now); t.stage == Idle && now >= t.retry && (t.tries > 0 || now-t.since >= t.wait(now, pace)) {
			turn := pace.Settle/2 + time.Duration(float64(need.Bytes)/bytesPerTick*float64(pace.Base))
			jobs = append(jobs, RepairJob{need, now-t.since > pace.Settle+time.Duration(1+need.Rank)*turn})
		}
	}
	for id, t := range a.tasks {
		if t.seen < now && t.stage == Idle {
			delete(a.tasks, id)
		}
	}
	slices.SortStableFunc(jobs, func(a, b RepairJob) int { return cmp.Compare(a.Margin, b.Margin) })
	return jobs
}

// wait is how long a need must have lasted before it is acted on.
func (t *repairTask) wait(now time.Duration, pace RepairPace) time.Duration {
	switch t.need.Kind {
	case AddCopies:
		return t.repairWait(now, pace)
	case DropSurplus, Restore:
		return pace.Settle
	case ReplaceHalf, MakeRoom:
		return pace.spread()
	case Forget:
		return unlistedTime
	case Evict:
		return pace.Settle // it may be part of a large file, whose entry comes by gossip
	}
	return 0
}

// MayEvict reports whether an upload has gone without an entry for so long that it may give way to another.
func (a *RepairQueue) MayEvict(now time.Duration, pace RepairPace, id store.ID) bool {
	t := a.tasks[id]
	return t != nil && t.need.Kind == Forget && now-t.since >= pace.Settle
}

// repairWait is short for a shelf that is on three hosts or fewer. For any other, it waits for gossip to
// show copies that already exist. Policy decides whether a silent holder is replaced at all.
func (t *repairTask) repairWait(now time.Duration, pace RepairPace) time.Duration {
	rank := time.Duration(t.need.Rank)
	// A new chunk is on a whole committee, of which its entry names only three.
	unseen := t.chunk && now-t.stored < pace.Publish+pace.spread()
	switch {
	case t.need.Present < Quorum, t.need.Present == Quorum && !unseen:
		return pace.Base/4 + rank*pace.Base // so two surveys must agree
	case unseen:
		return math.MaxInt64
	}
	return pace.spread() + 2*rank*pace.Tick
}

// Begin reports whether a job is still wanted and not under way. If so, End must follow.
func (a *RepairQueue) Begin(j RepairJob) bool {
	t := a.tasks[j.ID]
	if t == nil || t.stage != Idle || t.need.Kind != j.Kind {
		return false
	}
	if t.stage = Polling; j.Kind != AddCopies {
		t.stage = Copying // only AddCopies polls the holders first
	}
	return true
}

// Copy notes that a job has got as far as copying.
func (a *RepairQueue) Copy(id store.ID) { a.tasks[id].stage = Copying }

// End notes how a job went.
func (a *RepairQueue) End(now time.Duration, pace RepairPace, id store.ID, done bool) {
	if done {
		delete(a.tasks, id)
		return
	}
	t := a.tasks[id]
	t.stage, t.retry = Idle, now+pace.Base<<min(t.tries, maxDoublings)
	if t.tries++; t.need.Kind == Forget {
		t.retry = now + forgetAgain
	}
}

// Stage says how far this keeper is with making copies of a shelf.
func (a *RepairQueue) Stage(id store.ID) RepairStage {
	if t := a.tasks[id]; t != nil && t.need.Kind != RepairDamaged {
		return t.stage
	}
	return Idle
}
