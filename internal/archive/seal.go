package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
)

// An origin's folder is sealed while it has every revocation that its origin has known. The seal is two empty files, since a full
// disk still takes those: sealMark, and one that is named by when sealMark was made. Copying the folder breaks that.
const (
	sealFolder = "seal"
	sealMark   = "mark"
	// sealCopy is a third file, in a copy that a command has marked as one. Only the origin removes it, once it has started as a copy must.
	sealCopy = "copy"
	// sealWait is the most that a revocation, or the origin's exit, waits for the seal.
	sealWait = time.Second
)

// seal is the path of a sealFolder.
type seal string

func sealOf(dataDir string) seal { return seal(filepath.Join(dataDir, Folder, sealFolder)) }

// Restored reports whether an origin's data folder is a copy, or lacks a revocation that the disk did not take.
// One that was never sealed, as by an earlier release, is taken for the original.
func Restored(dataDir string) bool {
	made, whole := sealOf(dataDir).check()
	return made && !whole
}

// ifRestored calls mark if the folder is Restored and no command has marked it yet, and lets nobody change the seal meanwhile.
func ifRestored(dataDir string, mark func() error) error {
	if !Restored(dataDir) {
		return nil
	}
	s := sealOf(dataDir)
	return s.locked(func() error {
		if _, marked := s.check(sealCopy); marked || !Restored(dataDir) { // another process was renewing the seal
			return nil
		}
		return mark()
	})
}

// locked has the origin and the operator's commands take turns at the seal.
func (s seal) locked(change func() error) error {
	lock := flock.New(string(s) + ".lock")
	lock.Lock() // a disk that refuses this takes no seal either, and the origin must still start on it
	defer lock.Close()
	return change()
}

var sealFileName = fileNames(sealMark + `|` + sealCopy + `|0|\d{15,}`)

// files names the seal's own files. Any other in its folder is the owner's.
func (s seal) files() ([]string, error) {
	names, err := disk.Dir(s).ReadDir(".")
	return slices.DeleteFunc(names, func(name string) bool { return !sealFileName.MatchString(name) }), err
}

// check calls a seal whole if it has just its two files, and the further ones.
func (s seal) check(further ...string) (made, whole bool) {
	names, err := s.files()
	slices.Sort(names)
	return err == nil && len(names) > 0, slices.Equal(names, slices.Concat([]string{s.stamp()}, further, []string{sealMark}))
}

func (s seal) stamp() string {
	return strconv.FormatInt(station.MadeAt(filepath.Join(string(s), sealMark)), 10)
}

// crack leaves only the mark.
func (s seal) crack() error {
	if err := os.Mkdir(string(s), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	names, err := s.files()
	if !slices.Contains(names, sealMark) {
		err = errors.Join(err, disk.WriteFile(disk.Dir(s), sealMark, nil))
	}
	for _, name := range names {
		if name != sealMark {
			err = errors.Join(err, disk.Dir(s).Remove(name))
		}
	}
	return errors.Join(err, disk.Dir(s).SyncDir("."))
}

// renew makes a new mark, so that no earlier copy has the same even if it is restored over this folder.
func (s seal) renew(further ...string) error {
	err := s.crack()
	for _, name := range append(further, sealMark) {
		err = errors.Join(err, disk.WriteFile(disk.Dir(s), name, nil))
	}
	if err != nil {
		return err
	}
	return disk.WriteFile(disk.Dir(s), s.stamp(), nil)
}

// mend is renew for the origin. A first seal appears whole, or a crash would leave the original looking like a copy.
func (s seal) mend() error {
	if _, err := os.Lstat(string(s)); !errors.Is(err, fs.ErrNotExist) {
		return s.renew()
	}
	first := s + disk.TempSuffix
	if err := first.renew(); err != nil {
		return err
	}
	if err := os.Rename(string(first), string(s)); err != nil {
		return err
	}
	return disk.Dir(filepath.Dir(string(s))).SyncDir(".")
}

// keepSealed renews the seal once the disk has each new revocation. had is how many there were at the start.
// A disk that hangs delays the exit by sealWait at most.
func (o *Origin) keepSealed(ctx context.Context, r *registrar.Registrar, had int) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s := sealOf(o.cfg.Dir)
		_, whole := s.check()
		for more := true; ; more = wait.For(ctx, r.Tick/30) {
			// If either step fails, the next round tries again.
			if count := r.Catalogue.Revocations(); count != had {
				if whole = false; o.folder.Check() == nil && s.locked(s.crack) == nil {
					had = count
				}
			}
			o.sealedFor.Store(int64(had))
			if !whole && r.DiskHasAll() && o.folder.Check() == nil {
				whole = s.locked(s.mend) == nil
			}
			if !more {
				return
			}
			if !whole {
				wait.For(ctx, r.Tick/3)
			}
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(sealWait):
	}
}

// awaitSeal waits until the seal allows for every revocation so far.
func (o *Origin) awaitSeal(ctx context.Context, r *registrar.Registrar) {
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	for o.sealedFor.Load() < int64(r.Catalogue.Revocations()) && wait.For(ctx, sealWait/100) {
	}
}
