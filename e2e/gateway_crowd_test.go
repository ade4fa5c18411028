//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/lab/knownbug"
)

// ffmpeg and mpv quit after 100 reloads with nothing new. They reload each second, unless the answers are slow.
func TestEveryPlayerBehindNginxIsSlowedWhileTheEncoderIsAway(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publish(t, origin.RTMPURL, "-s", "160x90")
	gateway := startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort))
	eventually(t, "a playlist", func() bool { return playlistStatus(t, gateway.Gateway) == http.StatusOK })
	front := startNginx(t, gateway, gateway) + "/live.m3u8"
	eventually(t, "a playlist in the cache", func() bool { return playlistStatus(t, front) == http.StatusOK })
	encoder.kill()
	gateway.waitState("source-idle")

	const players, seconds = 10, 10
	var reloads atomic.Int64
	var playing sync.WaitGroup
	for range players {
		playing.Go(func() {
			for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(time.Second) {
				if reloads.Add(1); playlistStatus(t, front) != http.StatusOK {
					t.Error("a playlist was refused")
				}
			}
		})
	}
	playing.Wait()
	var quick error
	if each := reloads.Load() / players; each > seconds/2 {
		quick = fmt.Errorf("each player reloaded %d times in %d s", each, seconds)
	}
	knownbug.Open(t, "Behind a cache that several players share, ffmpeg and mpv can quit if the encoder is away for over 100 s.", quick)
}
