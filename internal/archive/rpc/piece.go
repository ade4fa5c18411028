package rpc

import (
	"bytes"
	"io"
	"sync"

	"umbra/internal/archive/store"
)

// PieceStream is a piece of a shelf on the wire. Pieces are nearly all of the
// archive's traffic, so they travel as they are, and neither end has to hold one
// whole. A Flow that was received can be read only until its handler returns.
// The first From bytes are not sent, and the receiver's Length leaves them out.
type PieceStream struct {
	PieceRef
	Length int
	Bytes  io.Reader
}

const (
	pieceHeadBytes  = len(store.ID{}) + 4
	pieceFrameBytes = pieceHeadBytes + store.PieceBytes
)

// Piece is a piece in memory, in a buffer that is used again.
type Piece struct {
	PieceRef
	Data []byte
	buf  *[store.PieceBytes]byte
}

var buffers = sync.Pool{New: func() any { return new([store.PieceBytes]byte) }}

// ReadPiece has read fill a pooled buffer.
func ReadPiece(ref PieceRef, read func(buf []byte) ([]byte, error)) (p Piece, err error) {
	p = Piece{PieceRef: ref, buf: buffers.Get().(*[store.PieceBytes]byte)}
	p.Data, err = read(p.buf[:])
	return p, err
}

// Release ends the use of Data. Leaving it out costs only garbage.
func (p *Piece) Release() {
	if p.buf != nil {
		buffers.Put(p.buf)
	}
	p.Data, p.buf = nil, nil
}

// Stream is the piece, to be sent.
func (p Piece) Stream() PieceStream {
	return PieceStream{p.PieceRef, len(p.Data), bytes.NewReader(p.Data)}
}

// Whole reads a Flow that was received.
func (f PieceStream) Whole() (Piece, error) {
	return ReadPiece(f.PieceRef, func(buf []byte) ([]byte, error) {
		n, err := io.ReadFull(f.Bytes, buf[:f.Length])
		return buf[:n], err
	})
}
