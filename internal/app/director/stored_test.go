package director

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

const someTime unit.Instant = 18e17

func started(t *testing.T, last stored, given Flags, now unit.Instant, newBroadcast bool) decision.Set {
	t.Helper()
	set, err := last.start(given, now, newBroadcast)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestOnlyAFlagWithANewValueIsADecision(t *testing.T) {
	usual := Flags{Title: "Partial", Rate: 8 * unit.Mbps, Upload: 60 * unit.Mbps, Telescopes: []string{"west", "east"}}
	d := draft{Set: started(t, stored{}, usual, someTime, true), now: someTime + 10}
	d.put(titleKey, "Totality")
	d.put(telescopeKey("east"), "")
	small := Flags{Title: "Spare", Rate: 2 * unit.Mbps, Upload: 5 * unit.Mbps, Telescopes: []string{"east"}, Backup: true}
	changed := Flags{Rate: 4 * unit.Mbps, Upload: usual.Upload, Telescopes: []string{"ship"}}
	narrow, smaller := usual, small
	narrow.Upload, narrow.Rate, smaller.Upload = 9*unit.Mbps, 2*unit.Mbps, 4*unit.Mbps
	const same = "Totality 8 [west]"
	for name, c := range map[string]struct {
		last  stored
		given Flags
		want  string
	}{
		"the usual command":            {stored{Flags: usual, Decisions: d.All()}, usual, same},
		"the key alone":                {stored{}, usual, same},
		"a new backup":                 {stored{}, small, same},
		"a backup on a copied folder":  {stored{Flags: usual, Decisions: d.All()}, small, same},
		"a backup with a smaller line": {stored{Flags: small, Decisions: d.All()}, smaller, same},
		"new flags":                    {stored{Flags: usual, Decisions: d.All()}, changed, " 4 [ship]"},
		"too small a line":             {stored{Flags: Flags{Title: "Partial", Rate: narrow.Rate, Upload: usual.Upload, Telescopes: usual.Telescopes}, Decisions: d.All()}, narrow, "Totality 2 [west]"},
	} {
		met := started(t, c.last, c.given, someTime+20, false).Merge(d.All()...)
		met = met.Merge(overruledByFlags(met)...)
		if got := fmt.Sprint(met.Get(titleKey).Value, " ", met.Rate().InMbps(), " ", met.Values(telescopeKind)); got != c.want {
			t.Errorf("after a start with %s, the two origins have %q, not %q", name, got, c.want)
		}
	}
}

func TestAnEarlierReleasesProgrammeIsKept(t *testing.T) {
	const notes = `{"title":"Luxor","starts_ms":5,"announcement":{"text":"Soon","until_ms":1900000000000},"markers":[{"name":"C1","time_ms":7},{"name":"C2","time_ms":9}]}`
	var last stored
	if err := json.Unmarshal([]byte(`{"programme":`+notes+`,"telescopes":["ship","east"],"rate_bps":4000000,"title_flag":"Old","rate_flag_bps":2000000}`), &last); err != nil {
		t.Fatal(err)
	}
	set := started(t, last, Flags{Title: "Old", Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}, someTime, false)
	if got := programmeOf(set, 0).fitted().notes(); string(got) != notes || set.Rate() != 4*unit.Mbps || !slices.Equal(set.Values(telescopeKind), last.OldTelescopes) {
		t.Errorf("it has %s, %v and %v", got, set.Rate(), set.Values(telescopeKind))
	}
}

func TestTheProgrammeKeepsToItsRoom(t *testing.T) {
	given := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	d := draft{Set: started(t, stored{}, given, someTime, true), now: someTime}
	addMarkers := func(from, to int) {
		for i := from; i < to; i++ {
			name := fmt.Sprint(i, strings.Repeat("é", 58))
			d.now++
			d.put(markerKey(name), timedValue(d.nowMS(), name))
		}
	}
	d.put(announcementKey, timedValue(d.nowMS(), strings.Repeat("é", maxAnnouncement)))
	addMarkers(0, 11)
	if err := d.programme().checkGrowth(programme{}); err != nil {
		t.Errorf("an announcement that is over takes room: %v", err)
	}
	titled := given
	titled.Title = strings.Repeat("é", maxTitle)
	if _, err := (stored{Flags: given, Decisions: d.All()}).start(titled, d.now, false); err == nil {
		t.Error("--title passes the limit")
	}

	addMarkers(11, 20) // as if at the other origin
	full := d.programme()
	if p := full.fitted(); len(p.notes()) > programmeRoom || !strings.HasPrefix(p.Markers[len(p.Markers)-1].Name, "19") || full.checkGrowth(full) != nil {
		t.Errorf("viewers get %d bytes, and a control that adds nothing gives %v", len(p.notes()), full.checkGrowth(full))
	}
}

func TestAllTheRemovalsOutlastARestart(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	var saved, loaded stored
	for i := range 2 * decision.MaxNames { // each side of a split may use up its names
		for _, key := range []decision.Key{markerKey(fmt.Sprint(i)), telescopeKey(fmt.Sprint(i))} {
			saved.Decisions = append(saved.Decisions, decision.Set{}.Next(someTime, key, ""))
		}
	}
	if err := errors.Join(dir.Save(programmeFile, saved), dir.Load(programmeFile, &loaded)); err != nil || !slices.Equal(saved.Decisions, loaded.Decisions) {
		t.Errorf("%d of %d were read: %v", len(loaded.Decisions), len(saved.Decisions), err)
	}
}

func TestABackupsTitleFillsInWhereTheFirstOriginWasGivenNone(t *testing.T) {
	first, err := stored{}.start(Flags{Rate: 2 * unit.Mbps}, 1e18, true)
	if err != nil {
		t.Fatal(err)
	}
	backup, err := stored{}.start(Flags{Rate: 2 * unit.Mbps, Title: "Luxor", StartsMS: 2e12, Backup: true}, 1e18+1, false)
	if err != nil {
		t.Fatal(err)
	}
	if merged := first.Merge(backup.All()...); merged.Get(titleKey).Value != "Luxor" || merged.Get(startsKey).Value == "" {
		t.Errorf("the two have %v", merged.All())
	}
}
