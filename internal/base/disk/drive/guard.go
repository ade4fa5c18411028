package drive

import (
	"cmp"

	"umbra/internal/base/disk"
)

// Guard returns fsys with each operation failing as check does. It checks before the operation, so that no other folder is
// changed, and after it, so that no answer is another folder's. A file that is open stays in its folder by itself.
func Guard(fsys disk.FS, check func() error) disk.FS { return guarded{fsys, check} }

type guarded struct {
	fs    disk.FS
	check func() error
}

func (g guarded) do(operation func() error) error {
	if err := g.check(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(g.check(), err)
}

func (g guarded) OpenFile(name string, flag int) (f disk.File, err error) {
	err = g.do(func() error { f, err = g.fs.OpenFile(name, flag); return err })
	if err != nil && f != nil {
		f.Close()
		return nil, err
	}
	return f, err
}

func (g guarded) ReadDir(name string) (names []string, err error) {
	err = g.do(func() error { names, err = g.fs.ReadDir(name); return err })
	return names, err
}

func (g guarded) Size(name string) (size int64, err error) {
	err = g.do(func() error { size, err = g.fs.Size(name); return err })
	return size, err
}

func (g guarded) Rename(from, to string) error {
	return g.do(func() error { return g.fs.Rename(from, to) })
}
func (g guarded) Remove(name string) error  { return g.do(func() error { return g.fs.Remove(name) }) }
func (g guarded) Mkdir(name string) error   { return g.do(func() error { return g.fs.Mkdir(name) }) }
func (g guarded) SyncDir(name string) error { return g.do(func() error { return g.fs.SyncDir(name) }) }
