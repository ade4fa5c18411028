package archive

// A server that keeps the archive passes the show on to other peers, as it does the seconds that have reached it live.

import (
	"cmp"
	"context"
	"sync/atomic"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/timeshift"
)

// Lending reads the replay's seconds as the keeper does for a page.
type Lending struct {
	peer   *Peer
	show   *ownShow // as last listed, with so many seconds in the small picture
	small  int
	listed atomic.Pointer[map[uint64]*catalogue.Item]
}

// Lending returns one that has listed nothing yet.
func (p *Peer) Lending() *Lending { return &Lending{peer: p} }

// List returns the replay's seconds in its order, and whether they may have changed since the last call. It is for one goroutine.
// A second that may be from off air is left to the keepers, who say so.
func (l *Lending) List(ctx context.Context) (seconds [chunk.Pictures][]timeshift.Archived, changed bool) {
	r := l.peer.screens.Load()
	if r == nil {
		l.show = nil
		return seconds, l.listed.Swap(nil) != nil
	}
	show, err := r.show(ctx, listingLife)
	small := 0
	if held := r.held.Load(); held != nil {
		small = held.Small
	}
	if err != nil || show == l.show && small == l.small {
		return seconds, false
	}
	items, _ := chain.Show(show.chunks)
	listed, inDoubt, reopening := map[uint64]*catalogue.Item{}, numbersOf(show.doubts.Kept), numbersOf(show.doubts.Reopening)
	for _, it := range items {
		if inDoubt[it.Seq] {
			continue
		}
		at := it.Place()
		s := timeshift.Archived{Moment: at.Moment, Size: uint32(it.Size), Keyframe: at.Keyframe, AfterEnd: reopening[it.Seq]}
		listed[it.Seq], seconds[chunk.Full] = show.byName[it.Name], append(seconds[chunk.Full], s)
		if show.small[it.Name] && r.folder.Has(it.Name+archived.SmallSuffix) {
			s.Size = uint32(cmp.Or(r.smallRate.Load(), int64(usualSmall)) / 8)
			seconds[chunk.Small] = append(seconds[chunk.Small], s)
		}
	}
	l.show, l.small = show, small
	l.listed.Store(&listed)
	return seconds, true
}

// Read returns a second that List has named.
func (l *Lending) Read(ctx context.Context, picture chunk.Picture, seq uint64) (*chunk.Chunk, error) {
	r, listed := l.peer.screens.Load(), l.listed.Load()
	if r == nil || listed == nil || (*listed)[seq] == nil {
		return nil, errNoSuchChunk
	}
	head, data, err := r.second(ctx, new([]byte), *(*listed)[seq], picture)
	if err != nil {
		return nil, err
	}
	return archived.OpenChunk(identity.Key(r.keeper.Link.Key), picture, head, data)
}
