//go:build unix

package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
)

func TestTheOperatorVouchesForAMovedOriginOnTheConsole(t *testing.T) {
	t.Parallel()
	origin, keepers := oneFrame(t, "corona")
	station, frame, moved := filepath.Join(t.TempDir(), "west.station"), filepath.Join(t.TempDir(), "frame"), t.TempDir()
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "west", "--out", station).Run())
	origin.stop()
	for _, keeper := range keepers {
		keeper.kill()
	}
	must(t, os.CopyFS(moved, os.DirFS(origin.data)))
	origin = startOrigin(t, "--data", moved)
	startKeepers(t, origin, 3)
	for _, name := range []string{"vouch", "keep-secrets"} {
		if code, _ := post(t, origin.HTTP+"/control/"+name, "", nil); code != http.StatusUnauthorized {
			t.Errorf("without the token, %s gets %d", name, code)
		}
	}

	console := openConsole(origin)
	var status struct{ Archive archive.Status }
	if origin.getJSON("/status", &status); status.Archive.Origin.LossesUnknown != 1 {
		t.Errorf("a copy cannot know what was lost after it was made, and says %+v", status.Archive.Origin)
	}
	eventually(t, "the console to ask", func() bool { return console.seen("vouch") })
	eval[bool](console, `document.querySelector("#vouch button").click() ?? true`)
	eventually(t, "the dialog", func() bool { return console.seen("vouch-dialog") })
	eval[bool](console, `document.querySelector("#vouch-dialog [value=yes]").click() ?? true`)
	eventually(t, "the questions to go", func() bool { return !console.seen("vouching") })
	writeOld(t, frame, []byte("prominence"))
	archiveCommand(t, 0, "add", "--station", station, frame)
}
