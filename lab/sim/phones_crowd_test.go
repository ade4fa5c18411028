package sim

import (
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

func aTenthOf(t *testing.T, name string) *scenario.Scenario {
	skipUnderRace(t)
	s := load(t, name)
	if err := s.Scale(0.1); err != nil {
		t.Fatal(err)
	}
	return s
}

// A tenth of the crowd has one server, so the loss of a third of the servers is left out.
// The limits on joiners and on switches mean something only at the full size.
func TestPhonesOnWiFiDoubleTheFullPicturesShare(t *testing.T) {
	t.Parallel()
	s := aTenthOf(t, "wifi-crowd-small")
	s.Faults = s.Faults[1:]
	s.Expect = []string{"lost_share <= 0.24", "dark_admitted_share <= 0.0001", "wide.lost_admitted_share <= 0.002", "metered_relayed_mb == 0"}
	r := play(t, s, Options{Workers: 2})
	breaksOnly(t, r)
	if len(r.Missed) > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestACrowdWithPhonesOnWiFiMeetsItsLimits(t *testing.T) {
	r := playLarge(t, "wifi-crowd-small")
	breaksOnly(t, r, check.LostToJoiner)
	seen := missesWithin(t, r, "lost_share <= 0.27", "switches_per_viewer_min <= 0.7")
	knownbug.Open(t, "In a full crowd whose phones relay, a few viewers lose seconds of the full picture while joiners get in, and about a quarter of the seconds are not at full quality.", seen)
}

func TestAnAlertAmongPhonesOnWiFiLeavesNobodyDark(t *testing.T) {
	t.Parallel()
	r := play(t, aTenthOf(t, "wifi-alert"), Options{Workers: 2})
	breaksOnly(t, r, check.LostToJoiner)
	seen := missesWithin(t, r, "dark_share <= 0.06", "first_picture_s.p99 <= 90")
	knownbug.Open(t, "If phones double a full crowd within seconds, joiners that can reach only open hosts can stay without a picture for a minute or more.", seen)
}

func TestAWholeAlertAmongPhonesOnWiFiLeavesNobodyDark(t *testing.T) {
	r := playLarge(t, "wifi-alert")
	breaksOnly(t, r, openInLargeCrowds...)
	seen := missesWithin(t, r, "dark_share <= 0.03", "first_picture_s.p99 <= 70")
	knownbug.Open(t, "If phones double a full crowd within seconds, joiners that can reach only open hosts can stay without a picture for a minute or more.", seen)
}
