package archive

import (
	"context"
	"slices"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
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
		tried := map[rpc.ChunkRef]bool{}
		for after := (rpc.ChunkRef{}); ; {
			lost, err := rpc.ListLost.Call(ctx, endpoint, origin, after)
			if err != nil {
				return err
			}
			// All the origin's children do this at once. So each sends one at random and asks again, and few are sent twice.
			var c *chunk.Chunk
			for _, ref := range task.Shuffle(task.Of(ctx), slices.Clone(lost)) {
				if !tried[ref] {
					tried[ref] = true
					if kept := played(ref.Seq); kept != nil && kept.Run == ref.Run {
						c = kept
						break
					}
				}
			}
			switch {
			case c != nil:
				_, err = rpc.GiveBack.Call(ctx, endpoint, origin, rpc.WholeChunk{Chunk: rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, Data: c.Bytes()})
				if err != nil {
					return err
				}
			case len(lost) < rpc.MaxRecent:
				return nil
			default:
				after = lost[len(lost)-1]
			}
		}
	})
}
