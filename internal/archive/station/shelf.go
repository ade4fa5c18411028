package station

import (
	"context"
	"hash"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"umbra/internal/archive/frame"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// blockBytes are read at a time, and then hashed and packed on several cores.
	blockBytes = 16 * pack.BlockBytes
	// maxKeptBytes of packed blocks wait in memory until their shelves are placed. Any others are packed again when their
	// pieces are sent, which happens only where the line is slower than packing.
	maxKeptBytes = 128 << 20
)

// shelf is up to 64 MiB of a batch, as it is stored. Its pieces are made from the files whenever they are needed.
type shelf struct {
	batch    fileBatch
	manifest store.Manifest
	size     int64   // of the originals
	saved    []int64 // for each file of the batch
	extents  []extent
	kept     *atomic.Int64 // by all shelves

	mu sync.Mutex // guards the extents' packed, once the shelf is made
}

// extent is a stretch of a shelf: a packed block, a part's index, or bytes of the batch as they are.
type extent struct {
	storedAt, stored int64
	original         pack.Span // in the batch; empty for an index
	packed           []byte    // nil unless it is in memory
}

// shelver makes a shelf. The files' own hashes come from the same reading, so they describe the very bytes that were packed.
type shelver struct {
	*shelf
	ctx     context.Context
	sums    []hash.Hash
	builder store.Builder
	stored  int64
	index   pack.Index // of the part that is being laid
	buf     []byte     // the unused rest of it is for further jobs
	jobs    []*blockJob
}

// blockJob is a block that has been read, and not yet laid on the shelf.
type blockJob struct {
	pack.Span
	file       int
	original   []byte
	indexBytes int // of its part
	endsPart   bool

	stored   []byte
	checksum uint32
	done     chan struct{}
}

// shelve reads the shelf of a batch that starts at from.
func (p *addPass) shelve(ctx context.Context, b fileBatch, from int64, sums []hash.Hash) (*shelf, error) {
	to := min(from+store.MaxBytes, b.size)
	s := shelver{shelf: &shelf{batch: b, size: to - from, saved: make([]int64, len(b.files)), kept: &p.kept}, ctx: ctx, sums: sums, buf: p.buf[:0]}
	err := b.each(from, to, func(file int, part *io.SectionReader) error {
		if err := p.checkContent(ctx, b.files[file]); err != nil {
			return err
		}
		opened, at, length := part.Outer()
		var images []pack.Span
		if length >= pack.MinImageBytes {
			images = frame.Images(opened, b.files[file].size)
		}
		blocks := pack.Cut(at, at+length, images)
		for i, block := range blocks {
			if int64(cap(s.buf)-len(s.buf)) < block.Size {
				s.flush()
			}
			s.buf = s.buf[:len(s.buf)+int(block.Size)]
			job := &blockJob{Span: block, file: file, original: s.buf[len(s.buf)-int(block.Size):], indexBytes: pack.IndexBytes(len(blocks)), endsPart: i == len(blocks)-1}
			if _, err := io.ReadFull(part, job.original); err != nil {
				return err
			}
			job.At, from = from, from+block.Size
			s.jobs = append(s.jobs, job)
		}
		return nil
	})
	if err != nil {
		s.release()
		return nil, err
	}
	s.flush()
	s.manifest = s.builder.Manifest()
	return s.shelf, nil
}

// flush lays the blocks that have been read. Done one after the other, packing and the two hashes would be the slowest step on a fast network.
func (s *shelver) flush() {
	beside, jobs := task.NewGroup(s.ctx), s.jobs
	for _, job := range jobs {
		job.done = make(chan struct{})
		work := func() {
			job.stored, job.checksum = pack.Pack(job.original, job.Layout, job.indexBytes), pack.Checksum(job.original)
			close(job.done)
		}
		if job.Layout == (pack.Layout{}) && pack.LooksRandom(job.original) {
			work() // it takes less than waking another core
		} else {
			beside.Go(work)
		}
	}
	beside.Go(func() {
		for _, job := range jobs {
			s.sums[job.file].Write(job.original)
		}
	})
	for _, job := range jobs {
		task.Take(s.ctx, job.done)
		s.layBlock(job)
	}
	beside.Wait()
	s.jobs, s.buf = nil, s.buf[:0]
}

func (s *shelver) layBlock(job *blockJob) {
	e := extent{original: job.Span}
	if size := int64(len(job.stored)); size < job.Size {
		if s.kept.Add(size) <= maxKeptBytes {
			e.packed = job.stored
		} else {
			s.kept.Add(-size)
		}
	}
	s.lay(e, job.file, job.stored)
	if s.index.Add(len(job.original), len(job.stored), job.checksum); job.endsPart {
		if index := s.index.Bytes(); index != nil {
			s.lay(extent{packed: index}, job.file, index)
		}
		s.index = nil
	}
}

func (s *shelver) lay(e extent, file int, stored []byte) {
	s.builder.Write(stored)
	e.storedAt, e.stored = s.stored, int64(len(stored))
	s.stored += e.stored
	s.saved[file] += e.original.Size - e.stored
	if last := len(s.extents) - 1; last >= 0 && e.isPlain() && s.extents[last].isPlain() {
		s.extents[last].stored += e.stored
		s.extents[last].original.Size += e.stored
	} else {
		s.extents = append(s.extents, e)
	}
}

func (e *extent) isPlain() bool { return e.stored == e.original.Size }

// release forgets the packed blocks.
func (s *shelf) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.extents {
		if e := &s.extents[i]; e.original.Size > 0 {
			s.kept.Add(-int64(len(e.packed)))
			e.packed = nil
		}
	}
}

// readPiece is an upload.PieceSource. Whoever uses the piece checks it against the manifest.
func (s *shelf) readPiece(piece int, buf []byte) ([]byte, error) {
	at, length := s.manifest.Span(piece)
	buf = slices.Grow(buf[:0], length)[:length]
	i := sort.Search(len(s.extents), func(i int) bool { return s.extents[i].storedAt+s.extents[i].stored > at })
	for rest := buf; len(rest) > 0; i++ {
		s.mu.Lock()
		e := s.extents[i]
		s.mu.Unlock()
		n := min(int64(len(rest)), e.storedAt+e.stored-at)
		if err := s.readExtent(e, rest[:n], at-e.storedAt); err != nil {
			return buf, err
		}
		rest, at = rest[n:], at+n
	}
	return buf, nil
}

func (s *shelf) readExtent(e extent, buf []byte, at int64) error {
	if e.isPlain() {
		return s.batch.readAt(buf, e.original.At+at)
	}
	if e.packed == nil {
		original := make([]byte, e.original.Size)
		if err := s.batch.readAt(original, e.original.At); err != nil {
			return err
		}
		if e.packed = pack.Again(original, e.original.Layout); int64(len(e.packed)) != e.stored {
			return errChanged
		}
	}
	copy(buf, e.packed[at:])
	return nil
}
