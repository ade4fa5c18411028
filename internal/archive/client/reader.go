package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// maxAhead is the pieces that a Reader fetches at once, when read straight through.
	maxAhead = 24
	// sharedAhead is the pieces that all of a Fetcher's Readers may hold beyond one
	// each. A Reader never waits for them: with none left it fetches piece by piece.
	sharedAhead = 16 * maxAhead
	// holdAhead is how long a Reader keeps pieces that have not been read, so that
	// one which is paused or slow takes nothing from the others.
	holdAhead = 2 * time.Second
)

// Reader reads one item from its holders, at any offset. Read from the start,
// it gives the last bytes only if the whole has the item's SHA-256.
type Reader struct {
	ctx       context.Context
	fetcher   *Fetcher
	locations Locations
	item      catalogue.Item
	at        int64 // in the item

	part     catalogue.Part // that was last read from
	tail     *packedTail    // of that part, if it is packed
	block    []byte         // of that part, unpacked
	blockAt  int64          // in the item
	source   *Source
	repeats  []catalogue.Item // that are still to be tried, once searched
	searched bool

	mu       sync.Mutex // guards what follows against the timer that ends holdAhead
	buffer   []byte
	bufferAt int64 // in the entry's shelves, end to end
	readTo   int64 // the same; where the last Read ended
	filled   time.Time
	ahead    int
	borrowed int // of sharedAhead
	stopHold func() bool

	sum    hash.Hash // of the first summed bytes
	summed int64
}

// Open returns a Reader of the item, and sends nothing yet. locations may be nil.
func (f *Fetcher) Open(ctx context.Context, item catalogue.Item, locations Locations) *Reader {
	return &Reader{ctx: ctx, fetcher: f, locations: locations, item: item}
}

// ReadBack fails unless an entry's own shelves give files of the SHA-256 that it states.
func (f *Fetcher) ReadBack(ctx context.Context, e *catalogue.Entry) error {
	items := e.Items()
	r := f.Open(ctx, items[0], nil)
	for _, item := range items {
		r.TurnTo(item)
		r.searched = true // a repeat would prove nothing of these shelves
		if _, err := io.Copy(io.Discard, r); err != nil {
			return err
		}
	}
	return nil
}

// TurnTo makes the Reader begin another item. Small files share pieces, so it keeps its last one if that item is on the same shelves.
func (r *Reader) TurnTo(item catalogue.Item) {
	task.Lock(r.ctx, &r.mu)
	defer r.mu.Unlock()
	if !slices.EqualFunc(r.item.Entry.Shelves, item.Entry.Shelves, func(a, b catalogue.Shelf) bool { return a.ID == b.ID }) {
		r.buffer = nil
	}
	r.item, r.part, r.at, r.repeats, r.searched = item, catalogue.Part{}, 0, nil, false
}

func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	offset += map[int]int64{io.SeekCurrent: r.at, io.SeekEnd: r.item.Size}[whence]
	if offset < 0 {
		return 0, errors.New("seek before the start")
	}
	r.at = offset
	return offset, nil
}

func (r *Reader) Read(p []byte) (int, error) {
	if r.item.Size == 0 && r.item.Hash != sha256.Sum256(nil) {
		return 0, errMisdescribed
	}
	if r.at >= r.item.Size {
		return 0, io.EOF
	}
	task.Lock(r.ctx, &r.mu)
	defer r.mu.Unlock()
	n, err := r.readPart(p)
	for ; err != nil; n, err = r.readPart(p) {
		r.buffer = nil
		if r.giveBack(); !errors.Is(err, ErrUnavailable) || !r.turnToRepeat() {
			return 0, err
		}
	}
	if r.at+int64(n) == r.item.Size {
		r.trim()
	}
	if r.at == 0 {
		r.sum, r.summed = sha256.New(), 0
	}
	if r.sum != nil && r.at == r.summed {
		r.sum.Write(p[:n])
		if r.summed += int64(n); r.summed == r.item.Size && [sha256.Size]byte(r.sum.Sum(nil)) != r.item.Hash {
			return 0, errMisdescribed
		}
	}
	r.at += int64(n)
	return n, nil
}

// readPart reads from the part in which the Reader is.
func (r *Reader) readPart(p []byte) (n int, err error) {
	if r.at < r.part.At || r.at >= r.part.At+r.part.Size {
		parts := r.item.Parts()
		r.part, r.tail, r.block = parts[slices.IndexFunc(parts, func(p catalogue.Part) bool { return r.at < p.At+p.Size })], nil, r.block[:0]
	}
	at, end := r.at-r.part.At, r.part.StoredAt+r.part.Stored
	if !r.part.Packed() {
		return r.readStored(p, r.part.StoredAt+at, end)
	}
	if r.tail == nil {
		tail, err := readTail(r.part, func(buf []byte, at int64) error { return r.readAllStored(buf, at, at+int64(len(buf))) })
		if err != nil {
			return 0, err
		}
		r.tail = tail
	}
	if r.at < r.blockAt || r.at >= r.blockAt+int64(len(r.block)) {
		if err := r.unpack(r.tail.index.Find(at)); err != nil {
			return 0, err
		}
	}
	return copy(p, r.block[r.at-r.blockAt:]), nil
}

func (r *Reader) unpack(b pack.Block) (err error) {
	buf := blockBuffers.Get().(*[pack.BlockBytes]byte)
	defer blockBuffers.Put(buf)
	stored, at := buf[:b.Stored], r.part.StoredAt+b.StoredAt
	if err := r.readAllStored(r.tail.complete(stored, at), at, r.tail.at); err != nil {
		return err
	}
	r.block, err = b.Unpack(r.block, stored)
	r.blockAt = r.part.At + b.At
	return err
}

// readStored reads from a place in the entry's shelves, and fetches ahead no further than end.
func (r *Reader) readStored(p []byte, at, end int64) (int, error) {
	if at < r.bufferAt || at >= r.bufferAt+int64(len(r.buffer)) {
		if err := r.fill(at, end); err != nil {
			return 0, err
		}
	}
	n := copy(p[:min(int64(len(p)), end-at)], r.buffer[at-r.bufferAt:])
	r.readTo = at + int64(n)
	return n, nil
}

func (r *Reader) readAllStored(p []byte, at, end int64) error {
	for len(p) > 0 {
		n, err := r.readStored(p, at, end)
		if err != nil {
			return err
		}
		p, at = p[n:], at+int64(n)
	}
	return nil
}

// turnToRepeat makes the Reader use the next other entry that has its item, and reports whether there is one.
func (r *Reader) turnToRepeat() bool {
	if !r.searched {
		r.repeats, r.searched = r.fetcher.Repeats(r.ctx, []catalogue.Item{r.item})[0], true
	}
	if len(r.repeats) == 0 {
		return false
	}
	r.item, r.part, r.repeats, r.locations = r.repeats[0], catalogue.Part{}, r.repeats[1:], nil
	return true
}

func (r *Reader) fill(at, end int64) error {
	env := task.Of(r.ctx)
	switch took := env.Since(r.filled); {
	case len(r.buffer) == 0 || at != r.bufferAt+int64(len(r.buffer)):
		r.ahead = 2
	case took < holdAhead/4:
		r.ahead = min(2*r.ahead, maxAhead)
	case took > holdAhead/2:
		r.ahead = max(r.ahead/2, 1)
	}
	r.giveBack()
	r.borrowed = r.fetcher.ahead.borrow(r.ahead - 1)
	shelf, start := r.part.Shelf, r.part.ShelfAt
	if r.source == nil || r.source.shelf.ID != shelf.ID {
		r.source = r.fetcher.Source(shelf, r.locations)
	}
	from := (at - start) / store.PieceBytes * store.PieceBytes
	to := min(from+int64(1+r.borrowed)*store.PieceBytes, int64(store.Pieces(end-start))*store.PieceBytes, shelf.Size)
	if cap(r.buffer) < int(to-from) || cap(r.buffer) > (1+r.borrowed)*store.PieceBytes {
		r.buffer = make([]byte, to-from)
	}
	r.buffer, r.bufferAt = r.buffer[:to-from], start+from
	defer r.hold(env)
	return r.source.Pieces(r.ctx, piecesOf(nil, from, to), func(piece int, data []byte) error {
		copy(r.buffer[int64(piece)*store.PieceBytes-from:], data)
		return nil
	})
}

// hold starts the time for which a buffer that was just filled is kept.
func (r *Reader) hold(env task.Env) {
	filled := env.Now()
	r.filled, r.stopHold = filled, env.After(holdAhead, func() {
		task.Lock(r.ctx, &r.mu)
		defer r.mu.Unlock()
		if r.filled.Equal(filled) {
			r.trim()
		}
	})
}

// trim cuts the buffer down to the piece that was last read from.
func (r *Reader) trim() {
	if r.borrowed > 0 {
		from := min(max(r.readTo-1-r.bufferAt, 0)/store.PieceBytes*store.PieceBytes, int64(len(r.buffer)))
		r.buffer, r.bufferAt = slices.Clone(r.buffer[from:min(from+store.PieceBytes, int64(len(r.buffer)))]), r.bufferAt+from
	}
	r.giveBack()
}

func (r *Reader) giveBack() {
	if r.stopHold != nil {
		r.stopHold()
	}
	r.fetcher.ahead.borrow(-r.borrowed)
	r.borrowed = 0
}

// readAheadPool counts the pieces of sharedAhead that are in use.
type readAheadPool struct {
	mu   sync.Mutex
	used int
}

// borrow takes up to count pieces, and returns how many. A negative count gives them back.
func (a *readAheadPool) borrow(count int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	count = min(count, sharedAhead-a.used)
	a.used += count
	return count
}

// piecesOf appends the pieces that a span touches, but not the list's last again.
func piecesOf(list []int, from, to int64) []int {
	for piece := int(from / store.PieceBytes); from < to && piece < store.Pieces(to); piece++ {
		if len(list) == 0 || list[len(list)-1] != piece {
			list = append(list, piece)
		}
	}
	return list
}

// errMisdescribed says that the shelves are intact, but the station gave a wrong hash for the file.
var errMisdescribed = errors.New("the archived bytes do not have the SHA-256 that their station gave")

// Copy writes a whole item to w.
func (f *Fetcher) Copy(ctx context.Context, w io.Writer, item catalogue.Item, locations Locations) error {
	_, err := io.Copy(w, f.Open(ctx, item, locations))
	return err
}

// InOrder runs work on up to ahead items at once, and gives use each result in
// the items' order. It stops at use's first error.
func InOrder[Result any](ctx context.Context, items []catalogue.Item, ahead int, work func(context.Context, catalogue.Item) Result, use func(catalogue.Item, Result) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan Result, ahead)
	group.Go(func() error {
		defer close(queue)
		for _, it := range items {
			result := make(chan Result, 1)
			select {
			case queue <- result:
				group.Go(func() error { result <- work(ctx, it); return nil })
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		next := 0
		for pending := range queue {
			result := <-pending
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := use(items[next], result); err != nil {
				return err
			}
			next++
		}
		return nil
	})
	return group.Wait()
}
