//go:build unix

package e2e

// ffmpeg, mpv and VLC, each saving what it shows of the clock stream as PNG files.

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/lab/clockstream"
)

var players = map[string]string{
	"ffmpeg": "-nostdin -loglevel warning -i URL -fps_mode passthrough -enc_time_base 1:90000 %08d.png",
	// This output never drops a picture, so they are saved small: a busy machine would make mpv late.
	"mpv": "--no-config --msg-level=all=warn --ao=null --vf=scale=192:16 --vo=image --vo-image-format=png --vo-image-png-compression=1 URL",
	"vlc": "--intf dummy --no-dbus --aout dummy --vout dummy --avcodec-hw none " +
		"--video-filter scene --scene-format png --scene-ratio 3 --scene-path . URL",
}

// screen is a running player.
type screen struct {
	*process
	name, dir string
}

func startScreen(t *testing.T, player, url string, options ...string) *screen {
	// Not t.TempDir, whose parent only its owner may enter.
	dir, err := os.MkdirTemp("", "umbra-screen-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	cmd := exec.Command(need(t, player), strings.Fields(strings.Replace(players[player], "URL", url+" "+strings.Join(options, " "), 1))...)
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir}
	if os.Geteuid() == 0 { // VLC runs only as an ordinary user
		const nobody = 65534
		must(t, os.Chown(dir, nobody, nobody))
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return &screen{start(t, cmd), player + " on " + filepath.Base(url), dir}
}

// shown returns when the latest whole picture was shown, and how old it was then. It deletes those before.
func (s *screen) shown() (at time.Time, lag time.Duration) {
	files, _ := filepath.Glob(filepath.Join(s.dir, "*.png"))
	if len(files) < 2 {
		return time.Time{}, 0
	}
	for _, old := range files[:len(files)-2] {
		os.Remove(old)
	}
	info, err := os.Stat(files[len(files)-2])
	must(s.t, err)
	picture, err := os.ReadFile(files[len(files)-2])
	must(s.t, err)
	return info.ModTime(), clockAge(s.t, picture, info.ModTime())
}

// clockAge reads a PNG of the clock stream, and returns how old it is at the given time.
func clockAge(t *testing.T, picture []byte, at time.Time) time.Duration {
	t.Helper()
	frame, err := png.Decode(bytes.NewReader(picture))
	must(t, err)
	return frameAge(frame, at)
}

// frameAge returns how old a frame of the clock stream is at the given time.
func frameAge(frame image.Image, at time.Time) time.Duration {
	var made int64
	size := frame.Bounds().Size()
	for bit := range clockstream.Bits {
		if color.GrayModel.Convert(frame.At((2*bit+1)*size.X/(2*clockstream.Bits), size.Y/2)).(color.Gray).Y > 128 {
			made |= 1 << bit
		}
	}
	return time.Duration((at.UnixMilli()-made)&(1<<clockstream.Bits-1)) * time.Millisecond
}

// waitPlaying waits until each screen shows, within the promised lag, a picture that was made some
// seconds after the call: so it has not only resumed, but kept going.
func waitPlaying(t *testing.T, screens []*screen, after string) {
	t.Helper()
	since := time.Now().Add(4 * time.Second)
	defer func() {
		for _, s := range screens {
			at, lag := s.shown()
			t.Logf("after %s, %s lags by %v (%v ago)", after, s.name, lag, time.Since(at).Round(time.Millisecond))
		}
	}()
	for _, s := range screens {
		eventually(t, s.name+" to play after "+after, func() bool {
			if s.exited() {
				t.Fatalf("%s exited after %s", s.name, after)
			}
			at, lag := s.shown()
			return at.Add(-lag).After(since) && lag < livePromise
		})
	}
}

// It runs beside no other test. VLC on HLS starts over 5 s from live, and adds for good each moment that it has to wait for a processor.
func TestPlayersPlayThroughFaults(t *testing.T) {
	for fault, cause := range map[string]func(t *testing.T, origin, viewer *node, encoder *process){
		"a gap": func(t *testing.T, _, viewer *node, _ *process) {
			viewer.signal(syscall.SIGSTOP)
			time.Sleep(livePromise + 2*time.Second)
			viewer.signal(syscall.SIGCONT)
			eventually(t, "a gap", func() bool {
				var s struct{ Player struct{ Gaps int } }
				viewer.getJSON("/status", &s)
				return s.Player.Gaps > 0
			})
		},
		"a stall": func(_ *testing.T, _, viewer *node, _ *process) { // too short for a gap
			viewer.signal(syscall.SIGSTOP)
			time.Sleep(5800 * time.Millisecond)
			viewer.signal(syscall.SIGCONT)
		},
		"an encoder restart": func(t *testing.T, origin, viewer *node, encoder *process) {
			encoder.kill()
			viewer.waitState("source-idle")
			publishClock(t, origin.RTMPURL)
		},
		"new settings": func(t *testing.T, origin, _ *node, _ *process) {
			publishClock(t, origin.RTMPURL, "-vf", "scale=768:432", "-bf", "2", "-an")
		},
		"an origin restart": func(t *testing.T, origin, viewer *node, encoder *process) {
			origin.kill()
			encoder.kill()
			viewer.waitState("behind")
			publishClock(t, origin.restart().RTMPURL)
		},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t, "--listen", ownPort(t))
			encoder := publishClock(t, origin.RTMPURL)
			viewer := startViewer(t, origin.Link)
			var screens []*screen
			for _, player := range []string{"ffmpeg", "mpv", "vlc"} {
				screens = append(screens, startScreen(t, player, viewer.HTTP+"/live.ts"), startScreen(t, player, viewer.HTTP+"/live.m3u8"))
			}
			waitPlaying(t, screens, "the start")
			cause(t, origin, viewer, encoder)
			waitPlaying(t, screens, fault)
		})
	}
}
