package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/lacking"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
)

// startWatchingKeepers starts three viewers that lend disk, and records what each plays.
func startWatchingKeepers(t *testing.T, origin *node) (played []*recording) {
	for range 3 {
		played = append(played, recordPlayed(t, startViewer(t, origin.Link, "--keep", "1GB")))
	}
	return played
}

type originArchive struct {
	Keepers  int
	CaughtUp bool `json:"caught_up"`
	Origin   struct {
		Waiting  int `json:"chunks_waiting"`
		Lost     int `json:"chunks_lost"`
		Dropped  int `json:"chunks_dropped"`
		Archived int `json:"chunks_archived"`
	}
}

func (n *node) originArchive() originArchive {
	var s struct{ Archive originArchive }
	n.getJSON("/status", &s)
	return s.Archive
}

// awaitArchived waits until the archive lists every chunk that has been played so far.
func awaitArchived(t *testing.T, origin *node, recordings []*recording) {
	t.Helper()
	missing := map[uint64]bool{}
	for _, r := range recordings {
		for _, c := range r.all() {
			missing[c.seq] = true
		}
	}
	defer func() {
		if len(missing) > 0 {
			t.Errorf("played, and not archived: %v", missing)
		}
	}()
	eventually(t, "the origin to know its keepers", func() bool { return origin.originArchive().Keepers >= 3 })
	eventually(t, "what was played to be archived", func() bool {
		var list struct{ Items []struct{ Seq uint64 } }
		origin.awaitList("/archive/items?stream=1&limit=1000", &list)
		for _, item := range list.Items {
			delete(missing, item.Seq)
		}
		return len(missing) == 0 && origin.originArchive().Origin.Waiting == 0
	})
	if lost := origin.originArchive().Origin.Lost; lost != 0 {
		t.Errorf("the origin counts %d chunks as lost", lost)
	}
}

// killAfterAChunk feeds the origin until viewers play it. Then it sends one more chunk, and kills
// the origin so long after the last byte. With no delay it waits for the first viewer to play that chunk.
func killAfterAChunk(t *testing.T, origin *node, recordings []*recording, delay time.Duration) (wasPlayed func() bool) {
	body, source := io.Pipe()
	defer source.Close()
	go func() {
		request, _ := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/source", body)
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	send := func() {
		content := testChunk('a', time.Now())
		record.WriteSourceLine(source, len(content))
		source.Write(content[:len(content)-100])
		time.Sleep(500 * time.Millisecond)
		source.Write(content[len(content)-100:])
	}
	playedSince := func(since time.Time) (viewers int) {
		for _, r := range recordings {
			if slices.ContainsFunc(r.all(), func(c playedChunk) bool { return !c.made.Before(since) }) {
				viewers++
			}
		}
		return viewers
	}
	began := time.Now()
	eventually(t, "all to play this run", func() bool { send(); return playedSince(began) == len(recordings) })
	last := time.Now()
	send()
	for time.Sleep(delay); delay == 0 && playedSince(last) == 0 && time.Since(last) < 3*time.Second; {
		time.Sleep(50 * time.Microsecond)
	}
	origin.kill()
	return func() bool {
		return slices.ContainsFunc(recordings, func(r *recording) bool {
			return slices.ContainsFunc(r.all(), func(c playedChunk) bool { return !c.made.Before(last) && c.made.Sub(last) < 400*time.Millisecond })
		})
	}
}

// Twenty kills leave the origin its disk: ten with no keeper yet, where only the spool can help.
// Five more take its archive folder, where only the keepers' memory can.
func TestWhatWasPlayedIsArchivedAfterTheOriginIsKilled(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"no keepers", "no keepers", "keepers", "keepers", "wiped"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t, "--listen", ownPort(t))
			var recordings []*recording
			if kind == "no keepers" {
				recordings = append(recordings, recordPlayed(t, startViewer(t, origin.Link)))
			} else {
				recordings = startWatchingKeepers(t, origin)
			}
			var lasts []func() bool
			for _, delay := range []time.Duration{0, 500 * time.Microsecond, 0, time.Millisecond, 2 * time.Millisecond} {
				lasts = append(lasts, killAfterAChunk(t, origin, recordings, delay))
				if kind == "wiped" {
					must(t, os.RemoveAll(filepath.Join(origin.data, "archive")))
				}
				origin = origin.restart()
			}
			if kind == "no keepers" {
				startWatchingKeepers(t, origin)
			}
			awaitArchived(t, origin, recordings)
			played := len(slices.DeleteFunc(lasts, func(wasPlayed func() bool) bool { return !wasPlayed() }))
			if t.Logf("%d of the 5 last chunks were played", played); played == 0 {
				t.Error("no kill came between the playing of a chunk and its archiving")
			}
		})
	}
}

// loseSpool kills the origin, and deletes the spool's files after a chunk, as a power cut deletes those that a slow disk had not written.
func loseSpool(t *testing.T, origin *node, kept uint64) (deleted int) {
	t.Helper()
	origin.kill()
	files, err := filepath.Glob(filepath.Join(origin.data, "archive", "spool", "*"))
	must(t, err)
	for _, file := range files {
		var seq uint64
		if fmt.Sscanf(filepath.Base(file), "%d", &seq); seq > kept {
			must(t, os.Remove(file))
			deleted++
		}
	}
	return deleted
}

// cutPower starts the origin again after loseSpool, and waits until that counts at least so many of those chunks as lost, and no others.
func cutPower(t *testing.T, origin *node, kept uint64, least int) *node {
	t.Helper()
	deleted := loseSpool(t, origin, kept)
	origin = origin.restart()
	// The origin first gives keepers 45 s to supply the chunks, so the usual patience begins after that.
	for settled := time.Now().Add(45 * time.Second); time.Now().Before(settled) && origin.originArchive().Origin.Lost == 0; {
		time.Sleep(time.Second)
	}
	eventually(t, "the count", func() bool { return origin.originArchive().Origin.Lost >= least })
	if lost := origin.originArchive().Origin.Lost; lost > deleted {
		t.Errorf("%d chunks count as lost, and %d were", lost, deleted)
	}
	return origin
}

func TestSecondsThatAPowerCutTookAreCountedWhenAViewerReturns(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	played := recordPlayed(t, startViewer(t, origin.Link))
	feed(t, origin, 'a')
	played.waitFor(6)
	cutPower(t, origin, played.all()[2].seq, 3)
}

func TestAViewerGivesBackTheSecondsThatAPowerCutTook(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	played := recordPlayed(t, startViewer(t, origin.Link))
	feed(t, origin, 'a')
	played.waitFor(6)
	deleted := loseSpool(t, origin, played.all()[2].seq)
	awaitGivenBack(t, origin.restart(), played, deleted)
}

// The disk has taken no chunk at all, and the viewer is gone.
func TestAServerGivesBackAWholeRunThatAPowerCutTook(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	server := startRelay(t, origin.Link, "server")
	feed(t, origin, 'a')
	server.waitState("live")
	viewer := startViewer(t, origin.Link)
	played := recordPlayed(t, viewer)
	played.waitFor(6)
	viewer.kill()
	time.Sleep(2 * time.Second) // so that the server has all that the viewer had
	deleted := loseSpool(t, origin, 0)
	awaitGivenBack(t, origin.restart(), played, deleted)
}

func awaitGivenBack(t *testing.T, origin *node, played *recording, deleted int) {
	t.Helper()
	for asked := time.Now().Add(3 * time.Minute); time.Now().Before(asked) && !strings.Contains(origin.stderr.String(), "a viewer gave back"); {
		time.Sleep(time.Second)
	}
	startKeepers(t, origin, 3)
	if awaitArchived(t, origin, []*recording{played}); deleted < 3 {
		t.Errorf("the power cut took only %d chunks", deleted)
	}
}

func TestSecondsThatAPowerCutTookJustAfterADropAreCounted(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	first := testChunk('a', time.Now())
	postBody(t, origin, "/source", fmt.Sprintf(`{"event":"chunk","size":%d}`+"\n%s", len(first), first))
	postFlood(t, origin)
	feed(t, origin, 'b')
	played := recordPlayed(t, startViewer(t, origin.Link))
	eventually(t, "chunks after the drops", func() bool {
		return len(slices.DeleteFunc(played.all(), func(c playedChunk) bool { return c.source != 'b' })) >= 4
	})
	var dropped int
	eventually(t, "the drops to be on the disk", func() bool {
		record, _ := os.ReadFile(filepath.Join(origin.data, "broadcast.json"))
		var saved struct {
			Record struct{ Losses struct{ Dropped int } }
		}
		dropped = origin.originArchive().Origin.Dropped
		return json.Unmarshal(record, &saved) == nil && dropped >= 3 && saved.Record.Losses.Dropped == dropped
	})
	if after := cutPower(t, origin, chunk.Number(1, 1), 4).originArchive().Origin.Dropped; after != dropped {
		t.Errorf("%d chunks count as dropped, and %d were", after, dropped)
	}
}

// smallDisk returns a folder on a file system of its own, of 8 MB.
func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	holder := start(t, exec.Command(need(t, "unshare"), "-Urm", "sh", "-c", `mount -t tmpfs -o size=8m none "$0" && echo ready && exec sleep 600`, dir))
	eventually(t, "the mount", func() bool { return strings.Contains(holder.stdout.String(), "ready") || holder.exited() })
	if holder.exited() {
		lacking.Skip(t, "this system gives no mount namespace")
	}
	return fmt.Sprintf("/proc/%d/root%s", holder.cmd.Process.Pid, dir)
}

func TestTheShowAndItsArchiveGoOnWithTheOriginsDiskFull(t *testing.T) {
	t.Parallel()
	first, data := startOrigin(t, "--listen", ownPort(t)), smallDisk(t)
	recordings := startWatchingKeepers(t, first)
	station, frame := filepath.Join(t.TempDir(), "east.station"), filepath.Join(t.TempDir(), "frame.fits")
	must(t, os.WriteFile(frame, bytes.Repeat([]byte("corona"), 50_000), 0o644))
	must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
	must(t, umbra(t, "archive", "authorise", first.Link, "--data", first.data, "--telescope", "east", "--out", station).Run())
	feed(t, first, 'a')
	recordings[0].waitFor(2)
	awaitArchived(t, first, recordings)
	first.kill()

	// The origin comes back with nothing but its key, on a disk with no room.
	must(t, os.CopyFS(data, os.DirFS(folderWithKeyOf(t, first))))
	filler := filepath.Join(data, "filler")
	if os.WriteFile(filler, make([]byte, 9<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	first.cmd.Args[slices.Index(first.cmd.Args, "--data")+1] = data
	origin := first.restart()
	for _, source := range []byte("bc") {
		feed(t, origin, source)
		for _, r := range recordings {
			r.waitFor(2)
		}
		awaitArchived(t, origin, recordings)
		eventually(t, "the warnings", func() bool { return origin.warns("origin-disk") && origin.warns("archive-unwritten") })
		if source == 'b' {
			origin = origin.restart()
		}
	}
	archiveCommand(t, 0, "add", "--station", station, frame)
	oneContentPerNumber(t, recordings...)

	must(t, os.Remove(filler))
	eventually(t, "the warnings to end", func() bool { return !origin.warns("origin-disk") && !origin.warns("archive-unwritten") })
	logs, _ := filepath.Glob(filepath.Join(data, "archive", "catalogue", "*.log"))
	if !slices.ContainsFunc(logs, func(name string) bool { log, _ := os.ReadFile(name); return bytes.Contains(log, []byte("frame.fits")) }) {
		t.Errorf("none of %v has caught up with the station's file", logs)
	}
}

func TestSecondsThatWereDroppedForTheRateAreNotCountedAgainAsLost(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--stream", "500kbps")
	modest := publish(t, origin.RTMPURL, "-s", "160x90", "-b:v", "50k", "-maxrate", "50k", "-b:a", "16k")
	startViewer(t, origin.Link).waitState("live")
	modest.kill()
	postFlood(t, origin)
	eventually(t, "some seconds to be dropped", func() bool { return origin.originArchive().Origin.Dropped >= 4 })
	origin.stop()
	origin = origin.restart()
	time.Sleep(45 * time.Second) // for which the origin lets keepers supply what it lacks
	eventually(t, "the origin to stop waiting for keepers", func() bool { return origin.originArchive().CaughtUp })
	time.Sleep(7 * time.Second) // it counts every 3 s
	if lost := origin.originArchive().Origin.Lost; lost > 0 {
		t.Errorf("%d chunks count as lost", lost)
	}
}
