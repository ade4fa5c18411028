package archive

// A gateway fetches the full seconds of a bridge from the origin, since the tree carries only the small ones. Keepers get them too late for that.

import (
	"context"

	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chunk"
)

// ServeBridged names what gives those chunks, or nil for any other. It must be called before Run.
func (o *Origin) ServeBridged(find func(seq uint64) *chunk.Chunk) { o.feed.Bridged = find }

// BridgedAfter fetches the chunk of a bridge that follows last, and verifies it.
func (p *Peer) BridgedAfter(ctx context.Context, last uint64) (*chunk.Chunk, error) {
	source, err := p.source(ctx)
	if err != nil {
		return nil, err
	}
	// All are asked at once, since the one that last answered may have failed, and there is no time to wait for it.
	origin, found := source.Remote.FindOrigin(ctx)
	if !found {
		return nil, rpc.ErrUnreachable
	}
	whole, err := rpc.GetBridged.Call(ctx, source.Remote.Endpoint, origin, last+1)
	if err != nil {
		return nil, err
	}
	if whole.Chunk.Seq != last+1 {
		return nil, chunk.ErrForged
	}
	claimed := chunk.Chunk{Header: whole.Chunk.Header, Sig: whole.Chunk.Sig}
	return claimed.SignedHeader().Open(chunk.NewVerifier(p.cfg.Link.Key), [][]byte{whole.Data})
}
