package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// markBytes is a mark's fixed size, well within one disk sector.
const markBytes = 448

// Mark is a small record that changes too often to Save. It is overwritten in place
// and not synced: it survives the death of the process, but after a power cut
// it may be half a minute old.
type Mark struct {
	dir  *Dir
	path string
	file *os.File // opened by Set
}

// Mark returns the named mark, and reads its value unless it is missing or damaged.
func (d *Dir) Mark(name string, value any) (*Mark, error) {
	if err := d.Load(name, value); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return &Mark{dir: d, path: filepath.Join(d.Path, name)}, nil
}

// Set stores value, which must fit markBytes. It must not be called concurrently.
func (m *Mark) Set(value any) error {
	text, err := encode(value)
	if err != nil {
		return err
	}
	text = fmt.Appendf(nil, "%-*s", markBytes, text)
	if m.current() {
		if _, err := m.file.WriteAt(text, 0); err == nil {
			return nil
		}
	}
	// A file that was open while its drive was away stays dead.
	m.Close()
	if err := m.dir.Check(); err != nil {
		return err
	}
	if m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	_ = m.file.Truncate(markBytes) // matters only if the file is damaged
	_, err = m.file.WriteAt(text, 0)
	return err
}

// current reports whether the file that is open is the one in the folder.
func (m *Mark) current() bool {
	if m.file == nil {
		return false
	}
	open, err := m.file.Stat()
	named, namedErr := os.Stat(m.path)
	return err == nil && namedErr == nil && os.SameFile(open, named)
}

// Close releases the file.
func (m *Mark) Close() {
	if m.file != nil {
		m.file.Close()
		m.file = nil
	}
}
