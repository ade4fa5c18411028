package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// markBytes is a mark's fixed size, well within one disk sector.
const markBytes = 384

// Mark is a small record that changes too often to Save. It is overwritten in place
// and not synced: it survives the death of the process, but after a power cut
// it may be half a minute old.
type Mark struct {
	path string
	file *os.File // opened by the first Set
}

// Mark returns the named mark, and reads its value unless it is missing or damaged.
func (d *Dir) Mark(name string, value any) (*Mark, error) {
	if err := d.Load(name, value); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return &Mark{path: filepath.Join(d.Path, name)}, nil
}

// Set stores value, which must fit markBytes. It must not be called concurrently.
func (m *Mark) Set(value any) error {
	text, err := encode(value)
	if err != nil {
		return err
	}
	if m.file == nil {
		if m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
		_ = m.file.Truncate(markBytes) // matters only if the file is damaged
	}
	_, err = m.file.WriteAt(fmt.Appendf(nil, "%-*s", markBytes, text), 0)
	return err
}

// Close releases the file.
func (m *Mark) Close() {
	if m.file != nil {
		m.file.Close()
	}
}
