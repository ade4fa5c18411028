package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

type archiveLine struct {
	Stored                   int64
	Event, Item, Link, Error string
	Seq                      uint64
	Copies, Written, Gaps    int
}

// archiveCommand runs "umbra archive ... --json", which must exit with code.
func archiveCommand(t *testing.T, code int, args ...string) (lines []archiveLine) {
	t.Helper()
	cmd := umbra(t, append(append([]string{"archive"}, args...), "--json")...)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, _ := cmd.Output()
	if got := cmd.ProcessState.ExitCode(); got != code {
		t.Fatalf("archive %v exited with %d:\n%s%s", args, got, out, &complaints)
	}
	for text := range bytes.Lines(out) {
		var line archiveLine
		must(t, json.Unmarshal(text, &line))
		lines = append(lines, line)
	}
	return lines
}

func TestArchiveCommandsWithTheOriginGone(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	origin := startOrigin(t)
	var keepers []*node
	for range 3 {
		keepers = append(keepers, startKeeper(t, origin.Link))
	}
	publish(t, origin.RTMPURL)

	dir := t.TempDir()
	station, frame, out := filepath.Join(dir, "east.station"), filepath.Join(dir, "M42 [Hα].fits"), filepath.Join(dir, "out")
	receipt, item, content := station+".receipt", "east/M42 [Hα].fits", bytes.Repeat([]byte("corona"), 300_000)
	must(t, os.WriteFile(frame, content, 0o644))
	must(t, os.Chtimes(frame, time.Time{}, time.Date(2020, 12, 14, 16, 0, 0, 0, time.UTC)))
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "east", "--out", station).Run())
	archiveCommand(t, 0, "add", "--station", station, frame)
	var chunks []archiveLine
	eventually(t, "some of the show to be archived", func() bool {
		chunks = archiveCommand(t, 0, "ls", origin.Link, "--telescope", "stream")
		return len(chunks) >= 6 && chunks[5].Seq == chunks[0].Seq+5
	})
	link := archiveCommand(t, 0, "link", origin.Link)[0].Link
	origin.kill()

	if got := archiveCommand(t, 0, "ls", link, "--name", "m42 [", "--from", "2020-12-14", "--to", "2020-12-15"); len(got) != 1 || got[0].Item != item {
		t.Errorf("ls: %+v", got)
	}
	if got := archiveCommand(t, 0, "status", link, item); got[0].Copies != 3 {
		t.Errorf("status: %+v", got)
	}
	archiveCommand(t, 0, "verify", link, item)
	archiveCommand(t, 0, "verify", "--data", keepers[0].data)

	mp4 := filepath.Join(dir, "show.mp4")
	number := func(chunk archiveLine) string {
		return strings.TrimPrefix(strings.Split(chunk.Item, "-")[0], "stream/")
	}
	must(t, os.WriteFile(mp4+".part", content, 0o666))
	report := archiveCommand(t, 0, "export", link, "--out", mp4, "--from", number(chunks[1]), "--to", number(chunks[4]))[0]
	video, err := os.ReadFile(mp4)
	if must(t, err); report.Written != 4 || report.Gaps != 0 || len(mediatest.Pictures(t, video)) != 4*30 {
		t.Errorf("export: %+v, %d pictures", report, len(mediatest.Pictures(t, video)))
	}
	if kept, _ := os.ReadFile(mp4 + ".part"); !bytes.Equal(kept, content) {
		t.Error("export has destroyed another program's file")
	}
	// Nobody can say whether the show went on.
	archiveCommand(t, 1, "export", link, "--out", filepath.Join(dir, "whole.mp4"))
	archiveCommand(t, 0, "export", link, "--out", filepath.Join(dir, "accepted.mp4"), "--accept-doubt")

	keepers[0].kill()
	keepers[1].kill()
	archiveCommand(t, 0, "get", receipt, "--out", out)
	if got, _ := os.ReadFile(filepath.Join(out, item)); !bytes.Equal(got, content) {
		t.Error("get gave other bytes")
	}
	keepers[2].kill()
	archiveCommand(t, 0, "verify", receipt, "--dir", out)
	archiveCommand(t, 0, "verify", receipt, "--dir", dir)
	must(t, os.WriteFile(frame, bytes.ToUpper(content), 0o644))
	if got := archiveCommand(t, 1, "verify", receipt, "--dir", dir); !slices.ContainsFunc(got, func(l archiveLine) bool { return l.Event == "failed" && l.Item == item }) {
		t.Errorf("verify of a changed file: %+v", got)
	}
}
