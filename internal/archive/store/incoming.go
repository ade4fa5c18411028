package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/disk"
)

// maxIncoming bounds open files. It leaves room for stream chunks beside the
// longer transfers, of which Begin admits half as many.
const maxIncoming = 64

// ErrDisk wraps a failure to write: the disk is full or failing.
var ErrDisk = errors.New("this keeper cannot write to its disk")

// WriteError says whether a failed write means that the disk is unusable, or only that the process is busy.
func WriteError(err error) error {
	if disk.Exhausted(err) {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return fmt.Errorf("%w: %w", ErrDisk, err)
}

// incoming is a shelf being received. Its room is reserved from the start.
type incoming struct {
	manifest Manifest
	replaces bool      // a damaged copy, whose sound pieces must outlast a failure
	have     []bool    // guarded by Store.mu
	touched  time.Time // guarded by Store.mu

	flowing sync.Map // the pieces that Receive writes as they come

	// writing is held to write to file, and use for reading to read it. Ending it takes both, in that order.
	writing sync.Mutex
	use     sync.RWMutex
	file    disk.File // nil once committed or abandoned
}

func incomingName(id ID) string { return incomingDir + "/" + id.String() }

// Begin reserves room for a shelf, and reports which pieces are here already. A damaged copy is
// replaced at Commit: the sender may have the last sound one.
func (s *Store) Begin(m Manifest) (have []bool, err error) { return s.begin(m, maxIncoming/2) }

func (s *Store) begin(m Manifest, most int) ([]bool, error) {
	id := m.ID()
	in := &incoming{manifest: m, have: make([]bool, m.Pieces()), touched: s.Env.Now()}
	in.writing.Lock() // so that others who find it wait for its file
	defer in.writing.Unlock()
	if have, err := s.reserve(in, most); have != nil || err != nil {
		return have, err
	}
	f, err := s.fs.OpenFile(incomingName(id), os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err == nil {
		if _, err = f.WriteAt(m, 0); err != nil {
			f.Close()
		}
	}
	if err != nil {
		s.end(id, in, false)
		return nil, WriteError(err)
	}
	in.use.Lock()
	defer in.use.Unlock()
	in.file = f
	return make([]bool, m.Pieces()), nil
}

// reserve adds a shelf to those that are incoming. If it is here or on its way already, reserve says which pieces are.
func (s *Store) reserve(in *incoming, most int) (have []bool, _ error) {
	id, size := in.manifest.ID(), FileBytes(in.manifest.Size())
	s.mu.Lock()
	defer s.mu.Unlock()
	_, held := s.files[id]
	switch earlier := s.incoming[id]; {
	case earlier != nil:
		earlier.touched = in.touched
		return append([]bool{}, earlier.have...), nil
	case s.unreadable[id], s.dropping[id]:
		return nil, ErrBusy
	case held && !s.damaged[id]:
		return slices.Repeat([]bool{true}, len(in.have)), nil
	case size > s.free():
		return nil, ErrFull
	case len(s.incoming) >= most:
		return nil, ErrBusy
	}
	in.replaces, s.incoming[id] = held, in
	s.used += s.room(size)
	return nil, nil
}

// arriving returns the incoming shelf, if any, and whether it has the piece.
func (s *Store) arriving(id ID, piece int) (in *incoming, has bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	in = s.incoming[id]
	return in, in != nil && piece >= 0 && piece < len(in.have) && in.have[piece]
}

// Arriving reports whether the shelf has been begun, and is not yet committed.
func (s *Store) Arriving(id ID) bool {
	in, _ := s.arriving(id, 0)
	return in != nil
}

// Lacks reports whether the shelf is incoming and that piece is yet to come.
func (s *Store) Lacks(id ID, piece int) bool {
	in, has := s.arriving(id, piece)
	return in != nil && !has
}

// Put verifies and writes a piece of an incoming shelf. It is not yet durable.
func (s *Store) Put(id ID, piece int, data []byte) error {
	in, has := s.arriving(id, piece)
	if has || in == nil && s.Has(id) {
		return nil
	}
	if in == nil {
		return ErrNotHeld
	}
	if err := in.manifest.Check(piece, data); err != nil {
		return err
	}
	if err := s.write(id, in, piece, 0, data, true); err != errOvertaken {
		return err
	}
	return nil
}

var errOvertaken = errors.New("the piece has come from elsewhere")

// write puts bytes into a piece's place, unless the piece is there by now: bytes
// that are not verified must never replace those that are. With verified, data is the piece.
func (s *Store) write(id ID, in *incoming, piece, at int, data []byte, verified bool) error {
	in.writing.Lock()
	defer in.writing.Unlock()
	s.mu.Lock()
	has := in.have[piece]
	s.mu.Unlock()
	if has {
		return errOvertaken
	}
	if in.file == nil {
		return ErrNotHeld
	}
	offset, _ := in.manifest.Span(piece)
	if _, err := in.file.WriteAt(data, int64(len(in.manifest)+at)+offset); err != nil {
		s.abandon(id, in)
		return WriteError(err)
	}
	if verified {
		s.arrived(in, piece)
	}
	return nil
}

func (s *Store) arrived(in *incoming, piece int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	in.have[piece], in.touched = true, s.Env.Now()
}

func (s *Store) incomingPiece(id ID, piece int, buf []byte) ([]byte, bool) {
	in, has := s.arriving(id, piece)
	if !has {
		return nil, false
	}
	in.use.RLock()
	defer in.use.RUnlock()
	if in.file == nil {
		return nil, false
	}
	data, err := readPiece(in.file, in.manifest, piece, buf)
	return data, err == nil
}

// Commit makes a whole shelf durable. Only after it succeeds may an ack be sent.
func (s *Store) Commit(id ID) error {
	s.mu.Lock()
	in := s.incoming[id]
	whole := in != nil && !slices.Contains(in.have, false)
	s.mu.Unlock()
	if whole {
		if err := s.syncAndRename(id, in); err != nil {
			return WriteError(err)
		}
	}
	if !s.Has(id) {
		return ErrNotHeld
	}
	return nil
}

// syncAndRename puts the data first and then the name, so that the name never stands
// for bytes that a crash can take back. Pieces are served all through both syncs.
func (s *Store) syncAndRename(id ID, in *incoming) error {
	in.writing.Lock()
	defer in.writing.Unlock()
	if in.file == nil {
		return nil
	}
	// After a failed sync the cached bytes prove nothing, so there is no retry.
	err := in.file.Sync()
	in.use.Lock()
	if err = errors.Join(err, in.file.Close()); err == nil {
		err = s.fs.Rename(incomingName(id), fileName(id))
	}
	in.file = nil
	in.use.Unlock()
	if err == nil {
		err = s.fs.SyncDir(shelvesDir)
	}
	if err != nil && !in.replaces {
		s.fs.Remove(fileName(id))
	}
	s.end(id, in, err == nil)
	return err
}

// end takes a shelf out of incoming. The caller holds in.writing and has closed the file.
func (s *Store) end(id ID, in *incoming, committed bool) {
	if !committed {
		s.fs.Remove(incomingName(id))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.incoming, id)
	size := FileBytes(in.manifest.Size())
	if s.used -= s.room(size); committed {
		s.setSound(id, size)
	}
}

// setSound records a shelf that has just been written, or read whole. The caller holds s.mu.
func (s *Store) setSound(id ID, size int64) {
	s.used += s.room(size) - s.room(s.files[id])
	s.files[id] = size
	delete(s.damaged, id)
	s.changes.Add(1)
}

// abandon's caller holds in.writing.
func (s *Store) abandon(id ID, in *incoming) {
	in.use.Lock()
	defer in.use.Unlock()
	if in.file != nil {
		in.file.Close()
		in.file = nil
		s.end(id, in, false)
	}
}

// Sweep abandons the incoming shelves that nobody has written to for so long.
func (s *Store) Sweep(idle time.Duration) {
	stale := map[ID]*incoming{}
	s.mu.Lock()
	for id, in := range s.incoming {
		if s.Env.Since(in.touched) >= idle {
			stale[id] = in
		}
	}
	s.mu.Unlock()
	for id, in := range stale {
		in.writing.Lock()
		s.abandon(id, in)
		in.writing.Unlock()
	}
}

// Keep stores a whole shelf durably. m must describe data.
func (s *Store) Keep(m Manifest, data []byte) error {
	if _, err := s.begin(m, maxIncoming); err != nil {
		return err
	}
	id := m.ID()
	for piece := range m.Pieces() {
		offset, length := m.Span(piece)
		if err := s.Put(id, piece, data[offset:][:length]); err != nil {
			return err
		}
	}
	return s.Commit(id)
}
