package sim

import (
	"testing"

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
