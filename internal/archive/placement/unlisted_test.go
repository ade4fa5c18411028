package placement

import (
	"errors"
	"testing"

	"umbra/lab/knownbug"
)

func TestAShelfThatNoEntryEverListsIsLetGo(t *testing.T) {
	var seen error
	if needs := (RepairInput{Sound: []HeldShelf{{Bytes: 1000}}}).Needs(); len(needs) == 0 {
		seen = errors.New("nothing is ever done about a shelf that was acknowledged and has no entry")
	}
	knownbug.Open(t, "An upload that was acknowledged and never listed takes room on three keepers for good.", seen)
}
