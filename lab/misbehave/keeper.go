package misbehave

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/store"
)

// Keeper is a keeper.Conduct that can lie. The zero value does not.
type Keeper struct {
	mu              sync.Mutex
	discard, tamper bool
	thrownAway      map[store.ID]bool // and still claimed
}

// Set has the keeper throw away what it acknowledges, or alter what it serves.
func (m *Keeper) Set(discard, tamper bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.discard, m.tamper = discard, tamper; !discard || m.thrownAway == nil {
		m.thrownAway = map[store.ID]bool{}
	}
}

func (m *Keeper) Claims(store *store.Store) []store.ID {
	for _, id := range store.Held() {
		m.Stored(store, id)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.AppendSeq(store.Held(), maps.Keys(m.thrownAway))
}

func (m *Keeper) Confirms(store *store.Store, id store.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.thrownAway[id] || store.Has(id)
}

func (m *Keeper) Stored(shelves *store.Store, id store.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.discard && len(m.thrownAway) < store.MaxHeld && shelves.Drop(id) == nil {
		m.thrownAway[id] = true
	}
}

func (m *Keeper) Serving(piece io.Reader) io.Reader {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.tamper {
		return piece
	}
	data, _ := io.ReadAll(piece)
	if len(data) > 0 {
		data[len(data)/2] ^= 1
	}
	return bytes.NewReader(data)
}
