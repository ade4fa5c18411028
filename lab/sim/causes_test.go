package sim

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/stream/playout"
	"umbra/internal/tree/pictures"
	"umbra/internal/tree/upstream"
	"umbra/lab/check"
	"umbra/lab/scenario"
)

// reasonsGiven plays a scenario with no slow downlink, and counts the seconds for which viewers gave each reason for the small picture.
func reasonsGiven(t *testing.T, seeds uint64, text string) map[pictures.Reason]int {
	given := map[pictures.Reason]int{}
	for seed := range seeds {
		s, err := scenario.Parse([]byte("stream = {mbps = 2, small_mbps = 0.3}\n" + text))
		if err != nil {
			t.Fatal(err)
		}
		s.Seed = seed + 1
		play(t, s, Options{Workers: 1, EachViewer: func(_ time.Duration, v Viewer) {
			if why := v.Showing().Why; why != "" {
				given[why]++
			} else if v.Status().WaitingFor == upstream.ForDownload {
				given[pictures.SlowLine]++
			}
		}})
	}
	return given
}

func TestViewersOfARelayWhoseLineSagsDoNotBlameTheirOwn(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	given := reasonsGiven(t, 10, `
		duration_s = 60
		origin = {upload_mbps = 12}
		network = {rtt_ms = [2, 10]}
		crowd = [
			{name = "volunteer", count = 1, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{count = 9, arrive_s = [4, 6], upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 25, do = "throttle", who = "crowd:volunteer", mbps = 1}]`)
	if given[pictures.SlowLine] > 0 || given[pictures.SlowStream] == 0 {
		t.Errorf("they gave these reasons, for so many seconds: %v", given)
	}
}

func TestViewersWithoutProcessorTimeDoNotBlameTheirLines(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	given := reasonsGiven(t, 3, `
		duration_s = 80
		origin = {upload_mbps = 30}
		network = {rtt_ms = [20, 60]}
		crowd = [
			{kind = "relay", count = 2, in_link = 2, arrive_s = 0, upload = [{share = 1, mbps = 100}]},
			{name = "busy", count = 4, arrive_s = [4, 6], upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 20, do = "starve", who = "crowd:busy", count = 4, for_s = 50}]`)
	if given[pictures.SlowLine] > 0 || given[pictures.SlowComputer] == 0 {
		t.Errorf("they gave these reasons, for so many seconds: %v", given)
	}
}

// The head's own link hardly carries the small picture, while the building's line has room. Each run is one draw, so the limit is on their mean.
func TestAWeakHeadDoesNotDarkenItsBuilding(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const seeds, weakFrom = 12, 15 * time.Second
	for _, mbps := range []float64{0.25, 0.35} {
		t.Run(fmt.Sprint(mbps, " Mbps"), func(t *testing.T) {
			t.Parallel()
			var longest []int
			sum := 0
			for seed := range uint64(seeds) {
				s := buildings{small: true, crowd: `count = 12, per_line = 12, download_mbps = 20, arrive_s = [0, 4]`}.scenario(t)
				s.Seed, s.Duration = seed+1, 50
				head, dark, most := check.NoProc, map[check.ProcID]int{}, 0
				play(t, s, Options{Workers: 1, EachViewer: func(at time.Duration, v Viewer) {
					switch {
					case at == weakFrom && !v.Status().Indoors.Fed:
						head = v.ID
						v.WeakenLink(mbps, 300*time.Millisecond)
					case at > weakFrom && v.ID != head && v.Showing().State != playout.Live:
						dark[v.ID]++
						most = max(most, dark[v.ID])
					}
				}})
				if head == check.NoProc {
					t.Fatal("the building has no head")
				}
				longest, sum = append(longest, most), sum+most
			}
			if t.Log("the worst of the other screens was behind for", longest, "s"); sum > 2*seeds {
				t.Error("that is over 2 s in the mean")
			}
		})
	}
}

// The head turns to the small picture when its relay sags. The screens that join later have seen nothing of that themselves.
func TestScreensDoNotBlameTheirLineForTheirHeadsSlowRelay(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	given := reasonsGiven(t, 6, `
		duration_s = 70
		origin = {upload_mbps = 4}
		network = {rtt_ms = [2, 10]}
		crowd = [
			{name = "volunteer", count = 1, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{count = 5, per_line = 5, download_mbps = 100, unreachable = 1, arrive_s = [4, 60], upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 25, do = "throttle", who = "crowd:volunteer", mbps = 1}]`)
	if given[pictures.SlowLine] > 0 || given[pictures.SlowStream] == 0 {
		t.Errorf("they gave these reasons, for so many seconds: %v", given)
	}
}
