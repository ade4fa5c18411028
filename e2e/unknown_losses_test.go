//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// losses returns chunks_lost and losses_unknown.
func (n *node) losses() (lost, unknown any) {
	var s struct {
		Archive struct{ Origin map[string]any }
	}
	n.getJSON("/status", &s)
	return s.Archive.Origin["chunks_lost"], s.Archive.Origin["losses_unknown"]
}

// The disk had taken none of the chunks, and no viewer returns to tell of them.
func TestAnOriginThatCannotKnowWhatAPowerCutTookDoesNotSayThatNothingIsLost(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	want := func(after, want string) {
		t.Helper()
		if got := fmt.Sprint(origin.losses()); got != want {
			t.Errorf("after %s, the lost chunks and the unknown times are %s, and not %s", after, got, want)
		}
	}
	origin.stop()
	origin = origin.restart()
	want("a stop", "0 0")

	viewer := startViewer(t, origin.Link)
	played := recordPlayed(t, viewer)
	feed(t, origin, 'a')
	played.waitFor(3)
	origin.kill()
	viewer.kill()
	must(t, os.RemoveAll(filepath.Join(origin.data, "archive", "spool")))
	origin = origin.restart()
	want("a power cut", "<nil> 1")
	origin.stop()
	origin = origin.restart()
	want("one more restart", "<nil> 1")
}

func TestAFileThatIsSentAtOnceIsNotCalledLiveAndAStopCountsItsRest(t *testing.T) {
	t.Parallel()
	const seconds = 600
	origin := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, origin.Link)
	mediatest.FFmpeg(t, nil, fmt.Sprint("-f lavfi -i color=s=32x32:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t ", seconds, " -f flv ", origin.RTMPURL))
	played := arrivals(t, viewer)
	eventually(t, "14 chunks", func() bool { return len(played()) >= 14 })
	if state := viewer.status().State; state != "behind" {
		t.Errorf("the viewer says %s of pictures that have waited for 12 s", state)
	}
	origin.stop()
	lost, unknown := origin.restart().losses()
	if counted, _ := lost.(float64); counted < seconds-60 || int(counted)+len(played()) > seconds+1 || unknown != 0. {
		t.Errorf("%d of %d s were played, %v count as lost, and %v times as unknown", len(played()), seconds, lost, unknown)
	}
	files, _ := filepath.Glob(filepath.Join(origin.data, "archive", "maybe-on-air", "*"))
	pictures := 0
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(t, err)
		pictures += len(media.EachPicture(data))
	}
	if counted, _ := lost.(float64); pictures < 5*(int(counted)-2) {
		t.Errorf("only %d pictures of those %v s are set aside", pictures, lost)
	}
}

func TestACrashAfterTheEndDoesNotHideTheVideoThatWaited(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, origin.Link)
	mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=32x32:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t 600 -f flv "+origin.RTMPURL)
	played := arrivals(t, viewer)
	eventually(t, "8 chunks", func() bool { return len(played()) >= 8 })
	origin.control("end", "", 204)
	origin.kill()
	if _, unknown := origin.restart().losses(); unknown != 1. {
		t.Errorf("%v times count as unknown", unknown)
	}
}

func TestAFileOnStandardInputIsLive(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "show.ts")
	mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=32x32:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t 600 "+path)
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	command := nodeCommand(t, "origin", "--rtmp", "off", "--stdin")
	command.Stdin = file
	viewer := startViewer(t, startNode(t, command).Link)
	played := arrivals(t, viewer)
	eventually(t, "14 chunks", func() bool { return len(played()) >= 14 })
	viewer.waitState("live")
}

func (n *node) waitLosses(want string) {
	n.t.Helper()
	eventually(n.t, "the lost chunks and the unknown times to be "+want, func() bool { return fmt.Sprint(n.losses()) == want })
}

func TestEachOriginRemembersTheOthersUnknownLosses(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	path := filepath.Join(backup.cmd.Args[slices.Index(backup.cmd.Args, first.Link)+2], "broadcast.json")
	eventually(t, "the note of the run", func() bool {
		record, _ := os.ReadFile(path)
		return bytes.Contains(record, []byte("unsettled"))
	})
	backup.kill()
	backup = backup.startAgain()
	first.waitLosses("<nil> 1")
	backup.stop()
	first.stop()
	first.restart().waitLosses("<nil> 1")

	must(t, os.Remove(path))
	backup.startAgain().waitLosses("<nil> 1")
}

// A disk that takes no write during a run leaves the record as the run before had left it.
func TestARunThatLeftNoNoteCountsAsUnknownOnceSomebodyShowsIt(t *testing.T) {
	t.Parallel()
	for name, witness := range map[string]func(*testing.T, *node){
		"a viewer": func(t *testing.T, origin *node) { recordPlayed(t, startViewer(t, origin.Link)).waitFor(2) },
		"keepers": func(t *testing.T, origin *node) {
			startKeepers(t, origin, 3)
			waitArchived(t, origin, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t, "--listen", ownPort(t))
			origin.stop()
			path := filepath.Join(origin.data, "broadcast.json")
			before, err := os.ReadFile(path)
			must(t, err)
			origin = origin.restart()
			feed(t, origin, 'a')
			witness(t, origin)
			origin.kill()
			must(t, os.WriteFile(path, before, 0o600))
			origin = origin.restart()
			eventually(t, "an unknown time", func() bool {
				_, unknown := origin.losses()
				return unknown == 1.
			})
		})
	}
}
