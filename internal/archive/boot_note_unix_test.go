//go:build linux || darwin

package archive

import (
	"crypto/ed25519"
	"os"
	"syscall"
	"testing"
)

func TestOtherUsersCannotBringABootNoteBack(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var cfg Config
	cfg.Key, cfg.TempDir = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), t.TempDir()
	check(os.Chmod(cfg.TempDir, 0o777|os.ModeSticky))
	mark := bootNoteOf(cfg)
	other := mark.path + "-other"
	check(mark.Store([]byte("heads")))
	if string(mark.Load()) != "heads" {
		t.Fatal("the mark was not set")
	}
	check(os.Link(mark.path, other))
	check(mark.Store([]byte("new")))
	check(os.Remove(mark.path))
	check(os.Rename(other, mark.path))
	if string(mark.Load()) != "new" {
		t.Error("a second name brought the earlier note back")
	}

	check(os.Remove(mark.path))
	check(os.WriteFile(other, []byte("notes"), 0o600))
	check(os.Symlink(other, mark.path))
	check(mark.Store([]byte("heads")))
	content, _ := os.ReadFile(other)
	if string(content) != "notes" {
		t.Error("the mark was written through a link")
	}

	check(os.Remove(mark.path))
	check(syscall.Mkfifo(mark.path, 0o666))
	if mark.Load() != nil {
		t.Error("a pipe passes for the mark")
	}

	check(os.Remove(mark.path))
	check(mark.Store([]byte("heads")))
	check(os.Chmod(cfg.TempDir, 0o777))
	if bootNoteOf(cfg).Load() != nil {
		t.Error("the mark counts in a folder where anybody can hide it for a while")
	}
}
