//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// stoppedOrigin has written its secrets and opened its archive.
func stoppedOrigin(t *testing.T, data string) (origin *node, in func(name string) string) {
	origin = startOrigin(t, "--data", data)
	in = func(name string) string { return filepath.Join(data, name) }
	for _, name := range []string{"secrets.json", "archive/broadcast"} {
		eventually(t, name+" to be written", func() bool { _, err := os.Stat(in(name)); return err == nil })
	}
	origin.stop()
	return origin, in
}

func textOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func TestAnOlderSecretsFileBringsBackNoSecretThatTheKeyKnowsAsReplaced(t *testing.T) {
	t.Parallel()
	origin, in := stoppedOrigin(t, t.TempDir())
	first := textOf(t, in("secrets.json"))
	second, third := strings.Replace(first, origin.Token, "secondtoken", 1), strings.Replace(first, origin.Token, "thirdtoken", 1)
	for i, text := range []string{second, third, first, second} {
		must(t, os.WriteFile(in("secrets.json"), []byte(text), 0o600))
		again, want := origin.restart(), "thirdtoken"
		if i == 0 {
			want = "secondtoken"
		}
		if again.Token != want || again.warns("secret-was-replaced") != (i >= 2) {
			t.Errorf("start %d has the token %s, and warns %v", i, again.Token, again.status().Warnings)
		}
		again.stop()
		if !strings.Contains(textOf(t, in("origin.key")), want) || !strings.Contains(textOf(t, in("secrets.json")), want) {
			t.Errorf("start %d left another token on the disk", i)
		}
	}
}

func TestAnEarlierReleasesSecretMayDifferInOneBit(t *testing.T) {
	t.Parallel()
	origin, in := stoppedOrigin(t, t.TempDir())
	withoutChecksum(t, in("origin.key"))
	edited := []byte(origin.Token)
	edited[strings.IndexAny(origin.Token, "0123456789bcde")] ^= 1
	must(t, os.WriteFile(in("secrets.json"), []byte(strings.Replace(textOf(t, in("secrets.json")), origin.Token, string(edited), 1)), 0o600))
	for range 2 {
		again := origin.restart()
		if again.stop(); again.Token != string(edited) {
			t.Errorf("the token is %s, want %s", again.Token, edited)
		}
	}
}

func TestABroadcastGoesOnWhenItsKeyIsPutBack(t *testing.T) {
	t.Parallel()
	origin, in := stoppedOrigin(t, t.TempDir())
	key := textOf(t, in("origin.key"))
	must(t, os.WriteFile(in("archive/stations-checked"), nil, 0o600)) // one of umbra's names, which no start writes or removes
	for _, cutShort := range []bool{false, true} {
		must(t, os.Remove(in("origin.key")))
		stoppedOrigin(t, in("."))
		if cutShort { // once the other broadcast's files were out of the way
			must(t, os.RemoveAll(in("archive")))
		}
		must(t, os.WriteFile(in("origin.key"), []byte(key), 0o600))
		again := origin.restart()
		again.stop()
		if _, err := os.Stat(in("archive/stations-checked")); err != nil || again.Token != origin.Token {
			t.Errorf("it has another token, or lacks its archive: %v", err)
		}
	}
}

func TestFilesThatWereHalfSetAsideComeBackWithTheKey(t *testing.T) {
	t.Parallel()
	origin, in := stoppedOrigin(t, t.TempDir())
	must(t, os.MkdirAll(in("other-broadcast.new/archive"), 0o700))
	must(t, os.WriteFile(in("other-broadcast.new/archive/only-here"), nil, 0o600))
	machine := textOf(t, in("machine.key"))
	must(t, os.Rename(in("machine.key"), in("other-broadcast.new/machine.key")))
	origin.restart().stop()
	if _, err := os.Stat(in("archive/only-here")); err != nil || textOf(t, in("machine.key")) != machine {
		t.Errorf("it has another machine.key, or lacks part of its archive: %v", err)
	}
}

func TestAFirstStartUsesTheArchiveFolderThatWasPreparedForIt(t *testing.T) {
	t.Parallel()
	data, drive := t.TempDir(), t.TempDir()
	must(t, os.Symlink(drive, filepath.Join(data, "archive")))
	stoppedOrigin(t, data)
	if len(filesIn(t, drive)) == 0 {
		t.Error("the archive is not on the drive")
	}
}

func TestAKeyBehindALinkStaysThere(t *testing.T) {
	t.Parallel()
	origin, in := stoppedOrigin(t, t.TempDir())
	vault := filepath.Join(t.TempDir(), "key")
	withoutChecksum(t, in("origin.key"))
	must(t, os.Rename(in("origin.key"), vault))
	must(t, os.Symlink(vault, in("origin.key")))
	origin.restart().stop()
	if _, err := os.Readlink(in("origin.key")); err != nil || !strings.Contains(textOf(t, vault), "crc32") {
		t.Errorf("the link is gone, or the key has no checksum: %v", err)
	}

	must(t, os.Remove(vault)) // as if its drive were not mounted
	p := start(t, umbra(t, "origin", "--data", in("."), "--listen", anyPort, "--http", anyPort, "--rtmp", "off"))
	eventually(t, "umbra to give up", p.exited)
	if p.wait() != 1 || !strings.Contains(p.stderr.String(), vault) {
		t.Errorf("it gave %d: %s", p.wait(), p.stderr.String())
	}
}
