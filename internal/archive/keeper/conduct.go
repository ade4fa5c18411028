package keeper

import (
	"io"

	"umbra/internal/archive/store"
)

// Conduct decides what a keeper tells others about its shelves. It is always Honest, except when the lab
// or the simulator tests a dishonest keeper.
type Conduct interface {
	Claims(*store.Store) []store.ID
	Confirms(*store.Store, store.ID) bool
	Stored(*store.Store, store.ID)
	Serving(piece io.Reader) io.Reader
}

// Honest reports the shelves as they are.
type Honest struct{}

func (Honest) Claims(store *store.Store) []store.ID          { return store.Held() }
func (Honest) Confirms(store *store.Store, id store.ID) bool { return store.Has(id) }
func (Honest) Stored(*store.Store, store.ID)                 {}
func (Honest) Serving(piece io.Reader) io.Reader             { return piece }
