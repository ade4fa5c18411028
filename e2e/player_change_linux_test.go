package e2e

// Changes between the full and the small picture, as ffmpeg, mpv and VLC show and sound them.

import (
	"bytes"
	"cmp"
	"image/png"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// soundToStdout are the options with which each player writes its samples to standard output. mpv writes each frame's loudness instead.
// They also keep the pictures tiny: the test must read 140 a second, and the race detector makes each pixel slow.
// Without setsar, mpv would stretch them back to their shape.
var soundToStdout = map[string]string{
	"ffmpeg": "-ac 1 -ar 8000 -flush_packets 1 -f s16le - -s 96x2",
	"mpv":    "--af=lavfi=[astats=metadata=1:reset=1,ametadata=print:key=lavfi.astats.Overall.RMS_level:file=-:direct=1] --vf=scale=96:2,setsar=1",
	"vlc":    "--aout afile --audiofile-file - --no-audiofile-wav --audiofile-channels 1 --scene-width 96 --scene-height 2",
}

// heard returns a figure that rises only while the player sounds something.
func (s *screen) heard() int {
	out := s.stdout.String()
	if strings.HasPrefix(s.name, "mpv") {
		return strings.Count(out, "RMS_level=") - strings.Count(out, "RMS_level=-inf")
	}
	return len(out) - strings.Count(out, "\x00")
}

// saved lists the player's pictures. A listing that is made while the player writes can have a picture and lack the one before.
// So the first listing only says where the second one ends.
func (s *screen) saved() []string {
	pattern := filepath.Join(s.dir, "*.png")
	first, _ := filepath.Glob(pattern)
	second, _ := filepath.Glob(pattern)
	return slices.DeleteFunc(second, func(name string) bool { return len(first) == 0 || name > first[len(first)-1] })
}

// takeFrames returns and deletes the whole pictures that the player has saved.
func (s *screen) takeFrames() (frames []drawn) {
	began, files := time.Now(), s.saved()
	for i, name := range files {
		if time.Since(began) > patience {
			s.t.Fatalf("in %v, the test could read only %d of the %d pictures of %s", patience, i, len(files), s.name)
		}
		info, err := os.Stat(name)
		must(s.t, err)
		picture, err := os.ReadFile(name)
		must(s.t, err)
		frame, err := png.Decode(bytes.NewReader(picture))
		if err == nil {
			at := info.ModTime()
			frames = append(frames, drawn{At: at.UnixMilli(), Made: at.Add(-frameAge(frame, at)).UnixMilli(), Position: float64(at.UnixMilli())})
			os.Remove(name)
		}
	}
	slices.SortStableFunc(frames, func(a, b drawn) int { return cmp.Compare(a.At, b.At) }) // VLC numbers them anew at each size
	return frames
}

// watchScreens returns each player's frames until it shows one that is made after the call, and has sounded something since.
func watchScreens(t *testing.T, screens []*screen) map[*screen][]drawn {
	t.Helper()
	frames, heard, since := map[*screen][]drawn{}, map[*screen]int{}, time.Now().UnixMilli()
	for _, s := range screens {
		eventually(t, s.name+" to show a new picture", func() bool {
			for _, s := range screens {
				frames[s] = append(frames[s], s.takeFrames()...)
			}
			return len(frames[s]) > 0 && frames[s][len(frames[s])-1].Made > since
		})
		heard[s] = s.heard()
	}
	for _, s := range screens {
		eventually(t, s.name+" to have sound", func() bool { return s.heard() > heard[s] })
	}
	return frames
}

type showing struct{ Picture, Why, State string }

func (n *node) showing() showing {
	n.t.Helper()
	var s struct{ Showing showing }
	n.getJSON("/status", &s)
	return s.Showing
}

func (n *node) waitShowing(picture, why string) {
	n.t.Helper()
	eventually(n.t, "the "+picture+" picture", func() bool {
		return n.showing() == showing{picture, why, "live"}
	})
}

// It runs beside no other test. Whenever VLC is late it leaves out pictures that others need, and their clocks then read as before the show.
func TestPlayersPlayThroughChangesOfPicture(t *testing.T) {
	began := time.Now()
	for _, method := range []string{"encoded", "thinned"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			viewer := startViewer(t, startTwoPictures(t, method).Link, "--save-data")
			viewer.waitShowing("small", "saving-data")
			var screens []*screen
			for player, sound := range soundToStdout {
				for _, path := range []string{"/live.ts", "/live.m3u8"} {
					screens = append(screens, startScreen(t, player, viewer.HTTP+path, sound))
				}
			}
			watchScreens(t, screens)
			for _, step := range []struct{ body, picture, why string }{{`{"on":false}`, "full", ""}, {`{"on":true}`, "small", "saving-data"}} {
				viewer.control("save-data", step.body, http.StatusNoContent)
				viewer.waitShowing(step.picture, step.why)
				for s, frames := range watchScreens(t, screens) {
					if !onQuietMachine && strings.HasPrefix(s.name, "vlc") {
						frames = slices.DeleteFunc(frames, func(f drawn) bool { return f.Made < began.UnixMilli() })
					}
					checkChange(t, s.name+" to the "+step.picture+" picture", frames, method)
				}
			}
			for _, said := range []string{"playing the small picture", "you chose to save data", "playing the full picture"} {
				eventually(t, "the terminal to say "+said, func() bool { return strings.Contains(viewer.stderr.String(), said) })
			}
		})
	}
}
