package placement

import (
	"testing"
	"time"

	"umbra/internal/archive/store"
)

func TestAShelfThatNoEntryEverListsIsLetGo(t *testing.T) {
	upload := store.ID{1}
	needs := RepairInput{Sound: []HeldShelf{{ID: upload}, {ID: store.ID{2}, Waiting: true}, {ID: store.ID{3}, IsHalf: true}}}.Needs()
	if len(needs) != 1 || needs[0].ID != upload || needs[0].Kind != Forget {
		t.Fatalf("an upload, a waiting second and a half that have no entry need %+v", needs)
	}
	var queue RepairQueue
	var tried []time.Duration
	for now := time.Duration(0); now < unlistedTime+2*forgetAgain; now += time.Hour {
		for _, job := range queue.Due(now, RepairPace{}, needs) {
			queue.Begin(job)
			queue.End(now, RepairPace{}, job.ID, false) // no list is current
			tried = append(tried, now)
		}
	}
	if len(tried) != 2 || tried[0] != unlistedTime {
		t.Errorf("it is tried at %v", tried)
	}
}
