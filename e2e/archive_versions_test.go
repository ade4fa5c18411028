package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func hashOf(content ...byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func TestAnOlderVersionFetchedThroughAReceiptLeavesTheNameToTheNewest(t *testing.T) {
	o, out := newObservatory(t), t.TempDir()
	o.add("east", map[string][]byte{"v": {1}})
	o.add("east", map[string][]byte{"v": {2}})
	receipt := filepath.Join(o.origin.data, "east.receipt")
	archiveText(t, "get", receipt, hashOf(2), "--out", out)
	archiveText(t, "get", receipt, hashOf(1), "--out", out, "--replace")
	archiveText(t, "verify", receipt, hashOf(1), "--dir", out)
	if got := contentsOf(t, out); !maps.EqualFunc(got, map[string][]byte{"east/lights/v": {2}, "east/lights/v.~" + hashOf(1)[:8] + "~": {1}}, bytes.Equal) {
		t.Errorf("the folder has %v", got)
	}
}

func TestAHashWithdrawsAndRestoresAVersionOfOneNameOnly(t *testing.T) {
	o := newObservatory(t)
	o.add("north", map[string][]byte{"a": {1}, "b": {1}})
	expectListed := func(want ...string) {
		t.Helper()
		var listed []string
		for _, line := range archiveCommand(t, 0, "ls", o.origin.Link, "--telescope", "north") {
			listed = append(listed, filepath.Base(line.Item))
		}
		if !slices.Equal(listed, want) {
			t.Fatalf("the list has %q, not %q", listed, want)
		}
	}
	o.refused("--name", "withdraw", "--data", o.origin.data, hashOf(1))
	expectListed("a", "b")
	o.atOrigin("withdraw", hashOf(1), "--name", "north/lights/b")
	expectListed("a")
	o.atOrigin("withdraw", "--undo", hashOf(1)) // of which only one name is withdrawn
	expectListed("a", "b")
	o.atOrigin("withdraw", "north")
	o.refused("--name", "withdraw", "--data", o.origin.data, "--undo", hashOf(1))
	o.atOrigin("withdraw", "--undo", hashOf(1), "--name", "north/lights/a")
	expectListed("a")
}

func TestAReceiptPassesItsFolderAfterAWithdrawnVersionIsReplaced(t *testing.T) {
	o, out, receipt := newObservatory(t), t.TempDir(), filepath.Join(t.TempDir(), "receipt")
	get := func() {
		archiveText(t, "get", o.origin.Link, "east/lights/v", "--out", out, "--receipt", receipt, "--replace")
	}
	verify := func(code int) { t.Helper(); archiveCommand(t, code, "verify", receipt, "--dir", out) }
	put := func(content byte) { must(t, os.WriteFile(filepath.Join(out, "east/lights/v"), []byte{content}, 0o600)) }
	o.add("east", map[string][]byte{"v": {1}})
	o.add("east", map[string][]byte{"v": {2}})
	get()
	put(1)
	verify(1) // nothing is withdrawn yet
	put(2)
	o.atOrigin("withdraw", hashOf(2))
	get()
	verify(0)
	put(9)
	verify(1)
	put(1)
	o.add("east", map[string][]byte{"v": {3}})
	get()
	verify(0)
	archiveText(t, "get", receipt, hashOf(2), "--out", t.TempDir())
}

func TestAReceiptFromBeforeACorrectionDoesNotReplaceItByHash(t *testing.T) {
	o, out, receipt := newObservatory(t), t.TempDir(), filepath.Join(t.TempDir(), "receipt")
	o.add("east", map[string][]byte{"v": {1}})
	archiveText(t, "get", o.origin.Link, "east/lights/v", "--out", t.TempDir(), "--receipt", receipt)
	o.add("east", map[string][]byte{"v": {2}})
	archiveText(t, "get", o.origin.Link, hashOf(2), "--out", out)
	archiveText(t, "get", receipt, hashOf(1), "--out", out, "--replace")
	archiveText(t, "verify", receipt, hashOf(1), "--dir", out)
	o.expectFiles(os.DirFS(out), map[string][]byte{"east/lights/v": {2}, "east/lights/v.~" + hashOf(1)[:8] + "~": {1}})
}

func TestAHashWithdrawsANameThatIsTheStartOfAnother(t *testing.T) {
	o := newObservatory(t)
	o.add("north", map[string][]byte{"v": {1}})
	o.add("north", map[string][]byte{"v.bak": {1}})
	o.atOrigin("withdraw", hashOf(1), "--name", "north/lights/v")
	if got := listed(t, o.origin.Link, "north"); !slices.Equal(got, []string{"north/lights/v.bak"}) {
		t.Errorf("the list has %q", got)
	}
	o.atOrigin("withdraw", "north/lights/v.bak")
	for _, exit := range []int{0, 1} { // the second time, nothing of that name is withdrawn
		archiveCommand(t, exit, "withdraw", "--data", o.origin.data, "--undo", hashOf(1), "--name", "north/lights/v")
	}
	if got := listed(t, o.origin.Link, "north"); !slices.Equal(got, []string{"north/lights/v"}) {
		t.Errorf("after --undo the list has %q", got)
	}
}

func TestAWatchThatResumesAtTheOriginUndoesNoCorrection(t *testing.T) {
	t.Parallel()
	t.Run("with a keeper off", func(t *testing.T) { checkResumedWatch(t, false) })
	t.Run("with only the origin's key", func(t *testing.T) { checkResumedWatch(t, true) })
}

func checkResumedWatch(t *testing.T, onlyKey bool) {
	o, dir := newObservatory(t), filepath.Join(t.TempDir(), "lights")
	writeOld(t, filepath.Join(dir, "v"), []byte{1})
	card := t.TempDir()
	watch := start(t, umbra(t, "archive", "add", "--data", o.origin.data, "--telescope", "east", "--receipt", dir+".receipt", "--watch", dir, card))
	awaitArchived := func(item string) {
		eventually(t, "the watch to add "+item, func() bool { return watch.exited() || strings.Contains(watch.stdout.String(), "archived "+item) })
		if watch.exited() {
			t.Fatalf("the watch ended: %s", watch.stderr.String())
		}
	}
	awaitArchived("east/lights/v")
	o.add("east", map[string][]byte{"v": {2}})
	must(t, os.Remove(card))
	off, awaited := o.keepers[:1], "too few keepers" // so that no count finds three copies
	if onlyKey {
		off, awaited = o.keepers, "keepers" // so that the origin's list stays short
	}
	for _, k := range off {
		k.kill()
	}
	if o.origin.kill(); onlyKey {
		must(t, os.RemoveAll(filepath.Join(o.origin.data, "archive")))
	}
	o.origin = o.origin.restart()
	writeOld(t, filepath.Join(dir, "w"), []byte{3})
	eventually(t, "the watch to wait for keepers", func() bool { return strings.Contains(watch.stdout.String()+watch.stderr.String(), awaited) })
	for _, k := range off {
		k.startAgain()
	}
	awaitArchived("east/lights/w")
	if strings.Count(watch.stdout.String(), "archived east/lights/v") != 1 {
		t.Errorf("a file was called archived again, though no copy of it was counted:\n%s", watch.stdout.String())
	}
	out := t.TempDir()
	archiveText(t, "get", o.origin.Link, "east/lights/v", "--out", out)
	o.expectFiles(os.DirFS(out), map[string][]byte{"east/lights/v": {2}, "east/lights/v.~" + hashOf(1)[:8] + "~": {1}})
}
