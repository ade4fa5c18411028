package store

import (
	"errors"
	"os"

	"umbra/internal/base/disk"
)

// MendMagic mends a shelf whose first bytes are its only damage. That needs
// no other holder, since the shelf's name shows that the manifest is right again.
func (s *Store) MendMagic(id ID) error {
	f, err := s.fs.OpenFile(fileName(id), os.O_RDONLY)
	if err != nil {
		return err
	}
	head := make([]byte, MaxManifestBytes)
	n, _ := f.ReadAt(head, 0) // after an error the hash is wrong
	f.Close()
	sound := string(head[:len(magic)]) == magic
	copy(head, magic)
	m, err := ParseManifest(head[:n])
	if sound || err != nil || m.ID() != id {
		return ErrDamaged
	}
	return s.Mend(m, func(int) ([]byte, error) { return nil, ErrDamaged })
}

// Mend rewrites in place what is wrong with a damaged shelf, from pieces that
// get supplies. Sound pieces are left alone, so a crash makes nothing worse.
func (s *Store) Mend(m Manifest, get func(piece int) ([]byte, error)) error {
	id := m.ID()
	f, err := s.fs.OpenFile(fileName(id), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.WriteAt(m, 0); err != nil {
		return err
	}
	var buf []byte
	for piece := range m.Pieces() {
		if buf, err = readPiece(f, m, piece, buf); err == nil {
			continue
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
		data, err := get(piece)
		if err != nil {
			return err
		}
		if err := writePiece(f, m, piece, data); err != nil {
			return err
		}
	}
	size := FileBytes(m.Size())
	if err := errors.Join(f.Truncate(size), f.Sync(), s.fs.SyncDir(shelvesDir)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if before, held := s.files[id]; held {
		s.used += size - before
		s.files[id] = size
		delete(s.damaged, id)
		s.changes.Add(1)
	}
	return nil
}

func writePiece(f disk.File, m Manifest, piece int, data []byte) error {
	if err := m.Check(piece, data); err != nil {
		return err
	}
	offset, _ := m.Span(piece)
	_, err := f.WriteAt(data, int64(len(m))+offset)
	return err
}
