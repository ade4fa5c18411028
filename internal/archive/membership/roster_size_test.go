package membership

import (
	"fmt"
	"testing"

	"umbra/internal/archive/store"
	"umbra/lab/knownbug"
)

func TestARosterHoldsTheKeepersOfALargeArchiveOfSmallFrames(t *testing.T) {
	const keepers = 70 // with 4.6 million copies
	shelves := make([]store.ShortID, store.MaxHeld)
	for i := range shelves {
		shelves[i] = store.ShortID(i)
	}
	r := newRoster()
	for n := range keepers {
		r.Add(0, recordOf(n, n, 1, shelves...), 0)
	}
	var seen error
	if r.Len() < keepers {
		seen = fmt.Errorf("it has %d of %d keepers", r.Len(), keepers)
	}
	knownbug.Open(t, "Beyond about four million copies of shelves, peers forget keepers that are running.", seen)
}
