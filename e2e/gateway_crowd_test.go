//go:build unix

package e2e

// The documented web server in front of gateways.

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func fetchAs(t *testing.T, userAgent, url string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequest(http.MethodGet, url, nil)
	must(t, err)
	request.Header.Set("User-Agent", userAgent)
	response, err := (&http.Client{Timeout: patience}).Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

// ffmpeg and mpv quit after 100 reloads with nothing new. They reload after half the target duration.
func TestEveryFFmpegBehindNginxIsSlowedWhileTheEncoderIsAway(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publish(t, origin.RTMPURL, "-s", "160x90")
	gateway := startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort))
	front := startNginx(t, gateway, gateway) + "/live.m3u8"
	encoder.kill()
	target := func(userAgent string) (seconds int) {
		_, list := fetchAs(t, userAgent, front)
		_, rest, _ := strings.Cut(list, "TARGETDURATION:")
		fmt.Sscanf(rest, "%d", &seconds)
		return seconds
	}
	eventually(t, "ffmpeg to be told to reload more slowly", func() bool { return target("Lavf/61.7.100") > 2 })
	for range 10 {
		if mpv, other := target("libmpv"), target("Safari"); mpv <= 2 || other != 2 {
			t.Fatalf("mpv gets a target of %d s, and a browser one of %d s", mpv, other)
		}
	}
}

// fakeGateway answers with its name and the time. It takes so long over the small picture's playlist.
func fakeGateway(t *testing.T, name string, wait time.Duration) *node {
	n := &node{process: &process{t: t}}
	n.Gateway = serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/live-small.m3u8" {
			time.Sleep(wait)
		}
		w.Header().Set("Cache-Control", "public, max-age=1, stale-if-error=300")
		fmt.Fprint(w, name, " ", time.Now().UnixNano())
	}))
	return n
}

// While the origin is away, gateways answer only after 4 s.
func TestNginxWaitsForSlowGateways(t *testing.T) {
	t.Parallel()
	front := startNginx(t, fakeGateway(t, "first", 4*time.Second), fakeGateway(t, "second", 4*time.Second))
	status, first := fetchAs(t, "Safari", front+"/live-small.m3u8")
	if status != http.StatusOK {
		t.Fatalf("with nothing cached, nginx answers %d", status)
	}
	eventually(t, "a newer playlist than its copy", func() bool {
		_, next := fetchAs(t, "Safari", front+"/live-small.m3u8")
		return next != first
	})
}

// In a split, two gateways that are both well can follow different origins.
func TestNginxDoesNotMixTwoGatewaysThatBothAnswer(t *testing.T) {
	t.Parallel()
	front := startNginx(t, fakeGateway(t, "first", 0), fakeGateway(t, "second", 0))
	last, changes := "first", 0
	for range 5 {
		eventually(t, "a new playlist", func() bool {
			_, next := fetchAs(t, "Safari", front+"/live.m3u8")
			if next[0] != last[0] {
				changes++
			}
			isNew := next != last
			last = next
			return isNew
		})
	}
	if changes > 2 { // a stall of this computer can pass for a failure
		t.Errorf("a player was moved between the gateways %d times in 5 reloads", changes)
	}
}
