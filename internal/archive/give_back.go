package archive

import (
	"context"

	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chunk"
)

// GiveBack asks the origin which chunks it has lost, and sends it those that played has. played returns nil for any other.
func (p *Peer) GiveBack(ctx context.Context, played func(seq uint64) *chunk.Chunk) error {
	source, err := p.source(ctx)
	if err != nil {
		return err
	}
	endpoint := source.Remote.Endpoint
	return source.Remote.Network.AtOrigin(rpc.ErrUnreachable, func(origin rpc.Contact) error {
		for after := (rpc.ChunkRef{}); ; {
			lost, err := rpc.ListLost.Call(ctx, endpoint, origin, after)
			for _, ref := range lost {
				if c := played(ref.Seq); err == nil && c != nil && c.Run == ref.Run {
					_, err = rpc.PassChunk.Call(ctx, endpoint, origin, rpc.WholeChunk{Chunk: rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, Data: c.Bytes()})
				}
			}
			if err != nil || len(lost) < rpc.MaxRecent {
				return err
			}
			after = lost[len(lost)-1]
		}
	})
}
