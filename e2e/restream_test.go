//go:build unix

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"umbra/internal/stream/media/mediatest"
)

// rtmpService stands for YouTube: ffmpeg's own RTMP server, which records one connection and exits.
type rtmpService struct {
	*process
	file string
}

func startRTMPService(t *testing.T, address string) rtmpService {
	file := filepath.Join(t.TempDir(), "received.flv")
	return rtmpService{start(t, ffmpeg(t, "-listen 1 -analyzeduration 100k -i "+address+" -c copy -flush_packets 1 "+file)), file}
}

func (s rtmpService) awaitPictures() {
	s.t.Helper()
	eventually(s.t, "the service to get pictures", func() bool {
		info, err := os.Stat(s.file)
		return err == nil && info.Size() > 10_000
	})
}

// colours waits until the copy hangs up. It returns the colours in the middle of its pictures, in order and without repeats.
func (s rtmpService) colours() (seen []string) {
	s.t.Helper()
	s.wait()
	pixels := mediatest.FFmpeg(s.t, nil, "-i "+s.file+" -an -vf crop=16:16,scale=1:1 -f rawvideo -pix_fmt rgb24 -")
	for pixel := range slices.Chunk(pixels, 3) {
		seen = append(seen, []string{"red", "green", "blue"}[slices.Index(pixel, slices.Max(pixel))])
	}
	return slices.Compact(seen)
}

// startDocumentedCopy runs the loop of docs/restream.md as it is written, but for its two addresses.
func startDocumentedCopy(t *testing.T, viewer *node, service string) {
	need(t, "curl")
	page, err := os.ReadFile("../docs/restream.md")
	must(t, err)
	loop := strings.TrimPrefix(strings.Split(string(page), "```")[3], "sh")
	cmd := exec.Command("sh", "-c", strings.NewReplacer("http://127.0.0.1:8090", viewer.HTTP, "RTMP-ADDRESS", service).Replace(loop))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	start(t, cmd)
	t.Cleanup(func() { syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
}

// The camera shows red before the break, blue during it, and green after it.
func TestTheDocumentedCopyToAnRTMPServiceLeavesOutABreak(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--small", "off")
	viewer := startViewer(t, origin.Link, "--max-upload", "100kbps")
	camera := func(colour, options string) *process {
		return start(t, ffmpeg(t, fmt.Sprintf("-re -f lavfi -i color=%s:s=160x120:r=10 -c:v libx264 -preset ultrafast -tune zerolatency -g 10 %s -f flv %s",
			colour, options, origin.RTMPURL)))
	}
	address := "rtmp://" + ownPort(t) + "/live2/key"
	service := startRTMPService(t, address)
	startDocumentedCopy(t, viewer, address)

	red := camera("red", "")
	service.awaitPictures()
	origin.control("end", "", 204)
	if got := service.colours(); !slices.Equal(got, []string{"red"}) {
		t.Errorf("before the break, the service got %v", got)
	}

	service = startRTMPService(t, address)
	red.stop()
	if code := camera("blue", "-t 5").wait(); code != 0 { // longer than the loop's pause, so that it tries during the break
		t.Fatalf("the camera exited with %d during the break", code)
	}
	origin.control("reopen", "", 204)
	camera("green", "")
	service.awaitPictures()
	origin.control("end", "", 204)
	if got := service.colours(); !slices.Equal(got, []string{"green"}) {
		t.Errorf("after the break, the service got %v", got)
	}
}
