package registrar

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chunk"
)

// Viewers keep what they have played, with the origin's signature. So anybody may give back a chunk that the origin counts as lost.
// Two origins take none, since a viewer may have played what one of them signed after the other had ended the show.

func (s *stream) serveViewers() {
	rpc.ListLost.Handle(s.Mux, s.listLost)
	rpc.GiveBack.Handle(s.Mux, s.takeBack)
}

func (s *stream) wantedBack() (refs []rpc.ChunkRef) {
	if s.checkpointer.isPaired() || s.Closed() {
		return nil
	}
	for _, name := range s.spool.lost() {
		if run, seq, ok := catalogue.ParseChunkName(name); ok {
			refs = append(refs, rpc.ChunkRef{Run: run, Seq: seq})
		}
	}
	return refs
}

func (s *stream) listLost(_ context.Context, _ rpc.Contact, after rpc.ChunkRef) ([]rpc.ChunkRef, error) {
	refs := slices.DeleteFunc(s.wantedBack(), func(ref rpc.ChunkRef) bool { return ref.Compare(after) <= 0 })
	slices.SortFunc(refs, rpc.ChunkRef.Compare)
	return refs[:min(len(refs), rpc.MaxRecent)], nil
}

func (s *stream) takeBack(_ context.Context, from rpc.Contact, whole rpc.WholeChunk) (none rpc.None, err error) {
	c := whole.Chunk
	if !slices.Contains(s.wantedBack(), c.Ref()) {
		return none, nil // another viewer was quicker
	}
	if sha256.Sum256(whole.Data) != c.Hash || c.Verify(s.Link.Key, c.Sig) != nil {
		return none, fmt.Errorf("%w: the origin did not sign that chunk", rpc.ErrRefused)
	}
	if err = s.spool.restore(&chunk.Chunk{Header: c.Header, Parts: [][]byte{whole.Data}}); err == nil {
		s.Log.Info("a viewer gave back a chunk of an earlier run", "seq", c.Seq, "peer", from.Key)
	}
	return none, err
}
