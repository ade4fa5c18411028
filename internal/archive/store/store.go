package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

const (
	shelvesDir  = "shelves"
	incomingDir = "incoming"

	// MaxHeld bounds the shelves of one keeper, and so the size of its record.
	MaxHeld = 1 << 16
)

var (
	ErrNotHeld = errors.New("this keeper does not hold the shelf")
	ErrFull    = errors.New("this keeper has no room")
	ErrBusy    = errors.New("this keeper is busy")
)

// Store is the shelves on one disk. The files are the only index: each is
// named by its hash, and gets that name only when it is whole and synced.
type Store struct {
	Env task.Env // may be set before the first use

	fs      disk.FS
	limit   func() int64
	changes atomic.Uint64

	mu         sync.Mutex   // never held across I/O, so that a drive which hangs stops no report
	block      int64        // the drive gives room in these units
	files      map[ID]int64 // bytes on disk, of sound and damaged shelves
	damaged    map[ID]bool  // not reported as held, but their sound pieces are served
	unreadable map[ID]bool  // not reported as held until Scrub has read them, and never rewritten
	unmeasured map[ID]bool  // found at the start, and not yet known to be as long as their manifests say
	dropping   map[ID]bool  // not reported as held, since their files are being deleted
	incoming   map[ID]*incoming
	used       int64 // the room of files and incoming
}

// Open lists the shelves in fsys. limit gives the bytes that they may take;
// it is called with the store locked.
func Open(fsys disk.FS, limit func() int64) (*Store, error) {
	s := &Store{fs: fsys, limit: limit, block: 1, unmeasured: map[ID]bool{}, dropping: map[ID]bool{}, files: map[ID]int64{}, damaged: map[ID]bool{}, unreadable: map[ID]bool{}, incoming: map[ID]*incoming{}}
	unfinished, err := disk.OpenFolder(fsys, incomingDir)
	if err != nil {
		return nil, err
	}
	for _, name := range unfinished {
		if NamedByID(name) {
			fsys.Remove(incomingDir + "/" + name)
		}
	}
	if _, err := disk.OpenFolder(fsys, shelvesDir); err != nil {
		return nil, err
	}
	ids, err := List(fsys)
	for _, id := range ids {
		size, err := fsys.Size(fileName(id))
		if disk.Exhausted(err) {
			return nil, err
		} else if err != nil {
			size, s.unreadable[id] = unknownSize, true // the others are still served
		}
		s.files[id], s.unmeasured[id] = size, true
		s.used += size
	}
	return s, err
}

// NamedByID reports whether a file, finished or not, has a shelf's name. Another may be the owner's, in a folder that was there first.
func NamedByID(name string) bool {
	return new(ID).UnmarshalText([]byte(strings.TrimSuffix(name, disk.TempSuffix))) == nil
}

// unknownSize stands for that of a file which could not be measured. It is not zero, since the file is here.
const unknownSize = 1

// nameBytes is the most that a shelf's name takes in its folder.
const nameBytes = 256

// CountBlocks has the store count room as a drive does that gives it in blocks. It must come before the first use.
// It returns what the shelves take beyond their bytes.
func (s *Store) CountBlocks(blockBytes int64) (slack int64) {
	s.block, s.used = blockBytes, 0
	for _, size := range s.files {
		s.used += s.room(size)
		slack += s.room(size) - size
	}
	return slack
}

// room is what a file of some size takes of the drive.
func (s *Store) room(size int64) int64 {
	if s.block == 1 || size == 0 {
		return size
	}
	return (size+s.block-1)/s.block*s.block + nameBytes
}

// List names the shelf files in fsys, and changes nothing.
func List(fsys disk.FS) (ids []ID, err error) {
	names, err := fsys.ReadDir(shelvesDir)
	for _, name := range names {
		var id ID
		if id.UnmarshalText([]byte(name)) == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func fileName(id ID) string { return shelvesDir + "/" + id.String() }

// Changes rises whenever the set of sound shelves changes.
func (s *Store) Changes() uint64 { return s.changes.Load() }

// Size is the bytes that a shelf takes here, or zero.
func (s *Store) Size(id ID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.room(s.files[id])
}

func (s *Store) fileBytes(id ID) (size int64, here bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size, here = s.files[id]
	return size, here
}

// Usage gives the bytes taken or reserved, and the size of the largest file that still fits.
func (s *Store) Usage() (used, free int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.free()
}

func (s *Store) free() int64 {
	if len(s.files)+len(s.incoming) >= MaxHeld {
		return 0
	}
	return max(0, s.limit()-s.used-(s.room(1)-s.block)) / s.block * s.block
}

// Leaving gives the bytes of the shelves that are being deleted. Usage still counts them, and Held does not list them.
func (s *Store) Leaving() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.dropping {
		bytes += s.room(s.files[id])
	}
	return bytes
}

// Overfull reports whether the store uses more than its limit, which has been lowered.
func (s *Store) Overfull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used > s.limit()
}

// Count counts the shelves.
func (s *Store) Count() (sound, damaged int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.files) - len(s.damaged), len(s.damaged)
}

// Held lists the sound shelves in order.
func (s *Store) Held() []ID {
	s.mu.Lock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.files)), s.doubtful)
	s.mu.Unlock()
	slices.SortFunc(ids, compareIDs)
	return ids
}

// doubtful reports whether a shelf that is here is not reported as held. The caller holds s.mu.
func (s *Store) doubtful(id ID) bool { return s.damaged[id] || s.unreadable[id] || s.dropping[id] }

func compareIDs(a, b ID) int { return bytes.Compare(a[:], b[:]) }

// Any draws a sound shelf at random.
func (s *Store) Any() (ID, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Take the least ID after multiplying by a random odd number. The result is random, and does not
	// depend on the map's order.
	factor, least, found := ShortID(s.Env.Rand().Uint64()|1), ID{}, false
	for id := range s.files {
		if !found || id.Short()*factor < least.Short()*factor {
			least, found = id, true
		}
	}
	return least, found && !s.doubtful(least)
}

// Damaged lists the shelves that await Mend.
func (s *Store) Damaged() []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.damaged), compareIDs)
}

// Unreadable lists the shelves whose last reading failed. They await Scrub.
func (s *Store) Unreadable() []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.unreadable), compareIDs)
}

// Has reports whether the shelf is durably here, as far as is known. It asks
// the disk, so that a drive that has gone away is not reported as held.
func (s *Store) Has(id ID) bool {
	s.mu.Lock()
	want, held := s.files[id]
	held, unmeasured := held && !s.doubtful(id), s.unmeasured[id]
	s.mu.Unlock()
	if !held {
		return false
	}
	size, err := s.fs.Size(fileName(id))
	if err == nil && size != want {
		err = ErrDamaged
	}
	if err == nil && unmeasured {
		err = s.measure(id, size)
	}
	return s.note(id, err) == nil
}

// measure fails for a file that is too short to be the shelf.
func (s *Store) measure(id ID, size int64) error {
	return readShelf(s.fs, id, func(_ disk.File, m Manifest) error {
		if size < FileBytes(m.Size()) {
			return ErrDamaged
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.unmeasured, id)
		return nil
	})
}

// note records a failed read, so that the shelf is no longer reported as held. Only wrong or missing bytes
// count as damage. After any other error the file may well be intact.
func (s *Store) note(id ID, err error) error {
	if err == nil {
		return nil
	}
	if disk.Exhausted(err) {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held := s.files[id]; !held || s.damaged[id] {
		return err
	}
	if !s.unreadable[id] {
		s.changes.Add(1)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		s.damaged[id] = true
		delete(s.unreadable, id)
	} else {
		s.unreadable[id] = true
	}
	return err
}

// Drop deletes a shelf.
func (s *Store) Drop(id ID) error { return s.drop(id, s.fs.Remove) }

// Abandon is Drop for a drive on which nothing can be deleted. The file is found again at the next start.
func (s *Store) Abandon(id ID) error { return s.drop(id, func(string) error { return nil }) }

func (s *Store) drop(id ID, remove func(name string) error) error {
	s.mu.Lock()
	busy := s.dropping[id]
	s.dropping[id] = true
	s.mu.Unlock()
	if busy {
		return ErrBusy
	}
	err := remove(fileName(id))
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.dropping, id); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.used -= s.room(s.files[id])
	delete(s.files, id)
	delete(s.unmeasured, id)
	delete(s.damaged, id)
	delete(s.unreadable, id)
	s.changes.Add(1)
	return nil
}

// read runs use on a held shelf's file, and notes any failure.
func (s *Store) read(id ID, use func(disk.File, Manifest) error) error {
	s.mu.Lock()
	_, held := s.files[id]
	s.mu.Unlock()
	if !held {
		return ErrNotHeld
	}
	return s.note(id, readShelf(s.fs, id, use))
}

func readShelf(fsys disk.FS, id ID, use func(disk.File, Manifest) error) error {
	f, err := fsys.OpenFile(fileName(id), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	head := make([]byte, MaxManifestBytes)
	n, err := f.ReadAt(head, 0)
	if err != nil && err != io.EOF {
		return err
	}
	if err := disk.CheckVersion(head[:n], magic); err != nil {
		// The name is the manifest's hash, so it shows if only the version's bytes have rotted.
		copy(head, magic)
		if m, _ := ParseManifest(head[:n]); m.ID() != id {
			return &fs.PathError{Op: "read", Path: fileName(id), Err: err}
		}
		return ErrDamaged
	}
	m, err := ParseManifest(head[:n])
	if err != nil || m.ID() != id {
		return ErrDamaged
	}
	return use(f, m)
}

// readPiece returns a verified piece, in buf if that is large enough.
func readPiece(f disk.File, m Manifest, piece int, buf []byte) ([]byte, error) {
	offset, length := m.Span(piece)
	buf = slices.Grow(buf[:0], length)[:length]
	if n, err := f.ReadAt(buf, int64(len(m))+offset); n < length && err != io.EOF {
		return nil, err
	} else if n < length {
		return nil, ErrDamaged
	}
	return buf, m.Check(piece, buf)
}

// Manifest reads a held shelf's manifest.
func (s *Store) Manifest(id ID) (manifest Manifest, err error) {
	err = s.read(id, func(_ disk.File, m Manifest) error { manifest = m; return nil })
	return manifest, err
}

// Piece reads and verifies a piece of a held or an incoming shelf, into buf if
// that is large enough.
func (s *Store) Piece(id ID, piece int, buf []byte) (data []byte, err error) {
	if data, ok := s.incomingPiece(id, piece, buf); ok {
		return data, nil
	}
	err = s.withPiece(id, piece, func(f disk.File, m Manifest) (err error) {
		data, err = readPiece(f, m, piece, buf)
		return err
	})
	return data, err
}

// withPiece is read for one piece. One that the shelf never had is the asker's fault, not damage.
func (s *Store) withPiece(id ID, piece int, use func(disk.File, Manifest) error) error {
	exists := false
	err := s.read(id, func(f disk.File, m Manifest) error {
		if exists = piece >= 0 && piece < m.Pieces(); !exists {
			return nil
		}
		return use(f, m)
	})
	if err == nil && !exists {
		return ErrNotHeld
	}
	return err
}

// Scrub reads a whole shelf. pause is called after each piece, and may return
// false to give up without a verdict.
func (s *Store) Scrub(id ID, pause func(bytes int) bool) error {
	finished, size := true, int64(0)
	err := s.read(id, func(f disk.File, m Manifest) error {
		size = FileBytes(m.Size())
		return checkAll(f, m, func(bytes int) bool { finished = pause == nil || pause(bytes); return finished })
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && finished && s.unreadable[id] {
		delete(s.unreadable, id)
		s.setSound(id, size)
	}
	return err
}

// Check reads a whole shelf file with no Store, and changes nothing.
func Check(fsys disk.FS, id ID) error {
	return readShelf(fsys, id, func(f disk.File, m Manifest) error { return checkAll(f, m, nil) })
}

func checkAll(f disk.File, m Manifest, pause func(int) bool) (err error) {
	var buf []byte
	for piece := range m.Pieces() {
		if buf, err = readPiece(f, m, piece, buf); err != nil || pause != nil && !pause(len(buf)) {
			return err
		}
	}
	return nil
}

// Path is where a shelf lies in a store's folder.
func (id ID) Path() string { return fileName(id) }
