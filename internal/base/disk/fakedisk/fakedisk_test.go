package fakedisk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"umbra/internal/base/disk"
)

// Each second one file changes, here and in a real folder.
func TestFilesAreAsOnAPlainDiskNowAndAfterARollback(t *testing.T) {
	const memory = 30
	names := []string{"a", "b", "c"}
	contents := func(fsys disk.FS) (all []byte) {
		for _, name := range names {
			data, err := disk.ReadFile(fsys, name, 1<<20)
			all = append(append(all, data...), byte(len(data)), map[bool]byte{true: 1}[err == nil])
		}
		return all
	}
	for seed := range uint64(50) {
		var now time.Duration
		rng, d, plain := rand.New(rand.NewPCG(seed, 0)), NewWithHistory(func() time.Duration { return now }, memory*time.Second), disk.Dir(t.TempDir())
		mount := d.Mount()
		var history [][]byte
		for range 80 {
			now += time.Second
			name, other, what, at := names[rng.IntN(3)], names[rng.IntN(3)], rng.IntN(8), rng.Int64N(20000)
			data := bytes.Repeat([]byte{byte(rng.Uint32()), 1, 2}, 1+rng.IntN(3000))
			for _, fsys := range []disk.FS{mount, plain} {
				f, _ := fsys.OpenFile(name, os.O_RDWR|os.O_CREATE)
				switch what {
				case 0:
					fsys.Rename(name, other)
				case 1:
					fsys.Remove(name)
				case 2:
					f.Truncate(at)
				default:
					f.WriteAt(data, at)
				}
				f.Close()
			}
			if history = append(history, contents(plain)); !bytes.Equal(contents(mount), contents(plain)) {
				t.Fatalf("seed %d differs after %v", seed, now)
			}
		}
		if d.RollBack(); !bytes.Equal(contents(d.Mount()), history[len(history)-1-memory]) {
			t.Fatalf("seed %d differs after a rollback", seed)
		}
	}
}

func TestFaultsStayOnTheirOwnDisk(t *testing.T) {
	now, data := func() time.Duration { return 0 }, bytes.Repeat([]byte("shared"), sharedBytes)
	sick, sound := NewWithHistory(now, 0), NewWithHistory(now, 0)
	onSick, onSound := sick.Mount(), sound.Mount()
	if err := errors.Join(disk.WriteFile(onSick, "f", data), disk.WriteFile(onSound, "f", data)); err != nil {
		t.Fatal(err)
	}
	sick.Rot(rand.New(rand.NewPCG(1, 2)))
	rotten, _ := disk.ReadFile(onSick, "f", 1<<20)
	kept, _ := disk.ReadFile(onSound, "f", 1<<20)
	if len(rotten) != len(data) || bytes.Equal(rotten, data) || !bytes.Equal(kept, data) {
		t.Error("rot should change one disk's bytes and nothing else")
	}
	sick.SetFull(true)
	if err := disk.WriteFile(onSick, "g", data); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a full disk: %v", err)
	}
	if err := errors.Join(onSick.Remove("f"), disk.WriteFile(onSick, "g", data)); err != nil {
		t.Errorf("a full disk with room made: %v", err)
	}
	onSick.Unmount()
	if err := onSick.Remove("g"); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("a dead process: %v", err)
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	d := New()
	if err := disk.WriteFile(d, "f", []byte("synced")); err != nil {
		t.Fatal(err)
	}
	f, _ := d.OpenFile("f", os.O_RDWR)
	f.WriteAt([]byte("changed, and longer"), 0)
	d.OpenFile("new", os.O_RDWR|os.O_CREATE)
	after := d.PowerLoss(nil)
	names, _ := after.ReadDir(".")
	if data, _ := disk.ReadFile(after, "f", 100); string(data) != "synced" || len(names) != 1 {
		t.Errorf("found %q in a folder of %v", data, names)
	}
}
