//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// halfRate makes goodStream fit 1 Mbps.
var halfRate = strings.Fields("-b:v 900k -maxrate 900k -bufsize 450k -b:a 64k")

// rateStatus is the part of /status that a change of rate moves.
type rateStatus struct {
	State      string
	WaitingFor string  `json:"waiting_for"`
	LagS       float64 `json:"lag_s"`
	StreamMbps float64 `json:"stream_mbps"`
	Counters   struct{ Chunks, Gaps int }
	Origin     struct{ Watching, Small, Behind, Queue, Spare int }
	Encoder    struct{ Mbps float64 }
}

func (n *node) rated() (s rateStatus) {
	n.t.Helper()
	n.getJSON("/status", &s)
	return s
}

func (n *node) waitRate(mbps float64) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("a stream of ", mbps, " Mbps"), func() bool { return n.rated().StreamMbps == mbps })
}

func (n *node) refuses(control, body string, code int, why string) {
	n.t.Helper()
	if answer := n.control(control, body, code); !strings.Contains(answer, why) {
		n.t.Errorf("%s %s was refused with %q", control, body, answer)
	}
}

// playOn waits until each viewer has played so many more chunks, and fails the test if any has ever had a gap.
func playOn(t *testing.T, chunks int, viewers ...*node) {
	t.Helper()
	var from []int
	for _, viewer := range viewers {
		from = append(from, viewer.rated().Counters.Chunks)
	}
	for i, viewer := range viewers {
		eventually(t, "a viewer to play on", func() bool { return viewer.rated().Counters.Chunks >= from[i]+chunks })
		if s := viewer.rated(); s.Counters.Gaps > 0 || s.State != "live" {
			t.Errorf("viewer %d has %+v", i, s)
		}
	}
}

// publishAtHalfRate starts an encoder, and waits until the origin has seen that it fits 1 Mbps.
func publishAtHalfRate(t *testing.T, origin *node) {
	t.Helper()
	publish(t, origin.RTMPURL, halfRate...)
	eventually(t, "the encoder to fit", func() bool { mbps := origin.rated().Encoder.Mbps; return mbps > 0 && mbps < 1.02 })
}

func TestHalvingTheRateLetsTheQueueIn(t *testing.T) {
	t.Parallel()
	// At 2 Mbps the origin feeds two and no viewer feeds any. At 1 Mbps it feeds four, and each viewer one.
	origin := startOrigin(t, "--upload", "5.5Mbps")
	console := openPage(t, origin.ownPage())
	encoder := publish(t, origin.RTMPURL)
	origin.waitState("live")
	var viewers []*node
	for i := range 7 {
		viewers = append(viewers, startViewer(t, origin.Link, "--max-upload", "1.8Mbps"))
		viewers[i].waitState(map[bool]string{true: "live", false: "queued"}[i < 2])
	}
	eventually(t, "the audience to be counted", func() bool { return origin.rated().Origin.Watching == 2 })
	console.waitText("capacity", "To let the rest in")
	console.enter("rate-mbps", "1")
	console.waitText("rate-result", "Video Bitrate to 900 Kbps")
	if s := origin.rated(); s.StreamMbps != 2 || s.Origin.Watching != 2 {
		t.Fatalf("with the encoder at the old rate, the origin has %+v", s)
	}

	encoder.stop()
	publishAtHalfRate(t, origin)
	console.enter("rate-mbps", "1")
	console.waitText("rate-result", "is now 1 Mbps")
	console.look("console-rate")
	for _, viewer := range viewers {
		viewer.waitState("live")
		viewer.waitRate(1)
	}

	console.enter("rate-mbps", "2")
	console.waitText("rate-harm", "would lose the stream")
	console.click(`#rate-dialog [value="no"]`)
	console.waitText("rate-result", "stays as it is")
	playOn(t, 5, viewers...)
	if origin.warns("over-budget") || origin.warns("encoder-bitrate") {
		t.Errorf("the origin warns %+v", origin.status().Warnings)
	}
}

// startAtHalfRate starts a show at 1 Mbps, with a viewer for each upload. raiseEncoder doubles the encoder's bitrate.
func startAtHalfRate(t *testing.T, uploads ...string) (origin *node, viewers []*node, raiseEncoder func() (stop func() int)) {
	origin = startOrigin(t, "--upload", "5.5Mbps", "--stream", "1Mbps")
	encoder := publish(t, origin.RTMPURL, halfRate...)
	for i, upload := range uploads {
		viewers = append(viewers, startViewer(t, origin.Link, "--max-upload", upload))
		viewers[i].waitState("live")
	}
	eventually(t, "the audience to be counted", func() bool { return origin.rated().Origin.Watching == len(uploads) })
	return origin, viewers, func() func() int {
		encoder.stop()
		return publish(t, origin.RTMPURL).stop
	}
}

func TestDoublingTheRateWithRoomCostsNobodyAChunk(t *testing.T) {
	t.Parallel()
	// The narrow lines can feed a viewer at 1 Mbps and none at 2, so their children have to move.
	origin, viewers, raiseEncoder := startAtHalfRate(t, "1.8Mbps", "1.8Mbps", "1.8Mbps", "1.8Mbps", "1.8Mbps", "1.8Mbps", "25Mbps", "25Mbps")
	eventually(t, "the wide lines to be counted", func() bool { return origin.rated().Origin.Spare >= 26 })
	origin.control("rate", `{"rate":"2Mbps"}`, http.StatusNoContent)
	raiseEncoder()
	playOn(t, 12, viewers...)
}

func TestAConfirmedRaiseKeepsTheStreamForAllWhoStillFit(t *testing.T) {
	t.Parallel()
	origin, viewers, raiseEncoder := startAtHalfRate(t, slices.Repeat([]string{"1.8Mbps"}, 7)...)
	origin.refuses("rate", `{"rate":"2Mbps"}`, http.StatusConflict, "have a place now (7)")
	console := openPage(t, origin.ownPage())
	console.waitText("rate", "Change the rate")
	console.enter("rate-mbps", "2")
	console.click(`#rate-dialog [value="yes"]`)
	origin.waitRate(2)
	stopEncoder := raiseEncoder()

	// The displaced were admitted, so they say that they are behind, and are not queued. One whose parent's
	// line is now too narrow still plays a chunk now and then, and may say "live" only while that is true.
	kept := slices.Clone(viewers)
	watch := func() {
		for _, viewer := range viewers {
			switch s := viewer.rated(); {
			case s.State == "behind" && s.WaitingFor == "room":
				kept = slices.DeleteFunc(kept, func(n *node) bool { return n == viewer })
			case s.State == "live" && s.LagS > livePromise.Seconds(), !slices.Contains([]string{"live", "behind", "source-idle"}, s.State):
				t.Fatalf("an admitted viewer has %+v", s)
			}
		}
	}
	eventually(t, "five to say that they are behind for want of room", func() bool { watch(); return len(kept) <= 2 })
	playOn(t, 4, kept...)
	if watch(); len(kept) != 2 {
		t.Errorf("%d kept the stream, and the origin can feed 2", len(kept))
	}
	eventually(t, "the origin to count them", func() bool {
		watch()
		o := origin.rated().Origin
		return o.Watching == 2 && o.Small > 0 && o.Small+o.Behind == 5 && o.Queue == 0
	})

	stopEncoder()
	publishAtHalfRate(t, origin)
	origin.control("rate", `{"rate":"1Mbps"}`, http.StatusNoContent)
	for _, viewer := range viewers {
		viewer.waitState("live")
	}
	playOn(t, 2, kept...)
}

func TestTheRateOutlastsATakeoverAndARestart(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	feed(t, first, 1) // 0.8 Mbps
	feed(t, backup, 1)
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	backup.waitActing(false)
	playOn(t, 2, viewer)

	first.refuses("rate", `{"rate":"700kbps","confirm":true}`, http.StatusBadRequest, "0.80 Mbps")
	first.refuses("rate", `{"rate":"18Mbps","confirm":true}`, http.StatusBadRequest, "could not take over")
	first.refuses("rate", `{"rate":"49Mbps"}`, http.StatusBadRequest, "cannot feed one viewer")
	first.refuses("rate", `{"rate":"1kbps"}`, http.StatusBadRequest, "must be from")
	first.control("rate", `{}`, http.StatusBadRequest)
	backup.refuses("rate", `{"rate":"1Mbps"}`, http.StatusBadRequest, "stands by")
	if code, _ := post(t, first.HTTP+"/control/rate", "", strings.NewReader(`{"rate":"1Mbps"}`)); code != http.StatusUnauthorized {
		t.Errorf("with no token it answered %d", code)
	}
	eventually(t, "the audience to be counted", func() bool { return first.rated().Origin.Watching == 1 })
	first.control("rate", `{"rate":"3Mbps"}`, http.StatusNoContent) // there is room, so it does not ask
	viewer.waitRate(3)
	first.control("rate", `{"rate":"1 mbps"}`, http.StatusNoContent)
	viewer.waitRate(1)
	backup.waitRate(1)
	playOn(t, 2, viewer)

	first.kill()
	backup.waitActing(true)
	if mbps := backup.rated().StreamMbps; mbps != 1 {
		t.Errorf("the backup took over at %v Mbps", mbps)
	}
	backup.control("rate", `{"rate":"1.5Mbps","confirm":true}`, http.StatusNoContent)
	viewer.waitRate(1.5)
	backup.kill()
	viewer.kill()

	for _, start := range []struct {
		flag string
		want float64
	}{{"2Mbps", 1}, {"4Mbps", 4}, {"2Mbps", 2}} {
		first = first.startAgain("--stream", start.flag)
		if mbps := first.rated().StreamMbps; mbps != start.want {
			t.Errorf("with --stream %s it started at %v Mbps, and not %v", start.flag, mbps, start.want)
		}
		first.stop()
	}
}

func TestARaiseThatEndsTheSmallPictureAsksFirst(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", "5Mbps", "--stream", "1Mbps", "--small", "500kbps")
	origin.refuses("rate", `{"rate":"4Mbps"}`, http.StatusConflict, "no room for the small picture")
	origin.control("rate", `{"rate":"4Mbps","confirm":true}`, http.StatusNoContent)
}
