//go:build unix

package e2e

// How the origin makes the small picture, as seen by a viewer that has chosen it.

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// followSmall returns the small chunks that a viewer plays from now on.
func followSmall(t *testing.T, page string) <-chan []byte {
	request, _ := http.NewRequestWithContext(t.Context(), "GET", page+"/played?pictures=all", nil)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	chunks := make(chan []byte, 1000)
	go func() {
		defer response.Body.Close()
		in := record.NewReader(response.Body)
		for line, err := in.Next(); err == nil; line, err = in.Next() {
			data, err := io.ReadAll(in)
			if err == nil && line.Event == record.Chunk && line.Picture == chunk.Small {
				chunks <- data
			}
		}
	}()
	return chunks
}

// nextSmall waits for a chunk that can be decoded by itself.
func nextSmall(t *testing.T, chunks <-chan []byte) []byte {
	t.Helper()
	for timeout := time.After(patience); ; {
		select {
		case data := <-chunks:
			content, err := media.Parse(data)
			must(t, err)
			if content.Settings != nil {
				return data
			}
		case <-timeout:
			t.Fatal("no small chunk with a keyframe came")
		}
	}
}

// waitSmallOf waits for a small chunk that has sound, and a telescope's picture.
func waitSmallOf(t *testing.T, chunks <-chan []byte, telescope int) {
	t.Helper()
	eventually(t, fmt.Sprint("the small picture of telescope ", telescope+1), func() bool {
		data := nextSmall(t, chunks)
		content, _ := media.Parse(data)
		pixel := mediatest.FFmpeg(t, mediatest.Export(t, data), "-i pipe:0 -frames:v 1 -vf scale=2:2 -pix_fmt rgb24 -f rawvideo -")
		return len(content.Audio) > 0 && fmt.Sprintf("%02x%02x%02x", pixel[0]/128*255, pixel[1]/128*255, pixel[2]/128*255) == telescopeColours[telescope]
	})
}

func (n *node) waitSmallPicture(state string, mbps float64) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("the small picture to be ", state, " at ", mbps, " Mbps"), func() bool {
		var s struct {
			Small httpapi.SmallPicture `json:"small_picture"`
		}
		n.getJSON("/status", &s)
		return s.Small.State == state && s.Small.Mbps == mbps
	})
}

func TestTheSmallPictureFollowsTheProgramme(t *testing.T) {
	t.Parallel()
	origin, encoders := startTelescopes(t, "east,west")
	viewer := startViewer(t, origin.Link, "--save-data")
	small := followSmall(t, viewer.HTTP)
	waitSmallOf(t, small, 0)
	encoders[0].kill() // the other has another size
	waitSmallOf(t, small, 1)

	origin.control("end", "", http.StatusNoContent)
	origin.waitState("ended")
	encoders[1].kill()
	origin.control("reopen", "", http.StatusNoContent)
	start(t, exec.Command(encoders[0].cmd.Path, encoders[0].cmd.Args[1:]...))
	waitSmallOf(t, small, 0)
}

func TestAnOriginWithoutFFmpegThinsTheSmallPictureAndSaysSo(t *testing.T) {
	t.Parallel()
	programs := t.TempDir()
	cmd := nodeCommand(t, "origin", "--rtmp", anyPort)
	cmd.Env = append(cmd.Env, "PATH="+programs)
	origin := startNode(t, cmd)
	eventually(t, "a warning before the show", func() bool { return origin.warns("small-thinned") })
	publish(t, origin.RTMPURL, "-vf", "scale=160:90,drawbox=c=red:t=fill", "-b:a", "32k")
	small := followSmall(t, startViewer(t, origin.Link, "--save-data").HTTP)
	waitSmallOf(t, small, 0)
	origin.waitSmallPicture("thinned", 0.3)

	must(t, os.Symlink(need(t, "false"), filepath.Join(programs, "ffmpeg")))
	eventually(t, "the warning to tell of an ffmpeg that fails", func() bool {
		return strings.Contains(fmt.Sprint(origin.status().Warnings), "ffmpeg failed")
	})
	origin.control("rate", `{"rate":"400kbps"}`, http.StatusNoContent)
	origin.waitSmallPicture("thinned", 0.2)

	origin.control("end", "", http.StatusNoContent)
	eventually(t, "the warning to go at the end", func() bool { return !origin.warns("small-thinned") })
}

func TestASourceWithoutVideoHasASmallPictureOnlyIfItSendsOne(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	postBody(t, origin, "/source", chunkRecord(100))
	origin.waitSmallPicture("off", 0)

	small := followSmall(t, startViewer(t, origin.Link, "--save-data").HTTP)
	eventually(t, "the source's small chunk", func() bool {
		postBody(t, origin, "/source", `{"event":"chunk","picture":"small","size":4}`+"\ntiny"+chunkRecord(100))
		select {
		case data := <-small:
			return string(data) == "tiny"
		case <-time.After(time.Second):
			return false
		}
	})
}

func TestTheSmallPictureOutlivesTheFirstOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	viewer := startViewer(t, first.Link, "--save-data")
	nextSmall(t, followSmall(t, viewer.HTTP))
	eventually(t, "the backup to be ready", func() bool { return backup.pair().Ready })
	first.kill()
	backup.waitActing(true)
	small := followSmall(t, viewer.HTTP)
	for range 2 {
		mediatest.FFmpeg(t, mediatest.Export(t, nextSmall(t, small)), "-xerror -i pipe:0 -f null -")
	}
}

func TestSavingDataSurvivesATakeoverByAnOriginWithNoSmallPicture(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t, "--small", "off")
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	viewer := startViewer(t, first.Link, "--save-data")
	nextSmall(t, followSmall(t, viewer.HTTP))
	eventually(t, "the viewer to give the full picture up", func() bool { return viewer.status().State != "live" })
	eventually(t, "the backup to be ready", func() bool { return backup.pair().Ready })
	first.kill()
	viewer.waitState("live")
}
