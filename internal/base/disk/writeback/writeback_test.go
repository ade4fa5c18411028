package writeback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
)

func sameFiles(got, want disk.FS) error {
	names, _ := want.ReadDir("d")
	if listed, err := got.ReadDir("d"); err != nil || !slices.Equal(slices.DeleteFunc(listed, isTemp), names) {
		return fmt.Errorf("it lists %v, not %v: %v", listed, names, err)
	}
	for _, name := range names {
		a, err := disk.ReadFile(got, "d/"+name, 1<<30)
		if b, _ := disk.ReadFile(want, "d/"+name, 1<<30); err != nil || !bytes.Equal(a, b) {
			return fmt.Errorf("%s differs: %v", name, err)
		}
	}
	return nil
}

func isTemp(name string) bool { return len(name) > 1 }

// Random changes go to an FS whose disk fails and hangs at random, and to a plain disk.
func TestItReadsLikeAHealthyDiskAndCatchesUp(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			rng, base, plain := rand.New(rand.NewPCG(seed, 0)), fakedisk.New(), fakedisk.New()
			f := New(ctx, base)
			faults := []func() error{
				func() error { return nil },
				func() error { return syscall.ENOSPC },
				func() error { time.Sleep(10 * time.Second); return nil },
				func() error { return []error{nil, nil, syscall.EIO}[rand.IntN(3)] },
			}
			for step := range 60 {
				if step%10 == 0 {
					fault := faults[rng.IntN(len(faults))]
					base.SetFault(func(write bool) error {
						if !write {
							return nil
						}
						return fault()
					})
				}
				name, kind, back := "d/"+string(rune('a'+rng.IntN(3))), rng.IntN(10), int64(rng.IntN(2)*rng.IntN(3000))
				data := bytes.Repeat([]byte{byte(step)}, []int{0, 10, 2000, keptBytes}[rng.IntN(4)])
				began := time.Now()
				for _, fsys := range []disk.FS{f, plain} {
					var err error
					switch {
					case step == 0:
						_, err = disk.Folder(fsys, "d")
					case kind == 0:
						if err = fsys.Remove(name); fsys == plain && errors.Is(err, fs.ErrNotExist) {
							err = nil // a write-behind disk cannot know this in time
						}
					case kind == 1:
						err = disk.WriteFile(fsys, name, data)
					default:
						err = writeNearEnd(fsys, name, data, back, kind == 2)
					}
					if err != nil {
						t.Fatalf("seed %d, step %d: %v", seed, step, err)
					}
				}
				if took := time.Since(began); took > syncWait {
					t.Fatalf("seed %d, step %d waited %v", seed, step, took)
				}
				if err := sameFiles(f, plain); err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
				time.Sleep(time.Second / 3)
			}
			base.SetFault(nil)
			time.Sleep(time.Minute)
			base.SyncDir("d") // removals are not synced
			if err := errors.Join(f.Trouble(), sameFiles(base.PowerLoss(nil), plain)); err != nil {
				t.Fatalf("seed %d, once the disk works: %v", seed, err)
			}
		})
	}
}

func writeNearEnd(fsys disk.FS, name string, data []byte, back int64, cut bool) error {
	file, err := fsys.OpenFile(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	size, _ := fsys.Size(name)
	at := max(0, size-back)
	if cut {
		err = file.Truncate(at)
	}
	_, writing := file.WriteAt(data, at)
	return errors.Join(err, writing, file.Sync(), file.Close())
}

func TestMemoryIsBoundedAndTroubleIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		base, hang := fakedisk.New(), make(chan struct{})
		base.SetFault(func(bool) error { <-hang; return syscall.EROFS })
		f, data, taken := New(ctx, base), make([]byte, MaxBytes/32), 0
		for f.Put(fmt.Sprint(taken), data, time.Second) == nil {
			taken++
		}
		if taken != 32 || f.Trouble() != errHung {
			t.Errorf("it took %d files, and reports %v", taken, f.Trouble())
		}
		close(hang)
		time.Sleep(time.Minute)
		if f.Remove("0"); !errors.Is(f.Trouble(), syscall.EROFS) || f.Put("more", data, 0) != nil {
			t.Errorf("it reports %v, or a removal made no room", f.Trouble())
		}
		if _, err := f.Size("0"); !errors.Is(err, fs.ErrNotExist) {
			t.Error("a removed file is still there")
		}
	})
}
