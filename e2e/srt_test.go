//go:build unix

package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

func TestSRTLosesNothingWhileTheOriginIsFrozen(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "noise.ts")
	mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180:r=30,noise=alls=40:allf=t -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 30 -b:v 1700k -maxrate 1700k -bufsize 900k -t 9 "+file)
	origin := startOrigin(t, "--srt", anyPort)
	// The latency allows for a busy machine.
	encoder := start(t, ffmpeg(t, "-re -i "+file+" -c copy -f mpegts "+origin.SRTURL+"&latency=1000000"))
	eventually(t, "the encoder", func() bool { return strings.Contains(origin.stderr.String(), "encoder connected") })
	origin.signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	origin.signal(syscall.SIGCONT)
	if code := encoder.wait(); code != 0 {
		t.Errorf("the encoder exited with %d", code)
	}
	eventually(t, "the encoder to leave", func() bool { return strings.Contains(origin.stderr.String(), "encoder left") })
	if log := origin.stderr.String(); strings.Contains(log, "encoder-bad-frame") {
		t.Errorf("packets were lost:\n%s", log)
	}
}
