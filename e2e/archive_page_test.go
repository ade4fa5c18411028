package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// archiveText runs "umbra archive ...", which must succeed, and returns its standard output.
func archiveText(t *testing.T, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := umbra(t, append([]string{"archive"}, args...)...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("archive %v: %v\n%s%s", args, err, out, &complaints)
	}
	return string(out)
}

// writeOld writes a file that has long been quiet.
func writeOld(t *testing.T, path string, content []byte) {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(path), 0o777))
	must(t, os.WriteFile(path, content, 0o644))
	must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
}

func TestTheArchivePageTellsVersionsApartAndSaysWhenNobodyAnswers(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keepers := startKeepers(t, origin, 3)
	frame := filepath.Join(t.TempDir(), "frame.fits")
	for _, content := range []string{"wrong", "corrected"} {
		writeOld(t, frame, []byte(content))
		archiveText(t, "add", "--data", origin.data, "--telescope", "east", frame)
	}
	rows := strings.Split(archiveText(t, "ls", origin.Link), "\n")
	if !strings.Contains(rows[0], "9 B  east/frame.fits  (newest") || !strings.Contains(rows[1], "5 B  east/frame.fits  (older") {
		t.Errorf("ls gave %q", rows)
	}
	p := openPage(t, startViewer(t, origin.Link).HTTP+"/browse")
	p.waitText("found", "2 files")
	marks := func() string {
		return eval[string](p, `[...document.querySelectorAll("#files .mark")].map((mark) => mark.textContent).join()`)
	}
	if marks() != "newest,older" {
		t.Errorf("the rows are marked %q", marks())
	}
	const lastFile = "#files tr:last-child a"
	p.tabTo(lastFile)
	for _, n := range append(keepers, origin) {
		n.kill()
	}
	p.waitText("archive-notice", "cannot be fetched now")
	if marks() != "Unavailable now,newest,Unavailable now,older" {
		t.Errorf("the rows are marked %q", marks())
	}
	if !eval[bool](p, "document.activeElement.matches(%q)", lastFile) {
		t.Error("the keyboard lost its place when the rows changed")
	}
	p.look("archive-nobody")
}
