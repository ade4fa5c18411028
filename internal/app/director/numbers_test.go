package director

import (
	"fmt"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestATelescopeKeepsItsNumber(t *testing.T) {
	usual := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps, Telescopes: []string{"east", "west", "ship"}}
	d := draft{Set: started(t, stored{}, usual, someTime, true), now: someTime + 10}
	expect := func(after, want string) {
		t.Helper()
		if got := fmt.Sprint(telescopesOf(d.Set)); got != want {
			t.Errorf("after %s they are %s", after, got)
		}
		d.now += 10
	}
	backup := Flags{Rate: usual.Rate, Backup: true, Telescopes: []string{"roof", "ship", "East"}}
	d.Set = d.Merge(started(t, stored{}, backup, d.now, false).All()...)
	expect("a backup with other flags", "[{east 1} {west 2} {ship 3} {roof 4}]")
	d.addTelescope("EAST")
	d.Set = started(t, stored{Flags: usual, Decisions: d.All()}, usual, d.now, false)
	expect("adding one again, and a restart", "[{east 1} {west 2} {ship 3} {roof 4}]")
	d.removeTelescope("west")
	expect("a removal", "[{east 1} {ship 3} {roof 4}]")
	other := draft{Set: d.Set, now: d.now + 1}
	d.addTelescope("dome")
	other.addTelescope("balloon")
	d.Set = d.Merge(other.All()...)
	expect("a split in which each side added one", "[{east 1} {dome 2} {ship 3} {roof 4} {balloon 5}]")
}

func TestTelescopesStoredWithNoNumbersKeepTheirOrder(t *testing.T) {
	given := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps, Telescopes: []string{"west", "east"}}
	last := stored{Flags: given}
	for i, name := range []string{"west", "east", "ship"} {
		last.Decisions = append(last.Decisions, decision.Set{}.Next(someTime+unit.Instant(i), telescopeKey(name), name))
	}
	backup := started(t, stored{}, Flags{Rate: given.Rate, Backup: true, Telescopes: []string{"ship", "east"}}, someTime+20, false)
	if got := fmt.Sprint(telescopesOf(started(t, last, given, someTime+10, false).Merge(backup.All()...))); got != "[{west 1} {east 2} {ship 3}]" {
		t.Errorf("they are %s", got)
	}
}
