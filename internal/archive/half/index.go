package half

import (
	"errors"
	"sync"

	"umbra/internal/archive/shelf"
)

// Held is a half on a keeper's disk.
type Held struct {
	Ref
	WholeSize int64
}

// Index knows which of a store's shelves are halves, from their labels. It has
// at most one entry for each of those. It is safe for concurrent use.
type Index struct {
	store *shelf.Store

	mu      sync.Mutex
	halves  map[shelf.ID]Held     // by the half's own name
	aliased map[shelf.ID]shelf.ID // that name, by the alias
	unread  map[shelf.ID]int      // the labels that could not be read, by their piece
}

// labelPieces says which piece is the label, by a half's bytes on disk.
var labelPieces = sync.OnceValue(func() map[int64]int {
	pieces := map[int64]int{}
	for size := int64(MinBytes); size <= shelf.MaxBytes; size += shelf.PieceBytes {
		pieces[shelf.FileBytes(Size(size))] = Pairs(size)
	}
	return pieces
})

// Resembles reports whether Open would look for a label in a shelf of this size.
func Resembles(size int64) bool {
	_, ok := labelPieces()[shelf.FileBytes(size)]
	return ok
}

// Open reads the label of each shelf that has a half's size.
func Open(store *shelf.Store) *Index {
	x := &Index{store: store, halves: map[shelf.ID]Held{}, aliased: map[shelf.ID]shelf.ID{}, unread: map[shelf.ID]int{}}
	for _, id := range store.Held() {
		if piece, ok := labelPieces()[store.Size(id)]; ok {
			x.readLabel(id, piece)
		}
	}
	return x
}

// readLabel leaves a label that gives a read error for Of to try again. The store takes note of damage.
func (x *Index) readLabel(id shelf.ID, piece int) {
	label, err := x.store.Piece(id, piece, nil)
	if whole, kind, parsing := ParseLabel(label); err == nil && parsing == nil {
		x.add(id, whole, kind)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if delete(x.unread, id); err != nil && !errors.Is(err, shelf.ErrDamaged) && !errors.Is(err, shelf.ErrNotHeld) {
		x.unread[id] = piece
	}
}

func (x *Index) add(id shelf.ID, whole shelf.Manifest, kind Kind) {
	h := Held{Ref{Whole: whole.ID(), Kind: kind}, whole.Size()}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.halves[id], x.aliased[h.Alias()] = h, id
}

// Keep cuts a half and stores it durably. It has the half in memory meanwhile.
func (x *Index) Keep(whole shelf.Manifest, kind Kind, get Getter) error {
	data, err := Cut(whole, kind, get)
	if err != nil {
		return err
	}
	m := shelf.Describe(data)
	x.add(m.ID(), whole, kind) // first, so that no record names it as anything but a half
	if err = x.store.Keep(m, data); err != nil {
		x.Forget(m.ID())
	}
	return err
}

// Of says what a shelf is a half of, if anything.
func (x *Index) Of(id shelf.ID) (Held, bool) {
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

// Resolve gives a half's own name for its alias, and leaves any other name alone.
func (x *Index) Resolve(name shelf.ID) shelf.ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	if id, ok := x.aliased[name]; ok {
		return id
	}
	return name
}

// Forget takes out a shelf that the store has dropped, if it was a half.
func (x *Index) Forget(id shelf.ID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if h, ok := x.halves[id]; ok {
		delete(x.halves, id)
		delete(x.aliased, h.Alias())
	}
}
