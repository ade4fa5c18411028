package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"umbra/internal/stream/chunk"
)

// epoch is the highest that the origin knows of.
func (n *node) epoch() uint64 {
	var s struct{ Origin struct{ Run string } }
	n.getJSON("/status", &s)
	epoch, err := strconv.ParseUint(s.Origin.Run[:8], 16, 32)
	must(n.t, err)
	return epoch
}

// afterALeap gives a stopped backup, and a first origin that has only its key. That one leaps about a day ahead, so the clock does not take a later run past it.
func afterALeap(t *testing.T) (first, backup *node) {
	first, backup = startPair(t)
	backup.stop()
	first.stop()
	return restore(t, first), backup
}

// restore starts a stopped origin from its key alone.
func restore(t *testing.T, origin *node) *node {
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	eventually(t, "the restored origin to choose its numbers", func() bool { return origin.epoch() != 0 })
	return origin
}

// goOnAlone stops the first origin, has the stopped backup run the show, and returns an error if that numbers below the other.
func goOnAlone(t *testing.T, first, backup *node) error {
	earlier := first.epoch()
	first.stop()
	backup = backup.startAgain()
	feed(t, backup, 'b')
	startViewer(t, backup.Link).waitState("live")
	if later := backup.epoch(); later <= earlier {
		return fmt.Errorf("the second part has the epoch %d, and the first had %d", later, earlier)
	}
	return nil
}

func TestABackupThatStartsAloneNumbersAboveTheRunThatItStoodByFor(t *testing.T) {
	t.Parallel()
	first, backup := afterALeap(t)
	backup = backup.startAgain()
	eventually(t, "the backup to hear of them, and to write its record", func() bool {
		record, _ := os.ReadFile(filepath.Join(backup.Data, "broadcast.json"))
		var saved struct{ Record struct{ Seen uint64 } }
		return json.Unmarshal(record, &saved) == nil && uint64(chunk.EpochOf(saved.Record.Seen)) == first.epoch()
	})
	backup.stop()
	must(t, goOnAlone(t, first, backup))
}

// archiveAPart has an origin archive some seconds of video on the keepers, and then stops them all.
func archiveAPart(t *testing.T, origin *node, keepers []*node, size string) {
	publish(t, origin.RTMPURL, "-s", size)
	eventually(t, "some of the show to be archived", func() bool { return strings.Count(origin.stdout.String(), `"event":"archived"`) >= 2 })
	for _, n := range append(keepers, origin) {
		n.stop()
	}
}

// The backup was off while the restored origin ran, and none of that run's peers comes to it. So its later part has the lower numbers.
func TestExportSaysThatTheOrderIsUnknownIfABackupMissedARun(t *testing.T) {
	t.Parallel()
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two)
	early := startKeepers(t, first, 3)
	archiveAPart(t, first, early, "160x90")
	first = restore(t, first)
	for i, k := range early {
		early[i] = k.startAgain()
	}
	first.waitSecretsConfirmed()
	archiveAPart(t, first, early, "320x180")
	backup := startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two)
	backup.keepSecrets().vouchNotClosed()
	late := startKeepers(t, backup, 3)
	archiveAPart(t, backup, late, "480x270")
	for _, n := range slices.Concat([]*node{first, backup}, early, late) {
		n.startAgain()
	}
	eventually(t, "both parts to be listed", func() bool {
		listed, err := umbra(t, "archive", "ls", first.Link, "--stream").Output()
		return err == nil && len(slices.Compact(regexp.MustCompile(`-[0-9a-f]{16}`).FindAllString(string(listed), -1))) == 3
	})
	dir := t.TempDir()
	said, err := umbra(t, "archive", "export", first.Link, "--out", filepath.Join(dir, "unknown.mp4"), "--json").Output()
	if err == nil || !bytes.Contains(said, []byte(`"order-unknown"`)) {
		t.Errorf("export ended with %v:\n%s", err, said)
	}
	for order, want := range map[string]string{"time": "[160 320 480]", "number": "[160 480 320]"} {
		mp4 := filepath.Join(dir, order+".mp4")
		archiveCommand(t, 0, "export", first.Link, "--out", mp4, "--order", order)
		widths, err := exec.Command(need(t, "ffprobe"), "-v", "quiet", "-select_streams", "v", "-show_entries", "frame=width", "-of", "csv=p=0", mp4).Output()
		if got := fmt.Sprint(slices.Compact(regexp.MustCompile(`\d+`).FindAllString(string(widths), -1))); err != nil || got != want {
			t.Errorf("by %s, the pictures are %s wide (%v)", order, got, err)
		}
	}
}

// The two starts may by chance share numbers, so only the run tells their chunks apart.
func TestTwoStartsOfOneCopiedFolderPlayUnderDifferentRuns(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	origin.stop()
	var runs []string
	for _, folder := range []string{copyOfFolder(t, origin), copyOfFolder(t, origin)} {
		origin = origin.startAgain("--data", folder)
		viewer := startViewer(t, origin.Link)
		played := recordPlayed(t, viewer)
		feed(t, origin, 'a')
		runs = append(runs, played.waitFor(1).run)
		viewer.kill()
		origin.kill()
	}
	if runs[0] == runs[1] {
		t.Errorf("both starts played under the run %q", runs[0])
	}
}
