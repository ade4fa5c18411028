package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

// missesOnlyWith plays a scenario that has one value left open. It must meet its limits with the easy value,
// so that the miss which is returned comes from the hard one.
func missesOnlyWith(t *testing.T, text string, easy, hard any) error {
	t.Parallel()
	skipUnderRace(t)
	r := play(t, withBothPictures(t, fmt.Sprintf(text, easy)), Options{Workers: 1})
	if len(r.Missed) > 0 {
		t.Errorf("with %v: %v", easy, r.Missed)
	}
	return missOnAnySeed(t, withBothPictures(t, fmt.Sprintf(text, hard)), Options{Workers: 1})
}

// The upload that is left would carry the small picture for everybody.
func TestAServersOrphansLeaveRoomForTheSmallPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	r := play(t, withBothPictures(t, `
		duration_s = 80
		measure_from_s = 65
		expect = ["dark_share <= 0.02"]
		origin = {upload_mbps = 12}
		crowd = [
			{name = "servers", kind = "relay", count = 2, in_link = 2, arrive_s = 0, download_mbps = 1000, upload = [{share = 1, mbps = 60}]},
			{count = 80, kind = "phone", unreachable = 1, arrive_s = [5, 35], upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 50, do = "vanish", who = "crowd:servers", count = 1}]`), Options{Workers: 1})
	if len(r.Missed)+len(r.Violations) > 0 {
		t.Errorf("missed %v, with the violations %v", r.Missed, r.Violations)
	}
}

func TestARushThatFillsTheServersGetsAPictureInTime(t *testing.T) {
	const slowly, atOnce = 50, 14
	seen := missesOnlyWith(t, `
		duration_s = 60
		expect = ["first_picture_s.p99 <= 6"]
		origin = {upload_mbps = 30}
		crowd = [
			{kind = "relay", count = 2, in_link = 2, arrive_s = 0, download_mbps = 1000, upload = [{share = 1, mbps = 40}]},
			{count = 160, kind = "phone", unreachable = 1, arrive_s = [10, %[1]d], upload = [{share = 1, mbps = 1}]},
			{count = 40, kind = "browser", unreachable = 1, arrive_s = [10, %[1]d], upload = [{share = 1, mbps = [2, 8]}]},
		]`, slowly, atOnce)
	knownbug.Open(t, "When a rush first fills the servers, many joiners of the next 10 s wait over 6 s for a picture.", seen)
}

// Another server has room for all. The one in the link has little upload for its answers.
func TestBrowsersGetAPictureThoughTheLinksServerIsBusy(t *testing.T) {
	const ample, narrow = 100, 3
	seen := missesOnlyWith(t, `
		duration_s = 30
		expect = ["first_picture_s.p99 <= 6"]
		origin = {upload_mbps = 8}
		crowd = [
			{kind = "relay", count = 1, in_link = 1, arrive_s = 0, download_mbps = 1000, upload = [{share = 1, mbps = %d}]},
			{kind = "relay", count = 1, arrive_s = 0, download_mbps = 1000, upload = [{share = 1, mbps = 2000}]},
			{count = 400, kind = "phone", unreachable = 1, arrive_s = [10, 15], upload = [{share = 1, mbps = 1}]},
		]`, ample, narrow)
	knownbug.Open(t, "If browsers arrive faster than the servers in the link can answer, joiners can wait 6 s or more for a picture.", seen)
}
