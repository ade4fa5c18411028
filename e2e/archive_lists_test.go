package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestListsSayAsOfWhenTheyAreComplete(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	dir := t.TempDir()
	frame := filepath.Join(dir, "frame.fits")
	must(t, os.WriteFile(frame, []byte("corona"), 0o644))
	must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
	station := filepath.Join(dir, "east.station")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "east", "--out", station).Run())
	before := time.Now()
	archiveCommand(t, 0, "add", "--station", station, frame)
	link := archiveCommand(t, 0, "link", origin.Link)[0].Link

	run := func(code int, args ...string) (stdout, stderr string) {
		t.Helper()
		cmd := umbra(t, append([]string{"archive"}, args...)...)
		var complaints bytes.Buffer
		cmd.Stderr = &complaints
		out, _ := cmd.Output()
		if got := cmd.ProcessState.ExitCode(); got != code {
			t.Fatalf("archive %v exited with %d:\n%s%s", args, got, out, &complaints)
		}
		return string(out), complaints.String()
	}
	var row, coverage struct {
		AsOf        time.Time `json:"as_of"`
		CompleteFor []any     `json:"complete_for"`
	}
	stdout, stderr := run(0, "ls", link, "--json")
	must(t, json.Unmarshal([]byte(stdout), &row))
	must(t, json.Unmarshal([]byte(stderr), &coverage))
	if !row.AsOf.After(before) || !row.AsOf.Equal(coverage.AsOf) || len(coverage.CompleteFor) != 1 {
		t.Errorf("the file was added after %v, but ls gave:\n%s%s", before, stdout, stderr)
	}

	origin.kill()
	for _, c := range []struct {
		args        []string
		code, lines int
		says        string
	}{
		{[]string{"ls", link}, 0, 1, "Other times are unknown."},
		{[]string{"get", link, "east/frame.fits", "--out", t.TempDir()}, 0, 1, "is the newest version as of then."},
		{[]string{"ls", link, "east/other.fits"}, 1, 0, "it is unknown whether the archive has it: there is no such item as of "},
	} {
		stdout, stderr := run(c.code, c.args...)
		if strings.Count(stdout, "\n") != c.lines || !strings.Contains(stderr, "Complete as of ") || !strings.Contains(stderr, c.says) {
			t.Errorf("%v gave:\n%s%s", c.args, stdout, stderr)
		}
	}
}
