package keeper

import (
	"testing"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

func TestExtraCopiesLeaveRoomForNewItems(t *testing.T) {
	for _, quota := range []int64{50e6, 500e6, 20e9} {
		for _, size := range []int64{250e3, 5e6, store.MaxBytes} {
			free := quota
			for hasSpareRoom(quota, free, size) {
				free -= store.FileBytes(size)
			}
			if free < quota/4 || placement.Crowded(&placement.Keeper{Quota: quota, Free: free}) || size < quota/2 && free == quota {
				t.Errorf("copies of %d bytes leave %d of %d free", size, free, quota)
			}
		}
	}
}

func TestOnlyACrowdStartsARoundOfCopies(t *testing.T) {
	d, hot := newDemand(), store.ID{0xff, 0xff}
	// One client that reads many shelves is no crowd, and hides none.
	for i := range 2 * maxWanted {
		id := store.ID{byte(i), byte(i >> 8)}
		for range minCrowd {
			d.count(0, id, identity.Key{})
		}
		d.overloaded(id)
	}
	for client := range 5 * clientsPerCopy {
		d.count(0, hot, identity.Key{byte(client)})
		d.overloaded(hot)
	}
	if len(d.due) != 1 || <-d.due != hot || d.copies(hot) != 5 || len(d.wanted) > maxWanted {
		t.Fatalf("%d further rounds are due, %d copies are wanted, and %d shelves are counted", len(d.due), d.copies(hot), len(d.wanted))
	}
	d.finish(hot)
	if d.overloaded(hot); len(d.due) != 0 {
		t.Error("a second round began with no new clients")
	}
}
