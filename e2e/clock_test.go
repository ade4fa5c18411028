package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"umbra/lab/clockstream"
)

// publishClock sends the clock stream over RTMP. Extra output options override the usual ones.
func publishClock(t *testing.T, rtmpURL string, extra ...string) *process {
	t.Helper()
	return publishClockAs(t, append(extra, "-f", "flv", rtmpURL)...)
}

// publishClockAs encodes the clock stream to the given output.
func publishClockAs(t *testing.T, output ...string) *process {
	t.Helper()
	args := strings.Fields(clockstream.Input + " " + clockstream.Encoding)
	cmd := exec.Command(need(t, "ffmpeg"), append(args, output...)...)
	frames, err := cmd.StdinPipe()
	must(t, err)
	encoder := start(t, cmd)
	go clockstream.Write(frames)
	return encoder
}

// pictureLag is the age of the clock frame on the screen. With no frame it is hours.
func (p *page) pictureLag() time.Duration {
	p.t.Helper()
	return time.Millisecond * eval[time.Duration](p, "%s", clockstream.LagScript)
}
