package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// mirrorSuffix ends the name of a record's second copy.
const mirrorSuffix = ".copy"

// SaveMirrored is Save for a record that nothing else could replace. It writes a
// second copy first, so that the copy is never the older one.
func (d *Dir) SaveMirrored(name string, record any) error {
	if err := d.Save(name+mirrorSuffix, record); err != nil {
		return err
	}
	return d.Save(name, record)
}

// LoadMirrored is Load that falls back on the second copy if the first is damaged or
// missing. needsSave says that one of the two needs to be saved again.
func (d *Dir) LoadMirrored(name string, record any) (needsSave bool, err error) {
	path := filepath.Join(d.Path, name)
	err = load(path, record)
	missing := errors.Is(err, fs.ErrNotExist)
	if !missing && !errors.Is(err, ErrDamaged) {
		return load(path+mirrorSuffix, new(any)) != nil, err
	}
	switch second := load(path+mirrorSuffix, record); {
	case !errors.Is(second, fs.ErrNotExist):
		return true, second
	case missing:
		return false, nil
	}
	return true, err
}
