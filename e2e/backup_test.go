//go:build unix

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/stream/media/mediatest"
	"umbra/internal/tuning"
	"umbra/lab/clockstream"
)

// startPair starts an origin whose link names a backup, and that backup, which has a third of the upload.
func startPair(t *testing.T, backupArgs ...string) (first, backup *node) {
	one, two := ownPort(t), ownPort(t)
	first = startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two)
	backup = startOrigin(t, append(backupArgs, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--upload", "20Mbps")...)
	if backup.Link != first.Link {
		t.Fatalf("the links are %s and %s", first.Link, backup.Link)
	}
	backup.waitSecretsConfirmed()
	return first, backup
}

// waitSecretsConfirmed returns once an origin that started from a copy takes encoders.
func (n *node) waitSecretsConfirmed() {
	n.t.Helper()
	eventually(n.t, "the origin to take its secrets", func() bool { return !n.warns("secrets-held") })
}

// keepSecrets is the operator's word that a restored origin's token and stream key were never replaced.
func (n *node) keepSecrets() *node {
	n.t.Helper()
	eventually(n.t, "the origin to keep its secrets", func() bool {
		code, _ := post(n.t, n.HTTP+"/control/keep-secrets", n.Token, http.NoBody)
		return code == http.StatusNoContent
	})
	return n
}

// vouchNotClosed lets an origin archive among keepers that know nothing of its past.
func (n *node) vouchNotClosed() {
	n.t.Helper()
	eventually(n.t, "the vouching", func() bool { return umbra(n.t, "archive", "vouch", "--not-closed", "--data", n.Data).Run() == nil })
}

func (n *node) pair() httpapi.Backup {
	var s struct{ Backup httpapi.Backup }
	n.getJSON("/status", &s)
	return s.Backup
}

func (n *node) waitActing(acting bool) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("the origin's acting to be ", acting), func() bool { p := n.pair(); return p.Acting == acting && p.Other != "" })
}

// publishToBoth sends one clock stream to two origins, by the recipe in docs/backup.md. A keyframe
// every 2 s means that half of all takeovers come at a chunk which needs the one before it.
func publishToBoth(t *testing.T, one, two string, extra ...string) {
	const slave = "[f=flv:onfail=ignore:rw_timeout=3000000]"
	publishClockAs(t, slices.Concat([]string{"-g", "60"}, extra, []string{"-map", "0:v", "-map", "1:a", "-flags", "+global_header", "-f", "tee", "-use_fifo", "1",
		"-fifo_options", "queue_size=2000:attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1",
		slave + one + "|" + slave + two})...)
}

// cuttable stands between an encoder and an origin's RTMP port, until cut is called. After a silent cut, the origin's end stays open.
func cuttable(t *testing.T, origin *node, silent bool) (rtmpURL string, cut func()) {
	listener, err := net.Listen("tcp", anyPort)
	must(t, err)
	ctx, cut := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { listener.Close() })
	target := origin.hostOf(origin.RTMPURL)
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				context.AfterFunc(t.Context(), func() { out.Close() })
				context.AfterFunc(ctx, func() {
					if in.Close(); !silent {
						out.Close()
					}
				})
				go io.Copy(in, out)
				go io.Copy(out, in)
			}
		}
	}()
	return strings.Replace(origin.RTMPURL, target, listener.Addr().String(), 1), cut
}

// timeStills makes the page measure the longest time for which its picture stands still.
const timeStills = `(video => {
	let last = performance.now();
	window.longestStill = 0;
	const shown = now => { window.longestStill = Math.max(window.longestStill, now - last); last = now; video.requestVideoFrameCallback(shown); };
	video.requestVideoFrameCallback(shown);
	return true;
})(document.querySelector("video"))`

func TestThePictureOutlivesTheFirstOrigin(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"killed", "frozen", "without a source", "with a silent source"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			first, backup := startPair(t)
			for range 3 {
				startKeeper(t, first.Link)
			}
			toFirst, cut := cuttable(t, first, fault == "with a silent source")
			publishToBoth(t, toFirst, backup.RTMPURL)
			viewer := startViewer(t, first.Link)
			p := openPage(t, viewer.HTTP)
			p.waitFresh("the start")
			eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
			if p := backup.pair(); p.Takeovers > 0 {
				t.Log("the busy machine caused a needless takeover")
				first.waitActing(true)
			}
			eval[bool](p, timeStills)

			switch fault {
			case "killed":
				first.kill()
			case "frozen":
				first.signal(syscall.SIGSTOP)
			default:
				cut()
			}
			backup.waitActing(true)
			p.waitFresh("the takeover")
			if fault == "frozen" {
				first.signal(syscall.SIGCONT)
				first.waitActing(false)
				first.waitActing(true)
				backup.waitActing(false)
				p.waitFresh("the hand-back")
			}
			still := time.Duration(eval[float64](p, "window.longestStill ?? Infinity")) * time.Millisecond
			if t.Logf("the picture stood still for at most %v", still); still > pictureTarget {
				t.Error("that is too long")
			}
			exportsEachFrameOnce(t, first.Link, time.Now())
		})
	}
}

// exportsEachFrameOnce reads the clock in every frame of the archived show, once that has reached the given time.
func exportsEachFrameOnce(t *testing.T, link string, until time.Time) {
	t.Helper()
	var problem string
	defer func() {
		if t.Failed() {
			t.Log(problem)
		}
	}()
	eventually(t, "the export to have each frame once", func() bool {
		mp4 := filepath.Join(t.TempDir(), "show.mp4")
		if out, err := umbra(t, "archive", "export", link, "--out", mp4).CombinedOutput(); err != nil {
			problem = string(out)
			return false
		}
		problem = eachFrameOnce(mediatest.FFmpeg(t, nil, fmt.Sprintf("-i %s %s -", mp4, clockBars)), until)
		return problem == ""
	})
}

// clockBars is ffmpeg's options for writing each frame of the clock stream as one byte for each bar.
var clockBars = fmt.Sprintf("-an -fps_mode passthrough -vf scale=%d:1:flags=area -f rawvideo -pix_fmt gray", clockstream.Bits)

const endsEarly = "the video ends too early"

// eachFrameOnce says what is wrong with such frames, if they are not one unbroken series up to the given time.
func eachFrameOnce(bars []byte, until time.Time) (problem string) {
	const wrap = 1 << clockstream.Bits
	last := int64(-1)
	for ; len(bars) >= clockstream.Bits; bars = bars[clockstream.Bits:] {
		var made int64
		for bit, shade := range bars[:clockstream.Bits] {
			made |= int64(shade>>7) << bit
		}
		if step := (made - last + wrap) % wrap; last >= 0 && (step < 32 || step > 35) {
			return fmt.Sprintf("the frame of %d ms follows that of %d ms", made, last)
		}
		last = made
	}
	if last < 0 || (last-until.UnixMilli()%wrap+wrap)%wrap >= wrap/2 {
		return endsEarly
	}
	return ""
}

// The first origin's link does not name the backup here, so the viewer learns of it from bulletins.
// The backup is given a copy of the whole data folder.
func TestStationsAndTheEndFollowATakeover(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	first.stop()
	backupData := copyOfFolder(t, first)
	first = first.restart()
	backup := startOrigin(t, "--backup", first.Link, "--data", backupData, "--listen", ownPort(t), "--http", ownPort(t), "--rtmp", "off")
	for range 3 {
		startKeeper(t, first.Link)
	}
	viewer := startViewer(t, first.Link)
	viewer.waitState("source-idle")
	eventually(t, "the console to say that the link lacks the backup", func() bool { return first.warns("backup-not-in-link") })
	if got := first.pair(); got.InLink || got.Link != backup.Link {
		t.Errorf("the first origin says %+v, and the backup's link is %s", got, backup.Link)
	}

	console := openPage(t, backup.ownPage())
	console.waitText("state", "Standing by")
	console.waitText("backup-checks", "does not name the backup")
	console.look("console-backup")

	dir := t.TempDir()
	add := func(telescope string, code int) {
		frame := filepath.Join(t.TempDir(), "frame.fits")
		must(t, os.WriteFile(frame, bytes.Repeat([]byte(frame), 1000), 0o644))
		archiveCommand(t, code, "add", "--station", filepath.Join(dir, telescope), frame)
	}
	for _, telescope := range []string{"east", "west"} {
		must(t, umbra(t, "archive", "authorise", backup.Link, "--data", first.data, "--telescope", telescope, "--out", filepath.Join(dir, telescope)).Run())
		add(telescope, 0)
	}
	if out, err := umbra(t, "archive", "add", "--data", backupData, "--telescope", "north", filepath.Join(dir, "east.receipt")).CombinedOutput(); err == nil || !strings.Contains(string(out), "stands by") {
		t.Errorf("adding at the origin that stands by: %v, %s", err, out)
	}
	must(t, umbra(t, "archive", "revoke", "--data", first.data, "--telescope", "west").Run())
	first.kill()
	backup.waitActing(true)
	console.waitText("backup", "The first origin does not answer")
	add("west", 1)
	add("east", 0)

	backup.control("end", "", http.StatusInsufficientStorage) // it is in effect, but the first origin has not confirmed it
	viewer.waitState("ended")
	eventually(t, "a warning that the other origin lacks the end", func() bool { return backup.warns("backup-not-told") })
	first = first.restart()
	first.waitActing(false)
	backup.kill()
	first.waitActing(true)
	first.waitState("ended")
}

func TestARestoredOriginLeavesTheShowWithTheBackupUntilItCanAdmitStations(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	first.stop()
	first = first.startAgain("--rtmp", ownPort(t))
	keepers := startKeepers(t, first, 4)
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready })
	first.kill()
	backup.waitActing(true)
	for _, k := range keepers[1:] {
		k.kill()
	}

	first = first.startAgain("--data", folderWithKeyOf(t, first))
	eventually(t, "the first origin to stand by in step", func() bool { p := backup.pair(); return !p.Acting || p.SameSource })
	if time.Sleep(tuning.HandBackAfter + 5*time.Second); first.pair().Acting {
		t.Fatal("it took the show back while it lacked three keepers")
	}
	for _, k := range keepers[1:] {
		k.restart()
	}
	first.waitActing(true)
}

// copyOfFolder copies a stopped node's data folder.
func copyOfFolder(t *testing.T, n *node) string {
	folder := filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(folder, os.DirFS(n.data)))
	return folder
}

func TestTheEndOutlastsAnOldDisk(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, origin.Link)
	viewer.waitState("source-idle")
	origin.stop()
	old := copyOfFolder(t, origin)
	origin = origin.restart()
	postBody(t, origin, "/control/end", "{}")
	viewer.waitState("ended")
	// The viewer may have heard of the end only in an answer to its question. It can show the next run nothing but a slice, such as that with the title.
	postBody(t, origin, "/control/programme", `{"title":"Over"}`)
	eventually(t, "a slice from after the end", func() bool {
		var s struct{ Programme struct{ Title string } }
		viewer.getJSON("/status", &s)
		return s.Programme.Title == "Over"
	})
	origin.kill()

	origin = origin.startAgain("--data", old)
	origin.waitState("ended")
	postBody(t, origin, "/control/reopen", "{}")
	origin.stop()
	feed(t, origin.startAgain(), 'a')
	viewer.waitState("live")
}

func TestABackupNeedsTheBroadcastsKey(t *testing.T) {
	t.Parallel()
	first, other := startOrigin(t), startOrigin(t)
	for folder, want := range map[string]string{t.TempDir(): "copy origin.key", folderWithKeyOf(t, other): "another broadcast"} {
		if out, err := umbra(t, "origin", "--backup", first.Link, "--data", folder).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("got %v and %q, want %q", err, out, want)
		}
	}
}
