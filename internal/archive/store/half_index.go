package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// HeldHalf is a half on a keeper's disk.
type HeldHalf struct {
	HalfRef
	WholeSize int64
}

// HalfIndex knows which of a store's shelves are halves, from their labels or their notes. It has
// at most one entry for each of those. It is safe for concurrent use.
type HalfIndex struct {
	store *Store

	mu      sync.Mutex
	halves  map[ID]HeldHalf // by the half's own name
	aliased map[ID]ID       // that name, by the alias
	unread  map[ID]int      // the labels that could not be read, by their piece
}

// labelPieces says which piece is the label, by a half's bytes on disk.
var labelPieces = sync.OnceValue(func() map[int64]int {
	pieces := map[int64]int{}
	for size := int64(MinHalvedBytes); size <= MaxBytes; size += PieceBytes {
		pieces[FileBytes(HalfSize(size))] = HalfPairs(size)
	}
	return pieces
})

// ResemblesHalf reports whether Open would look for a label in a shelf of this size.
func ResemblesHalf(size int64) bool {
	_, ok := labelPieces()[FileBytes(size)]
	return ok
}

// OpenHalfIndex reads the label of each shelf that has a half's size.
func OpenHalfIndex(store *Store) *HalfIndex {
	x := &HalfIndex{store: store, halves: map[ID]HeldHalf{}, aliased: map[ID]ID{}, unread: map[ID]int{}}
	for id, h := range store.readNotes() {
		x.halves[id], x.aliased[h.Alias()] = h, id
	}
	for _, id := range append(store.Held(), store.Unreadable()...) {
		size, _ := store.fileBytes(id)
		if piece, ok := labelPieces()[size]; ok {
			x.readLabel(id, piece)
		}
	}
	return x
}

// readLabel leaves a label that gives a read error for Of to try again. The store takes note of damage.
func (x *HalfIndex) readLabel(id ID, piece int) {
	label, err := x.store.Piece(id, piece, nil)
	if whole, kind, parsing := ParseHalfLabel(label); err == nil && parsing == nil {
		x.add(id, whole, kind)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if delete(x.unread, id); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotHeld) {
		x.unread[id] = piece
	}
}

func (x *HalfIndex) add(id ID, whole Manifest, kind HalfKind) {
	h := HeldHalf{HalfRef{Whole: whole.ID(), Kind: kind}, whole.Size()}
	x.mu.Lock()
	noted := x.halves[id] == h
	x.halves[id], x.aliased[h.Alias()] = h, id
	x.mu.Unlock()
	if !noted {
		x.store.writeNote(id, h)
	}
}

// Keep cuts a half and stores it durably. It has the half in memory meanwhile.
func (x *HalfIndex) Keep(whole Manifest, kind HalfKind, get PieceGetter) error {
	data, err := CutHalf(whole, kind, get)
	if err != nil {
		return err
	}
	m := Describe(data)
	x.add(m.ID(), whole, kind) // first, so that no record names it as anything but a half
	if err = x.store.Keep(m, data); err != nil {
		x.Forget(m.ID())
	}
	return err
}

// Of says what a shelf is a half of, if anything.
func (x *HalfIndex) Of(id ID) (HeldHalf, bool) {
	x.mu.Lock()
	piece, unread := x.unread[id]
	x.mu.Unlock()
	if unread {
		x.readLabel(id, piece)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	h, ok := x.halves[id]
	return h, ok
}

// Nameless reports whether a damaged file is what is left of a half whose label and note are both lost, or is too
// short to hold a byte of any shelf. Nobody can ask for such a file, or supply it again.
func (x *HalfIndex) Nameless(id ID) bool {
	if _, known := x.Of(id); known || !slices.Contains(x.store.Damaged(), id) {
		return false
	}
	f, err := x.store.fs.OpenFile(fileName(id), os.O_RDONLY)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer f.Close()
	head := make([]byte, FileBytes(1))
	if _, err := f.ReadAt(head, 0); err != nil {
		return err == io.EOF
	}
	length, _ := x.store.fileBytes(id)
	_, halfsLength := labelPieces()[length]
	return halfsLength || ResemblesHalf(Manifest(head).Size())
}

// Resolve gives a half's own name for its alias, and leaves any other name alone.
func (x *HalfIndex) Resolve(name ID) ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	if id, ok := x.aliased[name]; ok {
		return id
	}
	return name
}

// Forget takes out a shelf that the store has dropped, if it was a half.
func (x *HalfIndex) Forget(id ID) {
	x.mu.Lock()
	h, ok := x.halves[id]
	if ok {
		delete(x.halves, id)
		delete(x.aliased, h.Alias())
	}
	x.mu.Unlock()
	if ok {
		x.store.fs.Remove(noteName(id, h))
	}
}
