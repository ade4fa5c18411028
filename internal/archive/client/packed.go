package client

import (
	"context"
	"os"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/store"
)

// packedTail is the end of a packed part, from the start of the piece in which its index begins. It is kept,
// so that the last blocks need no piece a second time.
type packedTail struct {
	at    int64 // in the entry's shelves, end to end
	bytes []byte
	index pack.Index
}

// readTail fetches a part's index. read fills its buffer from a place in the entry's shelves.
func readTail(part catalogue.Part, read func(buf []byte, at int64) error) (*packedTail, error) {
	end := part.StoredAt + part.Stored
	tail := &packedTail{at: end}
	extend := func(length int64) error {
		from := max(part.StoredAt, part.ShelfAt+(end-length-part.ShelfAt)/store.PieceBytes*store.PieceBytes)
		if from >= tail.at {
			return nil
		}
		more := make([]byte, tail.at-from, end-from)
		err := read(more, from)
		tail.at, tail.bytes = from, append(more, tail.bytes...)
		return err
	}
	first := int64(pack.EndBytes)
	if part.Stored <= store.PieceBytes {
		first = part.Stored // small files share pieces, which are then read in order
	}
	if err := extend(first); err != nil {
		return nil, err
	}
	length, err := pack.IndexLength(tail.bytes, part.Stored)
	if err == nil {
		err = extend(int64(length))
	}
	if err == nil {
		tail.index, err = pack.ParseIndex(tail.bytes, part.Size, part.Stored)
	}
	return tail, err
}

// complete copies into buf, which is for the stored bytes from at, those that the tail has. It returns the rest of buf.
func (t *packedTail) complete(buf []byte, at int64) (lacking []byte) {
	lacking = buf[:min(max(t.at-at, 0), int64(len(buf)))]
	copy(buf[len(lacking):], t.bytes[max(at-t.at, 0):])
	return lacking
}

var blockBuffers = sync.Pool{New: func() any { return new([pack.BlockBytes]byte) }}

// arrivingBlock is a block of a download, and those of its stored bytes that have come.
type arrivingBlock struct {
	pack.Block
	mu     sync.Mutex
	pieces []int // that it still needs
	stored *[pack.BlockBytes]byte
}

// take reports whether a piece was the last that the block needed.
func (b *arrivingBlock) take(piece int, data []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.Index(b.pieces, piece)
	if i < 0 {
		return false
	}
	if b.pieces = slices.Delete(b.pieces, i, i+1); b.stored == nil {
		b.stored = blockBuffers.Get().(*[pack.BlockBytes]byte)
	}
	at := int64(piece)*store.PieceBytes - b.StoredAt
	copy(b.stored[max(at, 0):b.Stored], data[max(-at, 0):])
	return len(b.pieces) == 0
}

// fillPacked is fillPlain for a packed part that has a shelf to itself. Each block is unpacked and written as soon as its pieces are here.
func (d *Download) fillPacked(ctx context.Context, f *os.File, write func([]byte, int64) error, part catalogue.Part, old int64) error {
	source := d.source(part.Shelf)
	tail, err := readTail(part, func(buf []byte, at int64) error {
		at -= part.ShelfAt
		return source.Pieces(ctx, piecesOf(nil, at, at+int64(len(buf))), func(piece int, data []byte) error {
			copy(buf[int64(piece)*store.PieceBytes-at:], data)
			return nil
		})
	})
	if err != nil {
		return err
	}
	var pieces []int
	needing := map[int][]*arrivingBlock{}
	for _, b := range tail.index {
		if part.At+b.At < old && hasBlock(f, part.At, b) {
			d.Bytes.Add(b.Size)
			continue
		}
		block := &arrivingBlock{Block: b, pieces: piecesOf(nil, b.StoredAt, b.StoredAt+b.Stored)}
		for _, piece := range block.pieces {
			if needing[piece] = append(needing[piece], block); len(needing[piece]) == 1 {
				pieces = append(pieces, piece)
			}
		}
	}
	arrived := func(piece int, data []byte) error {
		buf := blockBuffers.Get().(*[pack.BlockBytes]byte)
		defer blockBuffers.Put(buf)
		for _, b := range needing[piece] {
			if !b.take(piece, data) {
				continue
			}
			original, err := b.Unpack(buf[:], b.stored[:b.Stored])
			if blockBuffers.Put(b.stored); err == nil {
				err = write(original, part.At+b.At)
			}
			if b.stored = nil; err != nil {
				return err
			}
		}
		return nil
	}
	inTail := int((tail.at - part.ShelfAt) / store.PieceBytes)
	beforeTail, _ := slices.BinarySearch(pieces, inTail)
	if err := source.Pieces(ctx, pieces[:beforeTail], arrived); err != nil {
		return err
	}
	// These come last, so that the file grows from its start.
	for data := range slices.Chunk(tail.bytes, store.PieceBytes) {
		if err := arrived(inTail, data); err != nil {
			return err
		}
		inTail++
	}
	return nil
}

// hasBlock reports whether an earlier run has written a block. The file's SHA-256 has the last word.
func hasBlock(f *os.File, partAt int64, b pack.Block) bool {
	buf := blockBuffers.Get().(*[pack.BlockBytes]byte)
	defer blockBuffers.Put(buf)
	_, err := f.ReadAt(buf[:b.Size], partAt+b.At)
	return err == nil && pack.Checksum(buf[:b.Size]) == b.Checksum
}
