package uplink

// QUIC takes every lost packet for a full line, so one connection cannot carry 2 Mbps over a radio link that loses 2% of them
// at a round trip of 100 ms. A sender on such a line opens more connections, called strands, and spreads each stream's bytes over them.

import (
	"context"
	"io"
	"slices"
	"sync"
)

// pieceBytes is the most that goes to one strand at a time. It is two packets, so that no piece waits long for a strand that is slow.
const pieceBytes = 2200

type piece struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Bytes  []byte
}

// Spreader is the writing end of a stream that travels in strands. Each piece goes to the first strand that is free.
type Spreader struct {
	ctx    context.Context
	pieces chan []byte
	next   uint64
}

// NewSpreader returns one that works until ctx ends.
func NewSpreader(ctx context.Context) *Spreader {
	return &Spreader{ctx: ctx, pieces: make(chan []byte)}
}

// Write must not be called concurrently.
func (s *Spreader) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, pieceBytes) {
		select {
		case s.pieces <- Frame(piece{Number: s.next, Bytes: part}):
			s.next, n = s.next+1, n+len(part)
		case <-s.ctx.Done():
			return n, context.Cause(s.ctx)
		}
	}
	return n, nil
}

// Carry writes pieces to a strand until that fails. The stream then has a hole, and must be ended.
func (s *Spreader) Carry(strand io.Writer) (err error) {
	for err == nil {
		select {
		case next := <-s.pieces:
			_, err = strand.Write(next)
		case <-s.ctx.Done():
			err = context.Cause(s.ctx)
		}
	}
	return err
}

// Gatherer is the reading end. A piece that is early waits in its strand, so QUIC's windows bound the memory.
type Gatherer struct {
	io.Reader
	ctx     context.Context
	inOrder *io.PipeWriter

	mu    sync.Mutex
	next  uint64
	moved chan struct{} // closed when next changes
}

// NewGatherer returns one that works until ctx ends.
func NewGatherer(ctx context.Context) *Gatherer {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	return &Gatherer{Reader: reader, ctx: ctx, inOrder: writer, moved: make(chan struct{})}
}

// Collect reads pieces from a strand until that fails. The stream must then be ended.
func (g *Gatherer) Collect(strand io.Reader) error {
	for {
		p, err := Read[piece](strand, pieceBytes+SmallMessage)
		if err != nil {
			return err
		}
		if err := g.awaitTurn(p.Number); err != nil {
			return err
		}
		if _, err := g.inOrder.Write(p.Bytes); err != nil {
			return err
		}
		g.mu.Lock()
		close(g.moved)
		g.next, g.moved = g.next+1, make(chan struct{})
		g.mu.Unlock()
	}
}

func (g *Gatherer) awaitTurn(number uint64) error {
	for {
		g.mu.Lock()
		next, moved := g.next, g.moved
		g.mu.Unlock()
		if next == number {
			return nil
		}
		select {
		case <-moved:
		case <-g.ctx.Done():
			return context.Cause(g.ctx)
		}
	}
}
