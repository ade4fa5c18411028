//go:build unix

package e2e

// From a real encoder, through the tree, to what ffmpeg decodes.

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"umbra/internal/play/record"
	"umbra/internal/stream/media/mediatest"
	"umbra/lab/clockstream"
)

func ffmpeg(t *testing.T, args string) *exec.Cmd {
	return exec.Command(need(t, "ffmpeg"), strings.Fields("-nostdin -loglevel error "+args)...)
}

// inputs are the ways into an origin. Each starts one, with the encoder that the function makes
// from ffmpeg's output options.
var inputs = map[string]func(t *testing.T, encoder func(output string) *exec.Cmd, args ...string) *node{
	"RTMP": func(t *testing.T, encoder func(string) *exec.Cmd, args ...string) *node {
		origin := startOrigin(t, args...)
		start(t, encoder("-f flv "+origin.RTMPURL))
		return origin
	},
	"SRT": func(t *testing.T, encoder func(string) *exec.Cmd, args ...string) *node {
		origin := startOrigin(t, append(args, "--srt", anyPort)...)
		start(t, encoder("-f mpegts "+origin.SRTURL))
		return origin
	},
	"stdin": func(t *testing.T, encoder func(string) *exec.Cmd, args ...string) *node {
		r, w, err := os.Pipe()
		must(t, err)
		defer r.Close()
		defer w.Close()
		reader, writer := nodeCommand(t, "origin", append(args, "--rtmp", "off", "--stdin")...), encoder("-f mpegts -")
		reader.Stdin, writer.Stdout = r, w
		origin := startNode(t, reader)
		start(t, writer)
		return origin
	},
}

func TestFramesThreeHopsDownAreTheEncoders(t *testing.T) {
	t.Parallel()
	// The field's good stream, B-frames and all. It is encoded once, so that its frames are known.
	file := filepath.Join(t.TempDir(), "source.mp4")
	mediatest.FFmpeg(t, nil, strings.Replace(goodStream, "-tune zerolatency", "-bf 3", 1)+" -t 10 "+file)
	source := mediatest.Hashes(string(mediatest.FFmpeg(t, nil, "-i "+file+" "+mediatest.HashOutput)))

	for name, startInput := range inputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startInput(t, func(output string) *exec.Cmd {
				return ffmpeg(t, "-re -stream_loop -1 -i "+file+" -c copy "+output)
			}, "--upload", oneSlot)
			_, viewer := startThreeHops(t, origin)
			// The viewer may have begun on the small picture, whose seconds stay in its playlist for a while.
			played := arrivals(t, viewer)
			eventually(t, "a playlist's worth of the full picture", func() bool {
				return len(slices.DeleteFunc(played(), func(a arrival) bool { return len(a.data) == 0 })) >= 10
			})

			const frames = 150
			decoders := map[string]*process{}
			for _, path := range []string{"/live.m3u8", "/live.ts"} {
				decoders[path] = start(t, ffmpeg(t, fmt.Sprintf("-i %s%s -frames:v %d %s", viewer.HTTP, path, frames, mediatest.HashOutput)))
			}
			for path, decoder := range decoders {
				code, got := decoder.wait(), mediatest.Hashes(decoder.stdout.String())
				if code != 0 || len(got) != frames {
					t.Fatalf("%s: ffmpeg exited with %d after %d frames", path, code, len(got))
				}
				first := slices.Index(source, got[0])
				if first < 0 || !slices.Equal(got, slices.Concat(source, source)[first:first+frames]) {
					t.Errorf("%s: the frames from the encoder's number %d on are not the encoder's", path, first)
				}
			}
			if depth := viewer.status().Depth; depth != 3 {
				t.Errorf("the viewer ended at depth %d", depth)
			}
		})
	}
}

// arrival is a chunk of /played, or a gap if it has no data.
type arrival struct {
	at   time.Time
	data []byte
}

// arrivals follows /played, and returns a function that gives what has come so far.
func arrivals(t *testing.T, viewer *node) func() []arrival {
	request, _ := http.NewRequestWithContext(t.Context(), "GET", viewer.HTTP+"/played", nil)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	var mu sync.Mutex
	var all []arrival
	go func() {
		defer response.Body.Close()
		in := record.NewReader(response.Body)
		for line, err := in.Next(); err == nil; line, err = in.Next() {
			if data, err := io.ReadAll(in); err == nil && line.Event != record.State {
				mu.Lock()
				all = append(all, arrival{time.Now(), data})
				mu.Unlock()
			}
		}
	}()
	return func() []arrival {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

// The lag here is from the making of a chunk's first picture, before the encoder, to the chunk's
// last byte at /played. Its last picture is made 0.967 s after the first, so that is the floor.
func TestLagFromTheCameraToPlayed(t *testing.T) {
	t.Parallel()
	for name, startInput := range inputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startInput(t, func(output string) *exec.Cmd { return noisyClock(t, output) })
			viewer := startViewer(t, origin.Link)
			viewer.waitState("live")
			const settling, counted = 3, 10
			played := arrivals(t, viewer)
			eventually(t, "chunks", func() bool { return len(played()) >= settling+counted })
			var lags []time.Duration
			for _, c := range played()[settling:][:counted] {
				if len(c.data) == 0 {
					t.Fatal("a chunk was lost")
				}
				lags = append(lags, clockAge(t, mediatest.FFmpeg(t, c.data, "-i pipe:0 -frames:v 1 -c:v png -f image2pipe -"), c.at))
			}
			slices.Sort(lags)
			t.Logf("lag: least %v, median %v, worst %v", lags[0], lags[counted/2], lags[counted-1])
			if lags[counted/2] > pictureTarget {
				t.Errorf("the lag is %v", lags[counted/2])
			}
		})
	}
}

// noisyClock prepares an encoder of the clock stream, with enough noise to fill 2 Mbps.
func noisyClock(t *testing.T, output string) *exec.Cmd {
	_, settings, _ := strings.Cut(goodStream, "-f lavfi -i sine")
	cmd := ffmpeg(t, fmt.Sprintf("-probesize 32 -f rawvideo -pix_fmt gray -s %dx%d -r %d -i - -f lavfi -i sine%s -vf noise=alls=20:allf=t %s",
		clockstream.Bits*clockstream.BarWidth, clockstream.Height, clockstream.FPS, settings, output))
	frames, err := cmd.StdinPipe()
	must(t, err)
	go clockstream.Write(frames)
	return cmd
}

func TestAFrozenEncoderIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	frozen := publish(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	frozen.signal(syscall.SIGSTOP)
	viewer.waitState("source-idle")

	publish(t, origin.RTMPURL)
	viewer.waitState("live")
	if !origin.warns("encoder-takeover") {
		t.Errorf("the operator was told only %+v", origin.status().Warnings)
	}
	frozen.signal(syscall.SIGCONT)
	if frozen.wait() == 0 {
		t.Error("the old encoder was not cut off")
	}
}

func TestAnEncoderOverItsRateNeverFloodsTheTree(t *testing.T) {
	t.Parallel()
	const noise = "-f lavfi -i color=gray:s=320x180:r=30 -c:v libx264 -preset ultrafast -pix_fmt yuv420p "
	for name, tc := range map[string]struct {
		settings string
		advice   map[string]string // by code
	}{
		"OBS's defaults": {"-vf noise=alls=80:allf=t -b:v 6000k -maxrate 6000k -bufsize 6000k -g 250",
			map[string]string{"encoder-bitrate": "Video Bitrate to 1800 Kbps", "encoder-keyframes": "Keyframe Interval to 1 s"}},
		"no ceiling at totality": {`-vf noise=alls=80:allf=t:enable=gte(t\,8) -b:v 2000k -g 30`,
			map[string]string{"encoder-burst": "-maxrate 1800k"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			encoder := publish(t, origin.RTMPURL)
			viewer := startViewer(t, origin.Link)
			viewer.waitState("live")
			played, began := arrivals(t, viewer), time.Now()
			encoder.kill()
			encoder = start(t, ffmpeg(t, "-re "+noise+tc.settings+" -t 12 -f flv "+origin.RTMPURL))
			for code, advice := range tc.advice {
				eventually(t, "the warning "+code, func() bool { return origin.warns(code) })
				eventually(t, advice+" in the log", func() bool { return strings.Contains(origin.stderr.String(), advice) })
			}
			encoder.wait()

			// Once the encoder is put right, the stream goes on after a gap.
			publish(t, origin.RTMPURL)
			eventually(t, "a chunk after a gap", func() bool {
				all := played()
				return slices.ContainsFunc(all, func(a arrival) bool { return len(a.data) == 0 }) && len(all[len(all)-1].data) > 0
			})
			size := 0
			for _, a := range played() {
				size += len(a.data)
			}
			const perSecond, burstSeconds = 1.1 * 2e6 / 8, 4
			if budget := perSecond * (time.Since(began).Seconds() + burstSeconds); float64(size) > budget {
				t.Errorf("the viewer got %d bytes, and the budget was %.0f", size, budget)
			}
		})
	}
}
