//go:build linux

package main

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/stream/chunk"
)

// sharedVerifier checks each signature once. A child's copy must then have the very same bytes.
type sharedVerifier struct {
	chunk.Verifier
	watched    bool // it is for the picture that the children watch
	recent     [1024]atomic.Pointer[chunk.Slice]
	chunks     [64]atomic.Pointer[checkedChunk]
	statements sync.Map // of the signed bytes, by checkedStatement
}

var lastSlices [64]atomic.Int64

// wholeAt holds when the origin signed the last slice of a recent chunk.
func wholeAt(seq uint64) *atomic.Int64 { return &lastSlices[seq%uint64(len(lastSlices))] }

func (v *sharedVerifier) Slice(raw []byte) (*chunk.Slice, error) {
	place := &v.recent[chunk.ClaimedPos(raw)%chunk.Pos(len(v.recent))]
	known := place.Load()
	if known != nil && bytes.Equal(known.Raw, raw) {
		return known, nil
	}
	slice, err := v.Verifier.Slice(raw)
	if err != nil {
		return nil, err
	}
	if slice.Marks&chunk.Last != 0 && v.watched {
		wholeAt(slice.Seq).Store(int64(slice.Time))
	}
	place.Store(slice)
	return slice, nil
}

type checkedChunk struct {
	*chunk.Chunk
	slices []*chunk.Slice
}

func (v *sharedVerifier) Chunk(parts []*chunk.Slice) (*chunk.Chunk, error) {
	place := &v.chunks[parts[0].Seq%uint64(len(v.chunks))]
	known := place.Load()
	if known != nil && slices.EqualFunc(known.slices, parts, func(a, b *chunk.Slice) bool { return bytes.Equal(a.Raw, b.Raw) }) {
		return new(*known.Chunk), nil
	}
	c, err := v.Verifier.Chunk(parts)
	if err == nil {
		place.Store(&checkedChunk{new(*c), slices.Clone(parts)})
	}
	return c, err
}

type checkedStatement struct {
	domain chunk.Domain
	sig    [ed25519.SignatureSize]byte
}

func (v *sharedVerifier) Statement(d chunk.Domain, body []byte, sig [ed25519.SignatureSize]byte) error {
	known, ok := v.statements.Load(checkedStatement{d, sig})
	if ok && bytes.Equal(known.([]byte), body) {
		return nil
	}
	err := v.Verifier.Statement(d, body, sig)
	if err == nil {
		v.statements.Store(checkedStatement{d, sig}, bytes.Clone(body))
	}
	return err
}
