package keeper

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

// A chunk that is on fewer than three hosts has no entry, and a shelf does not say which chunk it is. So
// a keeper records the signed header of each chunk that it has stored and that waits for its entry.
// An origin that has lost such chunks gets them back from there, and archives them.

// Each record is a file with the chunk's name: waitingMagic, then an rpc.RecentChunk in CBOR.
const (
	waitingDir      = "waiting"
	waitingMagic    = "UMBW\x00\x00\x00\x01" // and the format's version
	maxWaitingBytes = 1 << 10
)

// waitingChunks is safe for concurrent use.
type waitingChunks struct {
	bytes, files atomic.Int64 // on disk

	mu     sync.Mutex
	byName map[string]waitingChunk
}

type waitingChunk struct {
	rpc.RecentChunk
	since   time.Duration // in node time
	onDisk  int64         // bytes of its record, or 0
	checked bool          // against the catalogue, once
	listed  bool
}

// load passes over a record that it cannot read, and leaves it as it is. Another keeper may have that chunk.
func (w *waitingChunks) load(fsys disk.FS) error {
	w.byName = map[string]waitingChunk{}
	names, err := disk.OpenFolder(fsys, waitingDir)
	for _, name := range names {
		var c waitingChunk
		stem, unfinished := strings.CutSuffix(name, disk.TempSuffix)
		if _, _, ours := catalogue.ParseChunkName(stem); ours && unfinished {
			fsys.Remove(waitingDir + "/" + name)
		} else if data, err := disk.ReadFile(fsys, waitingDir+"/"+name, maxWaitingBytes); err == nil && codec.DecodeFile(data, waitingMagic, &c.RecentChunk) == nil {
			c.onDisk = int64(len(data))
			w.byName[name] = c
			w.count(c.onDisk)
		}
	}
	return err
}

// count notes a record of so many bytes that was written, or with a negative number one that was removed.
func (w *waitingChunks) count(bytes int64) {
	w.bytes.Add(bytes)
	w.files.Add(int64(cmp.Compare(bytes, 0)))
}

func (w *waitingChunks) add(name string, c rpc.RecentChunk, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.byName[name]; !known {
		w.byName[name] = waitingChunk{RecentChunk: c, since: now}
	}
}

func (w *waitingChunks) update(name string, change func(*waitingChunk)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c, known := w.byName[name]; known {
		change(&c)
		w.byName[name] = c
	}
}

func (w *waitingChunks) markListed(name string) {
	w.update(name, func(c *waitingChunk) { c.listed = true })
}

func (w *waitingChunks) get(name string) (waitingChunk, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, known := w.byName[name]
	return c, known
}

func (w *waitingChunks) all() map[string]waitingChunk {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.byName)
}

func (w *waitingChunks) forget(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count(-w.byName[name].onDisk)
	delete(w.byName, name)
}

func (k *Keeper) readChunk(c rpc.RecentChunk) (data []byte, _ error) {
	for piece := range store.Pieces(int64(c.Size)) {
		more, err := k.store.Piece(c.Shelf, piece, nil)
		if err != nil {
			return nil, err
		}
		data = append(data, more...)
	}
	return data, nil
}

// chunkSender is entrySender for a shelf that has no entry. It passes on each waiting chunk that the shelf holds, with its header.
func (k *Keeper) chunkSender(id store.ID) func(context.Context, *placement.Keeper) error {
	waiting := k.waiting.all()
	maps.DeleteFunc(waiting, func(_ string, c waitingChunk) bool { return c.Shelf != id })
	return func(ctx context.Context, to *placement.Keeper) error {
		for _, name := range slices.Sorted(maps.Keys(waiting)) {
			data, err := k.readChunk(waiting[name].RecentChunk)
			if err == nil {
				_, err = rpc.PassChunk.Call(ctx, k.Endpoint, rpc.To(to), rpc.WholeChunk{Chunk: waiting[name].RecentChunk, Data: data})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// recordWaitingChunks writes a record only for a chunk whose entry is late, so a healthy show costs no extra write.
func (k *Keeper) recordWaitingChunks(ctx context.Context) {
	for task.Sleep(ctx, k.Tick/3) {
		k.updateWaitingChunks(k.Now() - k.Tick/3)
	}
	k.updateWaitingChunks(k.Now())
}

// updateWaitingChunks records the chunks that were stored up to some time, and forgets those that wait no more.
func (k *Keeper) updateWaitingChunks(upTo time.Duration) {
	all := k.waiting.all()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		c, path := all[name], waitingDir+"/"+name
		switch {
		case c.listed || k.store.Size(c.Shelf) == 0 || !c.checked && k.Catalogue.ListsChunk(c.Shelf, name):
			if c.onDisk == 0 {
				k.waiting.forget(name)
			} else if err := k.FS.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
				k.waiting.forget(name)
			}
			continue
		case c.onDisk == 0 && c.since <= upTo:
			if data := codec.EncodeFile(waitingMagic, c.RecentChunk); int64(len(data)) <= k.roomForLists() && disk.WriteFile(k.FS, path, data) == nil {
				c.onDisk = int64(len(data))
				k.waiting.count(c.onDisk)
			}
		case c.checked:
			continue
		}
		k.waiting.update(name, func(now *waitingChunk) { now.onDisk, now.checked = c.onDisk, true })
	}
}
