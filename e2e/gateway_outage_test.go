//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/lab/clockstream"
)

func playlistStatus(t *testing.T, url string) int {
	response, err := (&http.Client{Timeout: patience}).Get(url)
	must(t, err)
	response.Body.Close()
	return response.StatusCode
}

func startTwoGateways(t *testing.T, origin *node) (gateways [2]*node, front string) {
	publish(t, origin.RTMPURL, "-s", "160x90")
	for i := range gateways {
		gateways[i] = startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort))
	}
	for _, g := range gateways {
		eventually(t, "a playlist", func() bool { status := playlistStatus(t, g.Gateway); return status == http.StatusOK })
	}
	return gateways, startNginx(t, gateways[0], gateways[1]) + "/live.m3u8"
}

// Players quit at the first refusal.
func TestNoPlaylistIsRefusedBehindNginxWhileTheOriginIsAway(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	gateways, front := startTwoGateways(t, origin)
	origin.kill()
	for _, g := range gateways {
		g.waitState("behind")
	}
	for range 3 {
		if status := playlistStatus(t, front); status != http.StatusOK {
			t.Fatalf("nginx answers %d", status)
		}
		time.Sleep(2 * time.Second) // longer than nginx keeps a playlist
	}
}

func TestNginxStopsAskingAGatewayThatHangs(t *testing.T) {
	t.Parallel()
	gateways, front := startTwoGateways(t, startOrigin(t))
	gateways[0].signal(syscall.SIGSTOP)
	defer gateways[0].signal(syscall.SIGCONT)
	// Each request that goes to the frozen gateway takes nginx's whole timeout.
	const nginxTimeout, requests = 3 * time.Second, 8
	waited := 0
	for range requests {
		time.Sleep(2 * time.Second)
		began := time.Now()
		if status := playlistStatus(t, front); status != http.StatusOK {
			t.Fatalf("nginx answers %d", status)
		} else if time.Since(began) >= nginxTimeout {
			waited++
		}
	}
	if waited > requests/2 {
		t.Errorf("%d of %d requests went to the gateway that hangs", waited, requests)
	}
}

func TestAGatewayAtItsMonthlyCapRefusesItsPlaylist(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL, "-vf", "noise=alls=40:allf=t", "-b:v", "1500k", "-maxrate", "1500k", "-bufsize", "1500k")
	gateway := startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort, "--monthly-cap", "10MB"))
	time.Sleep(20 * time.Second) // the stream needs 40 s to reach the cap, which is nearly all of one wait
	gateway.waitState("resting")
	eventually(t, "the playlist to be refused", func() bool {
		status := playlistStatus(t, gateway.Gateway)
		return status == http.StatusServiceUnavailable
	})
}

// -max_reload 3 is the default of ffmpeg 6, and of some builds of 4, 5 and 7.
func TestAnImpatientFFmpegOutlastsARestartOfTheEncoder(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publishClock(t, origin.RTMPURL, "-g", "30")
	gateway := startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort))
	eventually(t, "a playlist", func() bool { return playlistStatus(t, gateway.Gateway) == http.StatusOK })
	var recordings []string
	for _, playlist := range []string{gateway.Gateway, startViewer(t, origin.Link).HTTP + "/live.m3u8"} {
		recording := filepath.Join(t.TempDir(), "show.gray")
		start(t, exec.Command(need(t, "ffmpeg"), strings.Fields(fmt.Sprintf("-nostdin -loglevel error -max_reload 3 -i %s %s -flush_packets 1 %s", playlist, clockBars, recording))...))
		recordings = append(recordings, recording)
	}
	awaitNewPictures := func() {
		since := time.Now()
		for _, recording := range recordings {
			eventually(t, "the recording to go on", func() bool {
				bars, _ := os.ReadFile(recording)
				whole := len(bars) - len(bars)%clockstream.Bits
				return eachFrameOnce(bars[max(0, whole-clockstream.Bits):whole], since) == ""
			})
		}
	}
	awaitNewPictures()
	encoder.kill()
	gateway.waitState("source-idle")
	time.Sleep(10 * time.Second) // longer than two slow answers
	publishClock(t, origin.RTMPURL, "-g", "30")
	awaitNewPictures()
}
