package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestWithTheOriginOffNothingIsAbsentDeletedOrReplacedUntilTheArchiveIsClosed(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	const item = "east/lights/3.fits"
	link, out := archiveCommand(t, 0, "link", o.origin.Link)[0].Link, filepath.Join(dir, "mirror")
	o.origin.kill()
	archiveText(t, "get", link, "--out", out, "--accept-doubt")
	// For all that these keepers know, others have a correction and a later file.
	writeOld(t, filepath.Join(out, item), []byte("corrected"))
	writeOld(t, filepath.Join(out, "east/later"), []byte("later"))
	sync := o.documented("rclone", o.keepers[0].HTTP, "--retries", "1", "--low-level-retries", "1")
	refused := exec.CommandContext(t.Context(), need(t, "rclone"), sync...)
	refused.Dir, refused.Env = dir, []string{"HOME=" + dir}
	if refused.Run() == nil {
		t.Error("rclone has synced")
	}
	o.refused("was kept", "get", link, "--out", out, "--replace", "--accept-doubt")
	o.refused("unknown whether", "ls", link, "--name", "later")
	const lost = "east/lights/0.fits"
	must(t, os.Remove(filepath.Join(out, lost)))
	o.refused("was kept", "get", link, "--out", out, "--accept-doubt")
	if !bytes.Equal(contentsOf(t, out)[lost], o.files[lost]) {
		t.Error("get has not fetched the file that was missing")
	}
	if files := contentsOf(t, out); string(files[item]) != "corrected" || files["east/later"] == nil {
		t.Fatal("a file was replaced or deleted")
	}

	o.origin = o.origin.restart()
	o.atOrigin("close")
	o.origin.kill()
	o.refused("the archive has no such item", "ls", link, "east/later")
	archiveText(t, "get", link, "--out", out, "--replace")
	if !bytes.Equal(contentsOf(t, out)[item], o.files[item]) {
		t.Error("get has not replaced the file")
	}
	eventually(t, "the keeper to call the file absent", func() bool {
		return httpStatus(t, o.keepers[0].HTTP+"/archive/files/east/later") == http.StatusNotFound
	})
	o.tool(dir, "rclone", sync...)
	o.expectFiles(os.DirFS(out), o.files)
}

func TestARestartedViewerServesNoLessThanItHasServed(t *testing.T) {
	o := newObservatory(t)
	viewer := startViewer(t, archiveCommand(t, 0, "link", o.origin.Link)[0].Link)
	var earlier []string
	for i, k := range o.keepers {
		k.kill()
		earlier = append(earlier, t.TempDir())
		must(t, os.CopyFS(earlier[i], os.DirFS(filepath.Join(k.data, "archive"))))
		o.keepers[i] = k.restart()
	}
	o.add("east", map[string][]byte{"later": {1}})
	eventually(t, "the viewer to serve the file", func() bool { return httpStatus(t, viewer.HTTP+"/archive/files/east/lights/later") == http.StatusOK })
	viewer.stop()
	for _, n := range append(o.keepers, o.origin) {
		n.kill()
	}
	for i, k := range o.keepers {
		must(t, os.RemoveAll(filepath.Join(k.data, "archive")))
		must(t, os.CopyFS(filepath.Join(k.data, "archive"), os.DirFS(earlier[i])))
		o.keepers[i] = k.restart()
	}
	const folder = "/archive/files/east/lights/"
	eventually(t, "the keepers to agree on their old list", func() bool { return httpStatus(t, o.keepers[0].HTTP+folder) == http.StatusOK })
	if status := httpStatus(t, viewer.restart().HTTP+folder); status != http.StatusServiceUnavailable {
		t.Errorf("the viewer answers %d", status)
	}
}

func TestAWithdrawnFileLeavesTheSizeAndIsNamedWhereItWasFetched(t *testing.T) {
	o, out := newObservatory(t), t.TempDir()
	const item = "east/lights/0.fits"
	size := func() int {
		var status struct{ Archive struct{ Bytes int } }
		o.origin.getJSON("/status", &status)
		return status.Archive.Bytes
	}
	archiveText(t, "get", o.origin.Link, "--out", out)
	p := openPage(t, o.origin.HTTP+"/browse")
	p.waitText("files", "0.fits")
	// The list soon drops the row, so a copy of its link stands for a click just before that.
	eval[bool](p, `Boolean(window.stale = document.querySelector("#files a").cloneNode(true))`)
	before := size()
	o.atOrigin("withdraw", item)
	if got := before - size(); got != len(o.files[item]) {
		t.Errorf("the size fell by %d bytes, and the file has %d", got, len(o.files[item]))
	}
	if said := archiveText(t, "get", o.origin.Link, "--out", out); !strings.Contains(said, "withdrawn "+item) {
		t.Errorf("a second get said %s", said)
	}
	eval[bool](p, `(document.querySelector("#files td").append(window.stale), window.stale.click(), true)`)
	p.waitText("downloads", "withdrawn")
	if said := eval[string](p, `document.getElementById("downloads").textContent`); strings.Contains(said, "Try again") {
		t.Errorf("the page says %q", said)
	}
	o.atOrigin("withdraw", "--undo", item)
	if got := size(); got != before {
		t.Errorf("the size is %d again, and was %d", got, before)
	}
}

func TestARestartBeforeTheFirstKeeperNeedsNoVouchingButASnapshotOfThatTimeDoes(t *testing.T) {
	t.Parallel()
	o, dir := &observatory{t: t, origin: startOrigin(t)}, t.TempDir()
	station, frame, snapshot := filepath.Join(dir, "station"), filepath.Join(dir, "frame"), filepath.Join(dir, "snapshot")
	archiveText(t, "authorise", o.origin.Link, "--data", o.origin.data, "--telescope", "east", "--out", station)
	writeOld(t, frame, []byte{1})
	o.origin.stop()
	folder := filepath.Join(o.origin.data, "archive")
	must(t, os.CopyFS(snapshot, os.DirFS(folder)))
	must(t, os.RemoveAll(filepath.Join(snapshot, "seal"))) // so nothing shows that it is a copy
	o.origin = o.origin.restart()
	o.keepers = startKeepers(t, o.origin, 3)
	archiveText(t, "add", "--station", station, frame)
	o.refused("the archive has no such item", "ls", o.origin.Link, "east/other")

	for _, n := range append(o.keepers, o.origin) {
		n.stop()
	}
	must(t, os.RemoveAll(folder))
	must(t, os.Rename(snapshot, folder))
	o.origin = o.origin.restart()
	startKeepers(t, o.origin, 3)
	eventually(t, "the origin to hold the station back", func() bool {
		var status struct{ Warnings []struct{ Code string } }
		o.origin.getJSON("/status", &status)
		return strings.Contains(fmt.Sprint(status), "archive-stations-held")
	})
	o.refused("unknown whether", "ls", o.origin.Link, "east/frame")
}
