//go:build unix

package e2e

import (
	"strings"
	"testing"
	"time"
)

// archivedShow starts an origin, three keepers and a viewer, and archives about so many seconds from each of the encoders.
func archivedShow(t *testing.T, seconds int, encoders ...[]string) (origin, viewer *node) {
	origin = startOrigin(t, "--listen", ownPort(t))
	startKeepers(t, origin, 3)
	viewer = startViewer(t, origin.Link, "--http", ownPort(t))
	for i, settings := range encoders {
		encoder := publish(t, origin.RTMPURL, settings...)
		eventually(t, "the show to be archived", func() bool {
			_, list := viewer.get("/archive/replay/replay.m3u8")
			return strings.Count(string(list), ".m4s") >= (i+1)*seconds
		})
		encoder.stop()
	}
	origin.waitState("source-idle")
	return origin, viewer
}

func TestTheReplayEndsAfterAChangeOfSize(t *testing.T) {
	t.Parallel()
	// An encoder that looks ahead sends its last seconds at once when it is stopped.
	lookAhead := []string{"-tune", "film", "-bf", "2"}
	origin, viewer := archivedShow(t, 3, lookAhead, append(lookAhead, "-vf", "scale=1280:720,setsar=1"))
	origin.control("end", "", 204)
	p := openPage(t, viewer.HTTP+"/browse")
	p.click("#play")
	eventually(t, "the replay to end", func() bool {
		return eval[bool](p, `(v => v.ended && v.videoHeight == 720)(document.querySelector("video"))`)
	})
}

func TestTheReplayOutlastsARestartOfUmbra(t *testing.T) {
	t.Parallel()
	origin, viewer := archivedShow(t, 9, nil)
	origin.control("end", "", 204)
	p := openPage(t, viewer.HTTP+"/browse")
	// The player keeps only 2 s in hand, as it would keep half a minute of a long show.
	eval[bool](p, `!!Object.assign(Hls.DefaultConfig, {maxBufferLength: 2, maxMaxBufferLength: 2})`)
	p.click("#play")
	video := func(property string) float64 {
		return eval[float64](p, `document.querySelector("video").%s || 0`, property)
	}
	eventually(t, "the replay to play", func() bool { return video("currentTime") > 2 })
	whole := video("duration")
	viewer.stop()
	p.waitText("show-detail", "umbra does not answer")
	stoppedAt := video("currentTime")
	viewer.restart()
	var resumedAt float64
	eventually(t, "the replay to go on", func() bool {
		resumedAt = video("played.length && document.querySelector('video').played.start(0)")
		return p.text("curtain") == "" && video("currentTime") > stoppedAt+1
	})
	if resumedAt > stoppedAt+0.3 || video("duration") < whole-0.5 || p.text("left-out") != "" {
		t.Errorf("it stopped at %v of %v s, went on at %v of %v s, and says %q", stoppedAt, whole, resumedAt, video("duration"), p.text("left-out"))
	}
}

func TestTheSpaceBarPausesAFreshPage(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("state", "Live")
	p.press(" ")
	p.waitText("state", "Paused")
	time.Sleep(time.Second)
	p.press(" ")
	p.waitText("state", "Live")
}
