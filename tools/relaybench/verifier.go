//go:build linux

package main

import (
	"bytes"
	"sync/atomic"

	"umbra/internal/stream/chunk"
)

// sharedVerifier checks each slice's signature once. A child's copy must then have the very same bytes.
type sharedVerifier struct {
	chunk.Verifier
	watched bool // it is for the picture that the children watch
	recent  [1024]atomic.Pointer[chunk.Slice]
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
