package registrar

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// Viewers keep what they have played, with the origin's signature. So anybody may give back a chunk that the origin counts as lost.
// Two origins take only those whose signer knew of the last end or reopening, since a viewer may have played what one signed after the other had ended the show.

// mostUncounted is more chunks than a viewer keeps for its page.
const mostUncounted = 1000

// uncounted has the numbers that an earlier run may have used, though the disk has no word of it. They are asked for like those that count as lost.
// The zero value is ready for concurrent use.
type uncounted struct {
	mu     sync.Mutex
	isBack map[rpc.ChunkRef]bool
}

// want adds the last of the numbers from first up to, but not including, end.
func (u *uncounted) want(run, first, end uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isBack == nil {
		u.isBack = map[rpc.ChunkRef]bool{}
	}
	for seq := end - min(end-first, mostUncounted); seq < end; seq++ {
		if ref := (rpc.ChunkRef{Run: run, Seq: seq}); !u.isBack[ref] {
			u.isBack[ref] = false
		}
	}
}

func (u *uncounted) wanted() (refs []rpc.ChunkRef) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for ref, isBack := range u.isBack {
		if !isBack {
			refs = append(refs, ref)
		}
	}
	return refs
}

func (u *uncounted) noteBack(ref rpc.ChunkRef) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isBack != nil {
		u.isBack[ref] = true
	}
}

func (s *stream) serveViewers() {
	rpc.ListLost.Handle(s.Mux, s.listLost)
	rpc.GiveBack.Handle(s.Mux, s.takeBack)
	rpc.GetBridged.Handle(s.Mux, s.getBridged)
}

func (s *stream) wantedBack() (refs []rpc.ChunkRef) {
	if s.Closed() {
		return nil
	}
	refs = s.uncounted.wanted()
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
	refs = slices.Compact(refs)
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
	if s.checkpointer.isPaired() && chain.RecordOf(c.Link).KnownEnd < s.feed.LastEnd() {
		return none, nil
	}
	if err = s.spool.restore(&chunk.Chunk{Header: c.Header, Parts: [][]byte{whole.Data}}); err == nil {
		s.uncounted.noteBack(c.Ref())
		s.Log.Info("a viewer gave back a chunk of an earlier run", "seq", c.Seq, "peer", from.Key)
	}
	return none, err
}
