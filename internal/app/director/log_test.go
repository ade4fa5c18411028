package director

import (
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// keptLog is the records of a catalogue.
type keptLog struct {
	catalogue.Records
	entries int
}

func (l *keptLog) record(files ...catalogue.File) error {
	l.entries++
	l.Note(catalogue.Record(files...))
	return nil
}

func (l *keptLog) view() archive.DecisionLog {
	return archive.DecisionLog{Settings: l.Settings(), OldBreaks: l.OldBreaks()}
}

func TestEveryDecisionComesBackFromTheLog(t *testing.T) {
	usual := Flags{Title: "Rehearsal", Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps, Telescopes: []string{"east"}}
	d := draft{Set: started(t, stored{}, usual, someTime, true), now: someTime + 10}
	d.put(titleKey, "")
	d.put(announcementKey, timedValue(d.nowMS(), "%2F/.\x00"+strings.Repeat("🌑", maxAnnouncement-6)))
	d.put(decision.Rate, decision.RateValue(unit.Mbps))
	d.addTelescope("ship")
	d.put(cutKey, "ship")
	d.putMarker(0, "C2", timedValue(7, "C2"))
	d.putMarker(0, "C2", timedValue(9, "C2"))
	set := d.WithEnd(someTime+20, true).WithEnd(someTime+30, false).WithEnd(someTime+40, true)

	var log keptLog
	var writer, reader LogExchange
	writer.Write(set, archive.DecisionLog{}, log.record)
	writer.Write(set, archive.DecisionLog{}, log.record)
	if moments := log.Moments(); log.entries != 1 || len(moments) != 1 || moments[0].Time.UnixMilli() != 9 {
		t.Errorf("the log has %d entries, and the moments %v", log.entries, moments)
	}
	restored := started(t, stored{}, usual, someTime+50, false)
	set = set.Merge(recordFlags(decision.Set{}, nil, usual, someTime+50)...) // all that the new start adds
	if got := restored.Merge(reader.Read(restored, log.view(), usual, false)...); !slices.Equal(got.All(), set.All()) {
		t.Errorf("of %v,\nthe origin has %v", set.All(), got.All())
	}

	usual.Rate = 3 * unit.Mbps
	restored = started(t, stored{}, usual, someTime+50, false)
	restored = restored.Merge(reader.Read(restored, log.view(), usual, true)...)
	if ended, _ := restored.Ended(); ended || restored.Rate() != usual.Rate {
		t.Errorf("with a new --stream and --reopen, the origin has %v", restored.All())
	}
}

func TestAnOriginThatIsRecoveringTakesAllFromTheArchiveButATelescope(t *testing.T) {
	east, west := telescopeKey("east"), telescopeKey("west")
	archived := []catalogue.Setting{{Key: string(titleKey), Value: "Totality", Seq: 1}, {Key: string(east), Value: "east", Seq: 1}, {Key: string(west), Seq: 1}}
	var x LogExchange
	for _, recovering := range []bool{true, false} {
		set := decision.Set{}.Merge(x.Read(decision.Set{}, archive.DecisionLog{Settings: archived, Recovering: recovering}, Flags{}, false)...)
		if set.Get(titleKey).Value == "" || set.Get(west).At == 0 || (set.Get(east).Value == "") != recovering {
			t.Errorf("recovering: %v, it took %v", recovering, set.All())
		}
	}
}

// restoredFrom returns what an origin with only its key has, once it has read the log of these decisions.
func restoredFrom(t *testing.T, set decision.Set, given Flags, marks ...catalogue.Mark) decision.Set {
	var log keptLog
	new(LogExchange).Write(set, archive.DecisionLog{}, log.record)
	reader := LogExchange{moments: momentExchange{restoreBefore: someTime + 50}}
	restored := started(t, stored{}, given, someTime+50, false)
	return restored.Merge(reader.Read(restored, archive.DecisionLog{Settings: log.Settings(), Marks: marks}, given, false)...)
}

func TestARateThatWasLoweredAfterAnUpgradeComesBackFromTheLog(t *testing.T) {
	usual := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	d := draft{Set: started(t, stored{Flags: usual}, usual, someTime, false), now: someTime + 10}
	d.put(decision.Rate, decision.RateValue(unit.Mbps))
	if rate := restoredFrom(t, d.Set, usual).Rate(); rate != unit.Mbps {
		t.Errorf("the rate is %v", rate)
	}
}

func TestAMomentBecomesAMarkerOnlyIfTheLogIsTooOldToHaveMarkers(t *testing.T) {
	usual := Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps}
	moment := catalogue.Mark{Seq: uint64(someTime + 10)}
	moment.Name, moment.Time = "Flat field", time.UnixMilli(7)
	for want, logged := range []decision.Set{started(t, stored{}, usual, someTime, true), {}} {
		if got := restoredFrom(t, logged, usual, moment).Values(markerKind); len(got) != want {
			t.Errorf("viewers get the markers %v, not %d", got, want)
		}
	}
}

func TestAReopeningKeepsTheBreakAfterAnEndThatOnlyTheLogHas(t *testing.T) {
	var log keptLog
	new(LogExchange).Write(decision.Set{}.WithEndOn(1, someTime, true), archive.DecisionLog{}, log.record)
	set := decision.Set{}.WithEnd(someTime+100, false)
	set = set.Merge(new(LogExchange).Read(set, log.view(), Flags{}, false)...)
	if off := set.OffAir(); len(off) != 1 || off[0].From != someTime || off[0].To != someTime+100 {
		t.Errorf("the times off air are %v", off)
	}
}

func TestAnEndSoonAfterAReopenFlagLeavesThePartBetweenOnAir(t *testing.T) {
	var log keptLog
	new(LogExchange).Write(decision.Set{}.WithEndOn(1, someTime, true), archive.DecisionLog{}, log.record)
	set := decision.Set{}.WithoutKnownEnd(someTime+100).WithEndOn(2, someTime+200, true)
	for _, reopenedAt := range []unit.Instant{someTime + 100, 0} {
		set = set.Merge(new(LogExchange).readSince(reopenedAt, set, log.view(), Flags{})...)
		if off := set.OffAir(); len(off) != 2 || off[0].From != someTime+200 || off[1].From != someTime || off[1].To != someTime+100 {
			t.Errorf("the times off air are %v", off)
		}
	}
}

func TestOnlyAnEndAfterAReopeningHasANewVersion(t *testing.T) {
	var log keptLog
	first := decision.Set{}.WithEndOn(1, someTime, true)
	new(LogExchange).Write(first, archive.DecisionLog{}, log.record)
	for want, before := range map[unit.Instant]decision.Set{someTime: first, someTime + 200: first.WithEndOn(1, someTime+100, false)} {
		set := before.WithEndOn(1, someTime+200, true)
		if got := set.Merge(new(LogExchange).Read(set, log.view(), Flags{}, false)...).EndVersion(); got != want {
			t.Errorf("the version is %d, not %d", got, want)
		}
	}
}

func TestTheLogEndsABreakAtTheFirstOfTwoReopenings(t *testing.T) {
	ended := decision.Set{}.WithEndOn(7, someTime+10, true)
	first, second := ended.WithEndOn(7, someTime+20, false), ended.WithEndOn(7, someTime+40, false)
	for name, c := range map[string]struct {
		logged []decision.Set
		own    decision.Set
	}{
		"the first is logged first":    {[]decision.Set{first, second}, second},
		"the first is logged last":     {[]decision.Set{second, first}, second},
		"only the first is logged":     {[]decision.Set{first}, second},
		"both origins lost their disk": {[]decision.Set{first, second}, decision.Set{}},
	} {
		var log keptLog
		for _, set := range c.logged {
			new(LogExchange).Write(set, archive.DecisionLog{}, log.record)
		}
		var x LogExchange
		set := c.own.Merge(x.Read(c.own, log.view(), Flags{}, false)...)
		x.Write(set, log.view(), log.record)
		if off := log.AirDecisions().OffAir(); len(off) != 1 || off[0].To != someTime+20 || !slices.Equal(off, set.OffAir()) {
			t.Errorf("if %s, the log has %v and the origin %v", name, off, set.OffAir())
		}
		if more := x.Read(set, log.view(), Flags{}, false); len(more) > 0 {
			t.Errorf("if %s, the next reading brings %v", name, more)
		}
	}
}
