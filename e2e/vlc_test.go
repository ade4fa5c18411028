//go:build unix

package e2e

import (
	"strings"
	"testing"
	"time"
)

// VLC shows grey each time that it runs dry and resets its clock. On too short a playlist it does so every few seconds.
// The test runs beside no other, since VLC does the same if it has to wait for a processor.
func TestVLCDoesNotRunDryOnHLSWithAKeyframeEverySecond(t *testing.T) {
	origin := startOrigin(t)
	viewer := startViewer(t, origin.Link)
	publishClock(t, origin.RTMPURL, "-g", "30")
	eventually(t, "a whole playlist", func() bool {
		var s struct{ Encoder struct{ Chunks int } }
		origin.getJSON("/status", &s)
		return s.Encoder.Chunks > 9
	})
	var screens []*screen
	for range 3 {
		screens = append(screens, startScreen(t, "vlc", viewer.HTTP+"/live.m3u8"))
		time.Sleep(time.Second / 3) // each reloads at another point of a second
	}
	waitPlaying(t, screens, "the start")
	time.Sleep(15 * time.Second)
	resets := 0
	for _, s := range screens {
		resets += strings.Count(s.stderr.String(), "is called too late")
	}
	if resets >= len(screens) {
		t.Errorf("%d players reset their clocks %d times", len(screens), resets)
	}
}
