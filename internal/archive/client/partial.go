package client

// This file writes a download's temporary files. All runs in a folder use the same one for an item, so that any can resume it.
// They write the same bytes there. But each may remove or rename it, so a run gives the item's name only to the file that it has checked.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"umbra/internal/archive/catalogue"
)

var (
	namingSeed = maphash.MakeSeed()
	errTaken   = errors.New("another run has taken the temporary file")
)

// write calls fill to complete a temporary file beside the target, and then renames it.
func (d *Download) write(ctx context.Context, t target, fill func(*os.File) error) error {
	dir, name := d.place(t)
	err := d.writeOnce(ctx, t, fill)
	for err == errTaken && compare(dir, name, t.Item) != nil {
		err = d.writeOnce(ctx, t, fill)
	}
	if err == errTaken {
		setDate(dir, name, t) // this run may have written to it since the other named it
	} else if err != nil {
		return err
	}
	return syncFolder(dir, filepath.Dir(name))
}

func (d *Download) writeOnce(ctx context.Context, t target, fill func(*os.File) error) error {
	dir, name := d.place(t)
	id := sha256.Sum256(append(t.Hash[:], t.name...))
	partial := filepath.Join(filepath.Dir(name), fmt.Sprintf(".umbra-%x.part", id[:8]))
	f, err := dir.OpenFile(partial, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer f.Close()
	err = fill(f)
	info, statErr := f.Stat()
	if statErr == nil && info.Size() > t.Size {
		statErr = f.Truncate(t.Size)
	}
	if err == nil {
		err = syncFile(f) // or a power cut could leave the name without the bytes
	}
	if err = errors.Join(err, statErr); err != nil {
		if info != nil && info.Size() == 0 {
			dir.Remove(partial)
		}
		return err
	}
	return d.giveName(ctx, t, partial, f)
}

// giveName renames a target's complete temporary file, and closes it.
func (d *Download) giveName(ctx context.Context, t target, partial string, f *os.File) error {
	dir, name := d.place(t)
	naming := &d.naming[maphash.String(namingSeed, catalogue.FoldName(t.name))%uint64(len(d.naming))]
	naming.Lock()
	defer naming.Unlock()
	// Another program, or another item on a disk that ignores case, may have taken the name since it was checked.
	if compare(dir, name, t.Item) == ErrDiffers {
		if err := d.mayReplace(ctx, t); err != nil {
			dir.Remove(partial)
			return err
		}
	}
	claimed := partial + rand.Text() // no other run puts a file there
	if err := dir.Rename(partial, claimed); errors.Is(err, fs.ErrNotExist) {
		return errTaken
	} else if err != nil {
		return err
	}
	err := errTaken
	// Some drives give a file another identity when it is renamed.
	if isOpenAs(f, dir, claimed) || compare(dir, claimed, t.Item) == nil {
		err = f.Close()
	}
	if err == nil {
		setDate(dir, claimed, t)
		err = dir.Rename(claimed, name)
	}
	if err != nil && errors.Is(dir.Rename(claimed, partial), fs.ErrNotExist) {
		return errTaken
	}
	return err
}

var claim = regexp.MustCompile(`^(\.umbra-[0-9a-f]{16}\.part)[A-Z2-7]+$`)

// releaseClaims gives the temporary files back their shared names, if a run was killed while it named them. One that still runs takes its file again.
func (d *Download) releaseClaims(folder string) {
	dir, err := d.Root.Open(folder)
	if err != nil {
		return
	}
	names, _ := dir.Readdirnames(0)
	dir.Close()
	for _, name := range names {
		if match := claim.FindStringSubmatch(name); match != nil {
			d.Root.Rename(filepath.Join(folder, name), filepath.Join(folder, match[1]))
		}
	}
}

func isOpenAs(f *os.File, dir *os.Root, name string) bool {
	open, err := f.Stat()
	named, otherErr := dir.Stat(name)
	return err == nil && otherErr == nil && os.SameFile(open, named)
}

// setDate may fail, since some drives keep no dates. The bytes are what matters.
func setDate(dir *os.Root, name string, t target) {
	dir.Chtimes(name, time.Time{}, time.Unix(0, t.FileDate()))
}
