//go:build linux || darwin

package archive

import (
	"crypto/ed25519"
	"os"
	"syscall"
	"testing"
)

func TestOtherUsersCannotBringTheBlankMarkBack(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var cfg Config
	cfg.Key, cfg.TempDir = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), t.TempDir()
	check(os.Chmod(cfg.TempDir, 0o777|os.ModeSticky))
	mark := blankMarkOf(cfg)
	other := mark.path + "-other"
	mark.set()
	if !mark.isSet() {
		t.Fatal("the mark was not set")
	}
	check(os.Link(mark.path, other))
	check(mark.clear())
	check(os.Rename(other, mark.path))
	if mark.isSet() {
		t.Error("a second name brought the mark back")
	}

	check(os.Remove(mark.path))
	check(os.WriteFile(other, []byte("notes"), 0o600))
	check(os.Symlink(other, mark.path))
	mark.set()
	content, _ := os.ReadFile(other)
	if string(content) != "notes" {
		t.Error("the mark was written through a link")
	}

	check(os.Remove(mark.path))
	check(syscall.Mkfifo(mark.path, 0o666))
	if mark.isSet() {
		t.Error("a pipe passes for the mark")
	}

	check(os.Remove(mark.path))
	mark.set()
	check(os.Chmod(cfg.TempDir, 0o777))
	if blankMarkOf(cfg).isSet() {
		t.Error("the mark counts in a folder where anybody can hide it for a while")
	}
}
