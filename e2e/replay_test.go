//go:build unix

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// startArchiving starts an origin, three keepers and a viewer.
func startArchiving(t *testing.T) (origin, viewer *node) {
	origin = startOrigin(t)
	startKeepers(t, origin, 3)
	return origin, startViewer(t, origin.Link, "--http", ownPort(t))
}

func (n *node) waitReplay(segments int) {
	n.t.Helper()
	eventually(n.t, "the show to be archived", func() bool {
		_, list := n.get("/archive/replay/replay.m3u8")
		return strings.Count(string(list), ".m4s") >= segments
	})
}

// The second encoder's sound ends a second before its picture, as when one that looks ahead is stopped.
func TestTheReplayEndsAfterAChangeOfSize(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	large, err := media.Parse(mediatest.Encoded(t, "-s 1280x720 -b:v 500k -g 20 -bf 0 -ar 48000"))
	must(t, err)
	for _, data := range [][]byte{
		mediatest.Encoded(t, "-s 640x360 -b:v 500k -bf 0 -ar 48000 -t 1"),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Break: true, Video: large.Video[:20], Audio: large.Audio[:37]}),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Video: large.Video[20:40], Audio: large.Audio[37:41]}),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Video: large.Video[40:46]}),
	} {
		postBody(t, origin, "/source", fmt.Sprintf(`{"event":"chunk","size":%d}`+"\n%s", len(data), data))
		time.Sleep(time.Second)
	}
	viewer.waitReplay(4)
	p := openPage(t, viewer.HTTP+"/browse")
	p.click("#play")
	eventually(t, "the replay to end", func() bool {
		return eval[bool](p, `(v => v.ended && v.videoHeight == 720 && v.duration > 2.7)(document.querySelector("video"))`)
	})
}

func TestTheReplayOutlastsARestartOfUmbra(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	publish(t, origin.RTMPURL)
	viewer.waitReplay(9)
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
