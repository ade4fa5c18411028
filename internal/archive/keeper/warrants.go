package keeper

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

// A keeper that retires must hand over even the shelves that have no entry. But anybody can be a keeper, so
// another takes such a shelf only with its sender's warrant, or if three hosts have it already, which is for shelves
// from before there were warrants. A chunk of the live stream needs neither, since the origin has signed it.

// Each warrant is a file with the shelf's name: warrantMagic, then an rpc.Warrant in CBOR.
const (
	warrantsDir     = "warrants"
	warrantMagic    = "UMBA\x00\x00\x00\x01" // and the format's version
	maxWarrantBytes = 1 << 10
)

// warrants has those of the shelves that are here and have no entry. It is safe for concurrent use.
type warrants struct {
	files atomic.Int64

	mu      sync.Mutex
	byShelf map[store.ID]*heldWarrant
}

// heldWarrant's flags belong to the task that records it.
type heldWarrant struct {
	*rpc.Warrant
	late, onDisk bool
}

func warrantName(id store.ID) string { return warrantsDir + "/" + id.String() }

// load passes over what it cannot read.
func (w *warrants) load(fsys disk.FS) {
	w.byShelf = map[store.ID]*heldWarrant{}
	names, _ := fsys.ReadDir(warrantsDir)
	for _, name := range names {
		var id store.ID
		var warrant rpc.Warrant
		if !store.NamedByID(name) {
			continue
		}
		if id.UnmarshalText([]byte(name)) != nil {
			fsys.Remove(warrantsDir + "/" + name) // a write that was cut short
		} else if data, err := disk.ReadFile(fsys, warrantName(id), maxWarrantBytes); err == nil && codec.DecodeFile(data, warrantMagic, &warrant) == nil {
			w.byShelf[id] = &heldWarrant{Warrant: &warrant, onDisk: true}
			w.files.Add(1)
		}
	}
}

func (w *warrants) add(id store.ID, warrant *rpc.Warrant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byShelf[id] == nil {
		w.byShelf[id] = &heldWarrant{Warrant: warrant}
	}
}

func (w *warrants) of(id store.ID) *rpc.Warrant {
	w.mu.Lock()
	defer w.mu.Unlock()
	if held := w.byShelf[id]; held != nil {
		return held.Warrant
	}
	return nil
}

// recordWarrants writes one only if the shelf's entry is late, so most uploads cost no extra write.
func (k *Keeper) recordWarrants(ctx context.Context) {
	for task.Sleep(ctx, k.Tick) {
		k.updateWarrants(false)
	}
	k.updateWarrants(true)
}

func (k *Keeper) updateWarrants(stopping bool) {
	w := &k.warrants
	w.mu.Lock()
	all := maps.Clone(w.byShelf)
	w.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(all), func(a, b store.ID) int { return bytes.Compare(a[:], b[:]) }) {
		held := all[id]
		arriving, here := k.store.Arriving(id), k.store.Size(id) > 0 // in this order, since a shelf goes from arriving to held
		switch {
		case k.listed(id) || !arriving && !here:
			if held.onDisk {
				if err := k.FS.Remove(warrantName(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					continue
				}
				w.files.Add(-1)
			}
			w.mu.Lock()
			delete(w.byShelf, id)
			w.mu.Unlock()
		case !here || held.onDisk:
		case !held.late && !stopping:
			held.late = true
		case k.roomForLists() >= maxWarrantBytes:
			k.FS.Mkdir(warrantsDir)
			if held.onDisk = disk.WriteFile(k.FS, warrantName(id), codec.EncodeFile(warrantMagic, held.Warrant)) == nil; held.onDisk {
				w.files.Add(1)
			}
		}
	}
}

// warranted reports whether the origin, or a station that is not revoked, has signed for a shelf.
func (k *server) warranted(id store.ID, w *rpc.Warrant) bool {
	return w.Names(k.Endpoint.Broadcast, id) && k.authorised(rpc.Contact{Key: w.Sender}, w.Grant) == nil
}

// heldByQuorum asks the keepers that claim a shelf, since a record alone can name any address.
func (k *server) heldByQuorum(ctx context.Context, id store.ID) bool {
	holders := checkUntilEnough(ctx, k.otherHolders(id), placement.Quorum, func(other *placement.Keeper) error {
		reply, err := rpc.Held.Call(ctx, k.Endpoint, rpc.To(other), []store.ID{id})
		if err == nil && !slices.Equal(reply.Shelves, []bool{true}) {
			err = store.ErrNotHeld
		}
		return err
	})
	return len(placement.Distinct(holders)) >= placement.Quorum
}
