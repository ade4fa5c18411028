package registrar

import (
	"context"

	"umbra/internal/archive/rpc"
)

func (s *stream) getBridged(_ context.Context, _ rpc.Contact, seq uint64) (rpc.WholeChunk, error) {
	if s.feed.Bridged != nil {
		if c := s.feed.Bridged(seq); c != nil {
			return rpc.WholeChunk{Chunk: rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, Data: c.Bytes()}, nil
		}
	}
	return rpc.WholeChunk{}, rpc.ErrRefused
}
