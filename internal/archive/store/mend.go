package store

import (
	"errors"
	"io/fs"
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
// A file that is missing gets its name back only once it is whole.
func (s *Store) Mend(m Manifest, get func(piece int) ([]byte, error)) error {
	id := m.ID()
	name, flag := fileName(id), os.O_RDWR
	if _, err := s.fs.Size(name); errors.Is(err, fs.ErrNotExist) {
		name, flag = incomingName(id)+disk.TempSuffix, os.O_RDWR|os.O_CREATE
		defer s.fs.Remove(name)
	}
	f, err := s.fs.OpenFile(name, flag)
	if err != nil {
		return err
	}
	if err = errors.Join(rewrite(f, m, get), f.Close()); err == nil && name != fileName(id) {
		err = s.fs.Rename(name, fileName(id))
	}
	if err == nil {
		err = s.fs.SyncDir(shelvesDir)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held := s.files[id]; held && err == nil {
		s.setSound(id, FileBytes(m.Size()))
	}
	return err
}

// rewrite makes a file the shelf, durably.
func rewrite(f disk.File, m Manifest, get func(piece int) ([]byte, error)) (err error) {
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
	return errors.Join(f.Truncate(FileBytes(m.Size())), f.Sync())
}

func writePiece(f disk.File, m Manifest, piece int, data []byte) error {
	if err := m.Check(piece, data); err != nil {
		return err
	}
	offset, _ := m.Span(piece)
	_, err := f.WriteAt(data, int64(len(m))+offset)
	return err
}
