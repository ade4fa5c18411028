package director

import (
	"fmt"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestAFlagOnAnOldDiskOverrulesOnlyIfItIsNew(t *testing.T) {
	early := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps, Telescopes: []string{"ship"}}
	usual := Flags{Title: "Test", StartsMS: 5, Rate: unit.Mbps, Upload: early.Upload, Telescopes: []string{"east"}}
	copied := stored{Flags: early, Decisions: started(t, stored{}, early, someTime, true).All()}
	console := draft{Set: started(t, copied, usual, someTime+100, false), now: someTime + 200}
	console.put(titleKey, "Luxor")
	console.put(startsKey, timedValue(7, ""))
	console.put(decision.Rate, decision.RateValue(4*unit.Mbps))
	console.removeTelescope("east")
	console.addTelescope("ship")

	retitled := usual
	retitled.Title = "Aswan"
	for name, c := range map[string]struct {
		given Flags
		since []decision.Decision
		want  string
	}{
		"the usual command": {usual, nil, "Luxor 7 4 [ship]"},
		"a new title":       {retitled, nil, "Aswan 7 4 [ship]"},
		"a new title, and a later one at the other origin": {retitled, []decision.Decision{console.Next(someTime+400, titleKey, "Cádiz")}, "Cádiz 7 4 [ship]"},
	} {
		for _, copied.isCopy = range []bool{true, false} { // nothing shows that a snapshot is one
			met := started(t, copied, c.given, someTime+300, false).Merge(console.All()...).Merge(c.since...)
			met = met.Merge(overruledByFlags(met)...)
			p := programmeOf(met, 0)
			if got := fmt.Sprintf("%s %d %v %v", p.Title, p.StartsMS, met.Rate().InMbps(), met.Values(telescopeKind)); got != c.want || overruledByFlags(met) != nil {
				t.Errorf("after a start with %s, the two origins have %q, not %q", name, got, c.want)
			}
		}
	}
}

func TestTheUsualFlagsOnACopyFromAnEarlierReleaseOverruleNothing(t *testing.T) {
	early := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	console := draft{now: someTime}
	console.put(decision.Rate, decision.RateValue(early.Rate))
	copied := stored{Flags: early, Decisions: console.All(), isCopy: true}
	console.putAfter(someTime+200, decision.Rate, decision.RateValue(4*unit.Mbps))
	met := started(t, copied, Flags{Rate: unit.Mbps, Upload: early.Upload}, someTime+300, false).Merge(console.All()...)
	if rate := met.Merge(overruledByFlags(met)...).Rate(); rate != 4*unit.Mbps {
		t.Errorf("the rate is %v", rate)
	}
}

func TestTheConsoleOverrulesAFlagThatWasDatedByAClockWhichIsAhead(t *testing.T) {
	early := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	titled := Flags{Title: "Test", Rate: early.Rate, Upload: early.Upload}
	last := stored{Flags: early, Decisions: started(t, stored{}, early, someTime, true).All()}
	console := draft{Set: started(t, last, titled, someTime+900, false), now: someTime + 100}
	console.put(titleKey, "Luxor")
	if undone := overruledByFlags(console.Set); undone != nil {
		t.Errorf("the flag decides %v", undone)
	}
}

func TestTheUsualFlagsOnAnOldDiskRenumberNoTelescope(t *testing.T) {
	flags := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	copied := stored{Flags: flags, Decisions: started(t, stored{}, flags, someTime, true).All()}
	last := copied
	for i, names := range [][]string{{"west"}, {"east", "west"}} {
		flags.Telescopes = names
		running := draft{now: someTime + unit.Instant(100+i)}
		running.Set = started(t, last, flags, running.now, false)
		running.keepNumbers()
		last = stored{Flags: flags, Decisions: running.All()}
	}
	met := started(t, copied, flags, someTime+300, false).Merge(last.Decisions...)
	if got := fmt.Sprint(telescopesOf(met)); got != "[{west 1} {east 2}]" {
		t.Errorf("the telescopes are %s", got)
	}
}
