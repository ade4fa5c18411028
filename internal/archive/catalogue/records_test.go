package catalogue

import (
	"fmt"
	"testing"
)

func TestACopyOfTheRecordsCostsNothingUntilEitherChanges(t *testing.T) {
	item := func(i int) Item {
		return Item{File: &File{Name: fmt.Sprint(i), Hash: [32]byte{byte(i), byte(i >> 8)}}, Entry: &Entry{Telescope: "east"}}
	}
	var all Records
	for i := range 1000 {
		all.Note(Record(Withdrawal(item(i), false)))
	}
	var copied Records
	if made := testing.AllocsPerRun(3, func() { copied = all.clone() }); made > 0 {
		t.Errorf("each page would make %v allocations", made)
	}
	all.Note(Record(Withdrawal(item(1000), false)))
	copied.Note(Record(Withdrawal(item(1001), false)))
	if !copied.Withdrawn(item(5)) || copied.Withdrawn(item(1000)) || all.Withdrawn(item(1001)) {
		t.Error("the copy lacks a record, or a change shows in both")
	}
}
