package datadir

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"umbra/internal/base/disk"
)

// move is a rename that also reaches another drive, and that joins a folder to one which exists. Each file is
// durably in its new place before it leaves the old one, so after a crash the same call goes on.
// The caller syncs the two parents.
func move(from, to string) error {
	info, err := os.Lstat(from)
	if err != nil {
		return err
	}
	there, err := os.Stat(to)
	if join := info.IsDir() && err == nil && there.IsDir(); !join && os.Rename(from, to) == nil {
		return nil
	}
	if info.IsDir() {
		err = moveContents(from, to)
	} else {
		err = copyFile(from, to)
	}
	if err == nil {
		err = disk.Dir(filepath.Dir(to)).SyncDir(".")
	}
	if err != nil {
		return err
	}
	return os.Remove(from)
}

func moveContents(from, to string) error {
	entries, err := os.ReadDir(from)
	if err == nil {
		_, err = disk.Make(to)
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = move(filepath.Join(from, entries[i].Name()), filepath.Join(to, entries[i].Name()))
	}
	if err != nil {
		return err
	}
	return disk.Dir(to).SyncDir(".")
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	temp, err := os.OpenFile(to+disk.TempSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = io.Copy(temp, source)
	if err = errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	return os.Rename(temp.Name(), to)
}
