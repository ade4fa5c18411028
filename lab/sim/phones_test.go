package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/tuning"
	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// The origin has room for few, so phones that relay have children.
func TestOnlyWhatPhonesRelayOverMobileDataIsMetered(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	metered := func(wifi scenario.WiFi, options Options) float64 {
		s := withBothPictures(t, `
			duration_s = 25
			origin = {upload_mbps = 8}
			crowd = [{count = 8, kind = "phone", arrive_s = [0, 4], upload = [{share = 1, mbps = 10}]}]`)
		s.Crowds[0].WiFi = wifi
		return play(t, s, options).MeteredRelayedMB
	}
	if mb := metered(scenario.MobileData, Options{}); mb != 0 {
		t.Errorf("umbra's phones relayed %.1f MB over mobile data", mb)
	}
	if mb := metered(scenario.WiFiUntold, Options{PhonesRelay: true}); mb != 0 {
		t.Errorf("%.1f MB on Wi-Fi count as metered", mb)
	}
	if mb := metered(scenario.MobileData, Options{PhonesRelay: true}); mb < 5 || mb > 8*25*0.28 {
		t.Errorf("phones that relay over mobile data sent %.1f MB", mb)
	}
}

// phonesAtHome has an origin with room for 6, four laptops, six phones with upload for 8 copies each, and 24 phones on mobile data.
func phonesAtHome(t *testing.T, more string) *scenario.Scenario {
	skipUnderRace(t)
	return withBothPictures(t, `
		duration_s = 50
		measure_from_s = 25
		check_joiners = true
		origin = {upload_mbps = 20}
		crowd = [
			{name = "laptops", count = 4, arrive_s = [0, 2], upload = [{share = 1, mbps = 10}]},
			{name = "wifi", count = 6, kind = "phone", wifi = "told", unreachable = 1, arrive_s = [3, 6], upload = [{share = 1, mbps = 20}]},
			{name = "mobile", count = 24, kind = "phone", unreachable = 1, arrive_s = [6, 12], upload = [{share = 1, mbps = 1}]},
		]
		`+more)
}

// playPhones returns the report, which must have no violation, and how many phones have relayed.
func playPhones(t *testing.T, s *scenario.Scenario, each func(time.Duration, Viewer)) (*report.Report, int) {
	t.Helper()
	relayed := map[check.ProcID]bool{}
	r := play(t, s, Options{Workers: 1, EachViewer: func(at time.Duration, v Viewer) {
		if !v.IsPhone() {
			return
		}
		if v.RelayedBytes() > 0 {
			relayed[v.ID] = true
		}
		if each != nil {
			each(at, v)
		}
	}})
	breaksOnly(t, r)
	return r, len(relayed)
}

func TestPhonesOnWiFiFeedOnlyLeavesAndAtMostFourCopies(t *testing.T) {
	t.Parallel()
	most := 0
	r, _ := playPhones(t, phonesAtHome(t, ""), func(at time.Duration, v Viewer) {
		children := v.Status().Children
		most = max(most, len(children))
		for _, child := range children {
			if child.Size > 1 {
				t.Errorf("at %v, phone %d has a child with a subtree of %d", at, v.ID, child.Size)
			}
		}
	})
	if most != tuning.PhoneCopies || r.Lost > 0 || r.MeteredRelayedMB > 0 {
		t.Errorf("a phone fed up to %d, %d seconds were lost, and %.1f MB were metered", most, r.Lost, r.MeteredRelayedMB)
	}
}

func TestPhonesGiveNothingWhileOthersHaveAmpleRoom(t *testing.T) {
	t.Parallel()
	s := phonesAtHome(t, "")
	s.Origin.UploadMbps, s.Duration, s.MeasureFrom = 300, 25, 15
	if r, relays := playPhones(t, s, nil); relays > 0 || r.Lost > 0 {
		t.Errorf("%d phones relayed, and %d seconds were lost", relays, r.Lost)
	}
}

func TestPhonesThatCannotTellRelayOnlyIfTheirUsersAgree(t *testing.T) {
	t.Parallel()
	for _, agrees := range []float64{0, 1} {
		s := phonesAtHome(t, "")
		s.Duration, s.Crowds[1].WiFi, s.Crowds[1].Agrees = 40, scenario.WiFiUntold, agrees
		if r, relays := playPhones(t, s, nil); relays > 0 != (agrees > 0) || r.LostShare < 0.05 != (agrees > 0) {
			t.Errorf("with agrees = %v, %d phones relayed, and %.2f of the seconds were lost", agrees, relays, r.LostShare)
		}
	}
}

func TestAPhoneThatLocksCostsItsChildrenNoSecond(t *testing.T) {
	t.Parallel()
	s := phonesAtHome(t, `fault = [{at_s = 30, do = "lock", who = "crowd:wifi", count = 1}]`)
	for s.Seed = 1; s.Seed <= 3; s.Seed++ {
		if r, relays := playPhones(t, s, nil); relays < 4 || r.LostAdmitted > 0 {
			t.Errorf("seed %d: %d phones relayed, and %d seconds were lost after admission", s.Seed, relays, r.LostAdmitted)
		}
	}
}

func TestAPhoneThatLeavesWiFiSendsNothingMore(t *testing.T) {
	t.Parallel()
	s := phonesAtHome(t, `fault = [{at_s = 30, do = "mobile", who = "crowd:wifi", count = 2}]`)
	if r, relays := playPhones(t, s, nil); relays < 5 || r.MeteredRelayedMB > 0 || r.Dark > 0 {
		t.Errorf("%d phones relayed, %.3f MB were metered, and %d seconds were dark", relays, r.MeteredRelayedMB, r.Dark)
	}
}

// A phone that has only just measured its upload has further tests of it ahead.
func TestAPhoneThatLeavesWiFiTestsItsUploadNoMore(t *testing.T) {
	t.Parallel()
	s := phonesAtHome(t, `fault = [{at_s = 6, do = "mobile", who = "crowd:wifi", count = 3}, {at_s = 12, do = "mobile", who = "crowd:wifi", count = 6}]`)
	s.Duration = 35
	if r := play(t, s, Options{}); r.MeteredRelayedMB > 0 {
		t.Errorf("%.3f MB were metered", r.MeteredRelayedMB)
	}
}

func TestAPhoneThatCannotTellSendsNothingOverMobileData(t *testing.T) {
	t.Parallel()
	const phones, mostEach = 6, 0.3 // MB: a second of the stream
	var seen error
	for at := 25.0; seen == nil && at < 26; at += 0.1 { // it shows only if a phone has something in hand
		s := phonesAtHome(t, fmt.Sprintf(`fault = [{at_s = %f, do = "mobile", who = "crowd:wifi", count = %d}]`, at, phones))
		s.Duration, s.Crowds[1].WiFi, s.Crowds[1].Agrees = 32, scenario.WiFiUntold, 1
		mb := play(t, s, Options{}).MeteredRelayedMB
		if mb > 0 {
			seen = fmt.Errorf("%.3f MB were metered", mb)
		}
		if mb > phones*mostEach {
			t.Error(seen)
		}
	}
	knownbug.Open(t, "A phone that does not tell of its connection, and whose user said yes, can send a moment of the stream over mobile data.", seen)
}

// Only the origin can feed a phone that relays, and it has room for few. The others must not wait for that for ever.
func TestAPhoneThatFindsNoPlaceToRelayInWatchesBelowAnother(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := withBothPictures(t, `
		duration_s = 70
		measure_from_s = 50
		origin = {upload_mbps = 12}
		crowd = [{count = 10, kind = "phone", wifi = "told", unreachable = 1, arrive_s = [0, 10], upload = [{share = 1, mbps = 20}]}]`)
	if r, relays := playPhones(t, s, nil); relays == 0 || r.Lost > 0 {
		t.Errorf("%d phones relayed, and %d seconds were lost", relays, r.Lost)
	}
}

// The programs measure their upload while it is throttled, and so take a phone's slot as leaves.
func TestMostRelaysThatAreBelowAPhoneMoveOut(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := withBothPictures(t, `
		duration_s = 70
		origin = {upload_mbps = 20}
		crowd = [
			{name = "laptops", count = 4, arrive_s = [0, 2], upload = [{share = 1, mbps = 10}]},
			{name = "wifi", count = 6, kind = "phone", wifi = "told", unreachable = 1, arrive_s = [3, 6], upload = [{share = 1, mbps = 20}]},
			{name = "mobile", count = 20, kind = "phone", unreachable = 1, arrive_s = [6, 9], upload = [{share = 1, mbps = 1}]},
			{name = "late", count = 6, unreachable = 1, arrive_s = [16, 16], upload = [{share = 1, mbps = 8}]},
		]
		fault = [
			{at_s = 16.01, do = "throttle", who = "crowd:late", count = 6, mbps = 0.5, for_s = 15},
			{at_s = 40, do = "quit", who = "crowd:mobile", count = 5},
		]`)
	were, are := 0, 0
	for s.Seed = 1; s.Seed <= 4; s.Seed++ {
		phones, below := map[identity.ID]bool{}, map[check.ProcID]bool{}
		play(t, s, Options{Workers: 1, EachViewer: func(_ time.Duration, v Viewer) {
			status := v.Status()
			phones[status.Peer] = v.IsPhone()
			if is := !v.IsPhone() && phones[status.Parent]; is || below[v.ID] {
				below[v.ID] = is
			}
		}})
		were += len(below)
		maps.DeleteFunc(below, func(_ check.ProcID, is bool) bool { return !is })
		are += len(below)
	}
	if t.Logf("%d relays were below a phone, and %d still are", were, are); 2*are >= were { // some find no computer with a free slot
		t.Fail()
	}
}
