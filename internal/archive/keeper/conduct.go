package keeper

import (
	"io"

	"umbra/internal/archive/store"
)

// Conduct stands between a keeper's shelves and what it tells others of them.
// Only the lab and the simulator have one that is not Honest.
type Conduct interface {
	Claims(*store.Store) []store.ID
	Confirms(*store.Store, store.ID) bool
	Stored(*store.Store, store.ID)
	Serving(piece io.Reader) io.Reader
}

// Honest tells what is there.
type Honest struct{}

func (Honest) Claims(store *store.Store) []store.ID          { return store.Held() }
func (Honest) Confirms(store *store.Store, id store.ID) bool { return store.Has(id) }
func (Honest) Stored(*store.Store, store.ID)                 {}
func (Honest) Serving(piece io.Reader) io.Reader             { return piece }
