package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/play/record"
	"umbra/internal/stream/media/mediatest"
)

func TestAnExportAtWhichBrowsersStopFailsUnlessThatIsAccepted(t *testing.T) {
	t.Parallel()
	var source bytes.Buffer
	for _, rate := range []string{"-ar 48000", "-ar 16000"} {
		data := mediatest.Encoded(t, rate)
		record.WriteSourceLine(&source, len(data))
		source.Write(data)
	}
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	request, _ := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/source", &source)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	response.Body.Close()
	eventually(t, "both seconds to be archived", func() bool {
		listed, _ := umbra(t, "archive", "ls", origin.Link, "--stream").Output()
		return bytes.Count(listed, []byte("stream/")) == 2
	})
	archiveCommand(t, 1, "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4"))
	archiveCommand(t, 0, "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4"), "--accept-doubt")
}

func TestWithTheOriginOffGetGivesAFolderButCannotSayThatItIsWhole(t *testing.T) {
	o, out := newObservatory(t), t.TempDir()
	link := archiveCommand(t, 0, "link", o.origin.Link)[0].Link
	o.origin.kill()
	o.refused("may have more or newer items", "get", link, "east", "west", "--out", out)
	o.expectFiles(os.DirFS(out), o.files)
}

// The backup has archived a file among keepers of its own. They are all off when the first origin and its keepers return.
func TestGetCannotSayThatAFolderIsWholeByAnOriginThatHasMissedTheOthersWork(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	o := &observatory{t: t, origin: first, files: map[string][]byte{}}
	early := startKeepers(t, first, 3)
	o.add("east", map[string][]byte{"early.fits": []byte("early")})
	late := startKeepers(t, first, 3)
	startViewer(t, first.Link).waitState("source-idle")
	eventually(t, "six keepers and the backup", func() bool {
		var s struct{ Archive struct{ Keepers int } }
		first.getJSON("/status", &s)
		return s.Archive.Keepers == 6 && backup.pair().Present
	})
	first.kill()
	backup.waitActing(true)
	archiveCommand(t, 0, "get", first.Link, "east", "--out", t.TempDir()) // a takeover alone leaves no doubt
	for _, keeper := range early {
		keeper.kill()
	}
	o.origin, backup.data = backup, backup.Data
	o.add("east", map[string][]byte{"late.fits": []byte("late")})
	for _, n := range append(late, backup) {
		n.kill()
	}
	first = first.startAgain()
	for _, keeper := range early {
		keeper.restart()
	}
	eventually(t, "the early file to be listed", func() bool {
		listed, _ := umbra(t, "archive", "ls", first.Link).Output()
		return bytes.Contains(listed, []byte("early.fits"))
	})
	o.refused("may have more or newer items", "get", first.Link, "east", "--out", t.TempDir())
}

func TestGetDoubtsAnOriginThatKnewNoKeeperBeforeItsComputerRestartedUntilItIsVouchedFor(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	origin.stop()
	origin = origin.rebooted().startAgain().keepSecrets()
	startKeepers(t, origin, 3)
	feed(t, origin, 'a')
	waitArchived(t, origin, 1)
	o := &observatory{t: t, origin: origin}
	o.refused("umbra archive vouch", "get", origin.Link, "--telescope", "stream", "--out", t.TempDir())
	o.atOrigin("vouch")
	archiveCommand(t, 0, "get", origin.Link, "--telescope", "stream", "--out", t.TempDir())
}

// The later file is on three keepers that are off. The fourth was off when it was added, so it knows no more than the snapshot.
func TestGetCannotSayThatAFolderIsWholeByASnapshotThatHearsTooFewOfItsKeepers(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	o := &observatory{t: t, origin: first, files: map[string][]byte{}}
	keepers := startKeepers(t, first, 3)
	o.add("east", map[string][]byte{"early.fits": []byte("early")})
	keepers = append(keepers, startKeeper(t, first.Link))
	eventually(t, "four keepers", func() bool { return first.originArchive().Keepers == 4 })
	first = first.restart()
	archiveCommand(t, 0, "get", first.Link, "east", "--out", t.TempDir()) // a plain restart leaves no doubt
	first.stop()
	first = first.rebooted().startAgain()
	archiveCommand(t, 0, "get", first.Link, "east", "--out", t.TempDir()) // nor does one of its computer, which the keepers answer for
	keepers[0].stop()
	first.stop()
	folder := t.TempDir()
	must(t, os.CopyFS(folder, os.DirFS(first.data)))
	o.origin = first.startAgain("--data", folder)
	o.origin.data = folder
	o.add("east", map[string][]byte{"late.fits": []byte("late")})
	for _, n := range append(keepers[1:], o.origin) {
		n.kill()
	}
	first = first.rebooted().startAgain()
	keepers[0].startAgain()
	eventually(t, "the early file to be listed", func() bool { return umbra(t, "archive", "ls", first.Link).Run() == nil })
	o.refused("may have more or newer items", "get", first.Link, "east", "--out", t.TempDir())
	archiveCommand(t, 0, "get", first.Link, "east", "--out", t.TempDir(), "--accept-doubt")
}
