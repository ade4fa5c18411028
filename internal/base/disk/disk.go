// Package disk is the few file operations that durability rests on. They are
// an interface so that tests can lose unsynced writes at any step.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
)

// FS is one folder. Names are relative to it, with forward slashes.
type FS interface {
	OpenFile(name string, flag int) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	Mkdir(name string) error
	ReadDir(name string) ([]string, error)
	Size(name string) (int64, error)
	// SyncDir makes the folder's names durable, though not the files' bytes.
	SyncDir(name string) error
}

// File is an open file. Its bytes are durable once Sync has succeeded.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// Dir is a folder of the operating system.
type Dir string

// usualBlockBytes is the least room that a file takes on most drives.
const usualBlockBytes = 4096

// Make creates a folder and its parents, durably.
func Make(dir string) (Dir, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	// Any parent may have been made a moment ago, by this process or another.
	// One that this user cannot open or change is the system's, and long durable.
	for parent := filepath.Dir(dir); ; parent = filepath.Dir(parent) {
		if err := Dir(parent).SyncDir("."); err != nil && parent == filepath.Dir(dir) && !ReadOnly(err) {
			return "", err
		}
		if parent == filepath.Dir(parent) {
			return Dir(dir), nil
		}
	}
}

func (d Dir) path(name string) string { return filepath.Join(string(d), filepath.FromSlash(name)) }

func (d Dir) OpenFile(name string, flag int) (File, error) {
	f, err := os.OpenFile(d.path(name), flag, 0o600)
	if flag&os.O_CREATE != 0 && d.remadeFolderOf(name, err) {
		f, err = os.OpenFile(d.path(name), flag, 0o600)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d Dir) Rename(from, to string) error {
	err := os.Rename(d.path(from), d.path(to))
	if d.remadeFolderOf(to, err) {
		err = os.Rename(d.path(from), d.path(to))
	}
	return err
}

// remadeFolderOf makes a file's folder again if err says that it has gone, since cleaning programs remove empty ones.
// It never makes the Dir itself, whose drive may be away.
func (d Dir) remadeFolderOf(name string, err error) bool {
	folder := path.Dir(name)
	return errors.Is(err, fs.ErrNotExist) && folder != "." && d.Mkdir(folder) == nil && d.SyncDir(path.Dir(folder)) == nil
}

func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

func (d Dir) Mkdir(name string) error {
	if name == "." {
		_, err := Make(string(d))
		return err
	}
	return os.Mkdir(d.path(name), 0o700)
}

func (d Dir) ReadDir(name string) ([]string, error) {
	f, err := os.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Readdirnames(0)
}

func (d Dir) Size(name string) (int64, error) {
	info, err := os.Stat(d.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d Dir) SyncDir(name string) error {
	if runtime.GOOS == "windows" {
		return nil // it has no such call; NTFS journals names
	}
	f, err := os.Open(d.path(name))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Folder makes sure that a subfolder exists, and returns its names. Both are
// durable on return: a process that crashed may have left them unsynced.
func Folder(fsys FS, name string) ([]string, error) {
	if err := fsys.Mkdir(name); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := errors.Join(fsys.SyncDir(name), fsys.SyncDir(path.Dir(name))); err != nil {
		return nil, err
	}
	return fsys.ReadDir(name)
}

// OpenFolder is Folder for a caller that is of use on a read-only disk too. There, a folder that does not exist is empty.
func OpenFolder(fsys FS, name string) ([]string, error) {
	names, err := Folder(fsys, name)
	if !ReadOnly(err) {
		return names, err
	}
	if names, err = fsys.ReadDir(name); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// TempSuffix ends the name of a file that WriteFile did not finish.
const TempSuffix = ".new"

// WriteFile replaces a file durably: after a crash it is whole, old or new.
func WriteFile(fsys FS, name string, data []byte) error {
	return WriteFileThen(fsys, name, data, func() {})
}

// WriteFileThen is WriteFile that calls written once the temporary file has all the bytes, before any sync.
func WriteFileThen(fsys FS, name string, data []byte, written func()) error {
	temp := name + TempSuffix
	f, err := fsys.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		written()
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		fsys.Remove(temp)
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

// ReadFile reads a whole file of at most limit bytes.
func ReadFile(fsys FS, name string, limit int64) ([]byte, error) {
	size, err := fsys.Size(name)
	if err != nil {
		return nil, err
	}
	if size > limit {
		return nil, &fs.PathError{Op: "read", Path: name, Err: errors.New("file is too large")}
	}
	f, err := fsys.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}
