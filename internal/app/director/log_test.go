package director

import (
	"slices"
	"strings"
	"testing"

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

func (l *keptLog) view() archive.DecisionLog { return archive.DecisionLog{Settings: l.Settings()} }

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
