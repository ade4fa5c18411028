package sim

import (
	"math"
	"reflect"
	"testing"
)

// The slow phones can take only the small picture. Symmetric NATs leave all the feeding to the origin and the relay.
func TestTheAccountOfUploadSumsToTheLines(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := withBothPictures(t, `
		duration_s = 50
		measure_from_s = 35
		origin = {upload_mbps = 14}
		crowd = [
			{count = 1, kind = "relay", arrive_s = 0, upload = [{share = 1, mbps = 30}]},
			{count = 8, kind = "phone", unreachable = 1, symmetric = 1, arrive_s = [4, 6], upload = [{share = 1, mbps = 1}]},
			{count = 2, kind = "phone", unreachable = 1, symmetric = 1, arrive_s = 4, download_mbps = 0.8, upload = [{share = 1, mbps = 0.5}]},
			{count = 4, per_line = 4, kind = "browser", unreachable = 1, symmetric = 1, arrive_s = [4, 6], upload = [{share = 1, mbps = 5}]},
			{count = 1, unreachable = 1, symmetric = 1, arrive_s = 4, upload = [{share = 1, mbps = 6}]},
			{name = "gone", count = 1, arrive_s = 4, upload = [{share = 1, mbps = 99}]},
		]
		fault = [{at_s = 10, do = "quit", who = "crowd:gone"}]`)
	r := play(t, s, Options{AccountForUpload: true})
	r.WriteUpload(t.Output())
	mbps, share := map[string]float64{}, 0.0
	for _, u := range r.Upload {
		if u.Mbps < -0.05 {
			t.Errorf("%+v is negative", u)
		}
		mbps[u.Group+": "+u.Use] += u.Mbps
		mbps["all"] += u.Mbps
		share += u.Share
	}
	for name, want := range map[string]struct{ mbps, slack float64 }{
		"all":                    {14 + 30 + 8*1 + 2*0.5 + 5 + 6, 0.001},
		"full picture: watched":  {2 * (8 + 1 + 1), 0.2}, // one copy for the four on a line
		"small picture: watched": {0.3 * 2, 0.05},
		"full picture: repeats, and copies for relays": {2, 0.3},
		"full picture: headers and signatures":         {0.08 * 22, 0.4},
		"idle: behind symmetric NATs":                  {6, 0.1},
		"idle: phones":                                 {9, 0.3},
		"idle: shared lines, and those without UDP":    {5, 0.1},
	} {
		if math.Abs(mbps[name]-want.mbps) > want.slack {
			t.Errorf("%s is %.3f Mbps, want %.3f", name, mbps[name], want.mbps)
		}
	}
	if free := mbps["free slots: for the full picture"] + mbps["free slots: for the small picture"]; math.Abs(share-1) > 1e-9 || free < 4 {
		t.Errorf("the shares add up to %v, and %.1f Mbps are in free slots", share, free)
	}
	if r.Upload = nil; !reflect.DeepEqual(r, play(t, s, Options{})) {
		t.Error("the account changed the run")
	}
}
