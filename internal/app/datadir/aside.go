package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"umbra/internal/base/disk"
)

// asideFolder begins the name of a folder, inside the data folder, that has what belongs to another broadcast.
const asideFolder = "other-broadcast"

// staging is the name of such a folder until all its files are there.
const staging = asideFolder + disk.TempSuffix

// returningFile is in such a folder while its files are being moved back.
const returningFile = "returning"

// SetAside moves files and folders to a new data folder inside this one, in order, and returns its path.
// That is empty if none of them exists. After a crash, the same call goes on where it stopped.
func (d *Dir) SetAside(names ...string) (string, error) {
	root := disk.Dir(d.Path)
	changed := map[string]bool{}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(d.Path, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		to := path.Join(staging, name)
		if !changed[path.Dir(to)] {
			if _, err := disk.Make(filepath.Join(d.Path, path.Dir(to))); err != nil {
				return "", err
			}
		}
		if err := move(filepath.Join(d.Path, name), filepath.Join(d.Path, to)); err != nil {
			return "", err
		}
		changed[path.Dir(name)], changed[path.Dir(to)] = true, true
	}
	if len(changed) == 0 && !d.halfSetAside() {
		return "", nil
	}
	// With a lock's file, Exists takes it for a data folder.
	err := disk.WriteFile(root, path.Join(staging, LockFile), nil)
	for folder := range changed {
		err = errors.Join(err, root.SyncDir(folder))
	}
	if err != nil {
		return "", err
	}
	for i := 1; ; i++ {
		name := fmt.Sprintf("%s-%d", asideFolder, i)
		if _, err := root.Size(name); err != nil {
			return filepath.Join(d.Path, name), errors.Join(root.Rename(staging, name), root.SyncDir("."))
		}
	}
}

// AsideFolders returns the paths of those that SetAside made, and that nobody has put a key in since.
func (d *Dir) AsideFolders() (paths []string) {
	entries, _ := os.ReadDir(d.Path)
	for _, entry := range entries {
		folder := filepath.Join(d.Path, entry.Name())
		if _, err := os.Lstat(filepath.Join(folder, string(OriginKey))); strings.HasPrefix(entry.Name(), asideFolder) && errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, folder)
		}
	}
	return paths
}

func (d *Dir) halfSetAside() bool {
	_, err := os.Stat(filepath.Join(d.Path, staging))
	return err == nil
}

// UndoSettingAside takes back what a SetAside has moved, if that failed or was cut short.
func (d *Dir) UndoSettingAside() error {
	if !d.halfSetAside() {
		return nil
	}
	return d.TakeBack(filepath.Join(d.Path, staging))
}

// TakeBack undoes SetAside. If it is cut short, FinishTakingBack goes on.
func (d *Dir) TakeBack(aside string) error {
	if filepath.Base(aside) != staging {
		if _, err := d.SetAside(); err != nil { // it may lack only its last step
			return err
		}
	}
	if err := disk.WriteFile(disk.Dir(aside), returningFile, nil); err != nil {
		return err
	}
	return d.FinishTakingBack()
}

// FinishTakingBack does nothing unless a TakeBack has begun.
func (d *Dir) FinishTakingBack() error {
	for _, folder := range d.AsideFolders() {
		aside := disk.Dir(folder)
		names, _ := aside.ReadDir(".")
		if !slices.Contains(names, returningFile) {
			continue
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == LockFile || name == returningFile }) {
			if err := move(filepath.Join(folder, name), filepath.Join(d.Path, name)); err != nil {
				return err
			}
		}
		if err := errors.Join(disk.Dir(d.Path).SyncDir("."), aside.SyncDir(".")); err != nil {
			return err
		}
		aside.Remove(LockFile)
		aside.Remove(returningFile)
		os.Remove(folder)
	}
	return nil
}
