package registrar

import (
	"fmt"
	"slices"
	"testing"

	"umbra/internal/archive/rpc"
)

func TestANoteHasASettledDebtOnlyWhileAnotherNoteLeavesItOpen(t *testing.T) {
	open := rpc.Debt{Telescope: "east", Run: 1, Serial: 1}
	settled := rpc.Debt{Telescope: "east", Run: 1, Serial: 2, State: rpc.Settled}
	var d debts
	d.hear(0, settled)
	if got := d.toNote([]rpc.Debt{open}); !slices.Equal(got, []rpc.Debt{settled}) {
		t.Errorf("beside a note that has it open, it notes %+v", got)
	}
	if got := slices.Concat(d.toNote(nil), d.toNote([]rpc.Debt{settled, open})); len(got) > 0 {
		t.Errorf("it notes %+v", got)
	}
}

func TestANoteSaysThatItLacksSomeDebts(t *testing.T) {
	var d debts
	for i := range maxNotedDebts + 1 {
		if slices.Contains(d.toNote(nil), unknownDebtor) {
			t.Fatalf("%d debts do not fit", i)
		}
		d.hear(0, rpc.Debt{Telescope: string(rune('A' + i)), Run: 1})
	}
	if got := d.toNote(nil); len(got) != maxNotedDebts+1 || !slices.Contains(got, unknownDebtor) {
		t.Errorf("it notes %+v", got)
	}
}

func TestAnOldNoteRevivesNoDebtOnceTheListIsFull(t *testing.T) {
	var d debts
	noted := []rpc.Debt{{Telescope: "east", Run: 1, Serial: 1}}
	d.recall(noted)
	for run := range uint64(2 * rpc.MaxDebts) {
		d.hear(0, rpc.Debt{Telescope: "east", Run: run, Serial: 2, State: rpc.Settled})
	}
	d.recall(noted)
	if open := d.toNote(nil); len(open) > 0 {
		t.Errorf("it waits for %+v", open)
	}
}

func TestARunThatFindsNoRoomInTheListStillKeepsTheArchiveOpen(t *testing.T) {
	for name, stations := range map[string]int{"of one station": 1, "of many": rpc.MaxDebts} {
		var d debts
		word := func(run int, state rpc.DebtState) rpc.Debt {
			return rpc.Debt{Station: true, Telescope: fmt.Sprint(run % stations), Run: uint64(run + 1), State: state}
		}
		for run := range rpc.MaxDebts + 1 {
			d.hear(0, word(run, rpc.Stopped))
		}
		if len(d.all()) > rpc.MaxDebts {
			t.Errorf("%s: the list has %d debts", name, len(d.all()))
		}
		for run := range rpc.MaxDebts {
			d.hear(0, word(run, rpc.Settled))
		}
		if !slices.ContainsFunc(d.all(), func(one debt) bool { return isOpen(one.Debt) }) {
			t.Errorf("%s: the last run is forgotten", name)
		}
	}
}
