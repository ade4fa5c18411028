package director

import (
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestOnlyAFlagThatIsTakenOutEndsTrust(t *testing.T) {
	plain := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	trusting := plain
	trusting.Trusted = "keeper"
	decided := started(t, stored{}, trusting, someTime, true)
	for name, c := range map[string]struct {
		folder stored
		other  string // the other origin's flag
		want   string
	}{
		"the key alone":               {stored{}, "", "keeper"},
		"a folder that never had it":  {stored{Flags: plain, Decisions: decided.All()}, "", "keeper"},
		"the folder that had it":      {stored{Flags: trusting, Decisions: decided.All()}, "", ""},
		"the other origin names some": {stored{Flags: trusting, Decisions: decided.All()}, "another", "another"},
	} {
		d := draft{Set: decided.Merge(started(t, c.folder, plain, someTime+1e9, false).All()...)}
		for range 2 { // the second round must change nothing
			d.Set = d.Merge(overruledByFlags(d.Set)...)
			if d.keepTrusting(c.other); d.Get(decision.Trusted).Value != c.want || len(d.made) > 1 {
				t.Errorf("%s: %q is trusted, after %d new decisions", name, d.Get(decision.Trusted).Value, len(d.made))
			}
		}
	}
}

func TestAFirstOriginThatIsUpgradedWithNoFlagTrustsNoKeeper(t *testing.T) {
	first := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	backup := first
	backup.Backup = true
	for name, c := range map[string]struct {
		folder stored
		want   bool
	}{
		"an earlier release's folder": {stored{Flags: first}, true},
		"this release's folder":       {stored{Flags: first, DecidesTrust: true}, false},
		"a backup's folder":           {stored{Flags: backup}, false},
		"an empty folder":             {stored{}, false},
	} {
		dir, err := datadir.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		if err := dir.Save(programmeFile, c.folder); err != nil {
			t.Fatal(err)
		}
		d, err := Open(Config{Dir: dir, Flags: first, Now: someTime})
		if err != nil {
			t.Fatal(err)
		}
		if stands := d.Decisions().Get(decision.Trusted); (stands.Basis != 0) != c.want || stands.Basis == decision.Decided || stands.Value != "" {
			t.Errorf("%s gives %+v", name, stands)
		}
	}
}
