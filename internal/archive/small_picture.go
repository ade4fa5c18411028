package archive

// The small picture has no entries and no acks. The origin has its last minutes in memory, and keepers fetch it from each other, or else from there.
// A peer gives it only for a chunk that its own list of the show has.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

const (
	// madeBytes of the small picture stay in the origin's memory, which is half an hour at its usual rate.
	madeBytes = 64 << 20
	// smallAhead chunks are fetched with one that a page waits for.
	smallAhead = 6
)

// effort bounds a search for the small picture.
type effort struct {
	keepers  int
	patience time.Duration // for each call
}

var (
	everyone = effort{placement.StreamCopies, 30 * time.Second}
	quickly  = effort{4, 2 * time.Second}

	errNoSmall = errors.New("no keeper gives the small picture of that second")
)

// withSmall names the chunks of a show whose small picture may be given. That begins with the last sound of the second before,
// so a show that has been off air gives none where it lacks that second.
func withSmall(show client.Selection) map[string]bool {
	names, wasOffAir := make(map[string]bool, len(show.Items)), len(show.Records.AirDecisions().OffAir()) > 0
	for _, it := range show.Items {
		names[it.Name] = true
	}
	if !wasOffAir {
		return names
	}
	for _, it := range show.Items {
		run, seq, _ := catalogue.ParseChunkName(it.Name)
		_, follows := names[catalogue.ChunkName(run, seq-1)]
		names[it.Name] = follows || it.Facts.Start == catalogue.Break || chunk.PlaceOf(seq) <= 1
	}
	return names
}

// madeSmall is the origin's last chunks of the small picture.
type madeSmall struct {
	mu     sync.Mutex
	packed map[string][]byte // by the full chunks' names
	order  []string
	bytes  int
}

// Small signs a chunk of the small picture, and keeps it for the keepers. It never blocks.
func (o *Origin) Small(h chunk.Header, data []byte) {
	packed := archived.PackSmall(chunk.Small.Signer(chunk.Signer{Key: o.cfg.Key}).Chunk(h, [][]byte{data}))
	name, m := catalogue.ChunkName(h.Run, h.Seq), &o.small
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.packed == nil {
		m.packed = map[string][]byte{}
	}
	if m.packed[name] == nil {
		m.packed[name], m.order, m.bytes = packed, append(m.order, name), m.bytes+len(packed)
	}
	for ; m.bytes > madeBytes; m.order = m.order[1:] {
		m.bytes -= len(m.packed[m.order[0]])
		delete(m.packed, m.order[0])
	}
}

func (m *madeSmall) get(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.packed[name]
}

// serveSmall answers keepers only, and only while no full chunk waits for the origin's upload.
func (o *Origin) serveSmall(node *membership.Node) {
	var shown ownShows
	rpc.GetSmall.Handle(node.Mux, func(ctx context.Context, from rpc.Contact, refs []rpc.ChunkRef) ([][]byte, error) {
		made := func(ref rpc.ChunkRef) bool { return o.small.get(catalogue.ChunkName(ref.Run, ref.Seq)) != nil }
		if node.Roster.Record(from.Key) == nil || o.Uploading() || !slices.ContainsFunc(refs, made) {
			return nil, nil
		}
		s, err := shown.get(ctx, node, node.Tick/2)
		if err != nil {
			return nil, err
		}
		return answerSmall(s, refs, o.small.get), nil
	})
}

func answerSmall(s *ownShow, refs []rpc.ChunkRef, read func(name string) []byte) (reply [][]byte) {
	size := 0
	for _, ref := range refs[:min(len(refs), rpc.MaxSmall)] {
		var packed []byte
		if name := catalogue.ChunkName(ref.Run, ref.Seq); s.small[name] {
			packed = read(name)
		}
		if reply, size = append(reply, packed), size+len(packed); size >= rpc.SmallBytes {
			break
		}
	}
	return reply
}

// askForSmall gives take the verified small picture of each chunk that a peer has, until take returns false. It returns the chunks that are still lacking.
func askForSmall(ctx context.Context, e *rpc.Endpoint, origin identity.Key, peer rpc.Contact, patience time.Duration, wanted []catalogue.Item, take func(name string, packed []byte) bool) (lacking []catalogue.Item) {
	for len(wanted) > 0 {
		refs := make([]rpc.ChunkRef, min(len(wanted), rpc.MaxSmall))
		for i := range refs {
			refs[i].Run, refs[i].Seq, _ = catalogue.ParseChunkName(wanted[i].Name)
		}
		calling, cancel := context.WithTimeout(ctx, patience)
		reply, err := rpc.GetSmall.Call(calling, e, peer, refs)
		if cancel(); err != nil || len(reply) == 0 || len(reply) > len(refs) {
			break
		}
		for i, packed := range reply {
			if len(packed) == 0 {
				lacking = append(lacking, wanted[i])
			} else if _, err := archived.OpenSmall(origin, refs[i].Run, refs[i].Seq, packed); err != nil {
				return append(lacking, wanted[i:]...)
			} else if !take(wanted[i].Name, packed) {
				return nil
			}
		}
		wanted = wanted[len(reply):]
	}
	return append(lacking, wanted...)
}

// smallSources orders the peers that may have a chunk's small picture: the last that had any, the chunk's first holders, and then others by their upload.
func (r *screening) smallSources(it catalogue.Item, most int) (sources []rpc.Contact) {
	present, _ := r.keeper.View(nil)
	present = byUpload(placement.Only(present, func(k *placement.Keeper) bool { return k.Key != r.keeper.Self }))
	last := r.smallSource.Load()
	rank := func(k *placement.Keeper) int {
		switch {
		case last != nil && k.Key == last.Key:
			return 0
		case slices.ContainsFunc(it.Entry.Shelves[0].Holders, func(h catalogue.Holder) bool { return h.Key == k.Key }):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(present, func(a, b *placement.Keeper) int { return rank(a) - rank(b) })
	for _, k := range present[:min(len(present), most)] {
		sources = append(sources, rpc.To(k))
	}
	return sources
}

// pullSmall puts the small picture of some chunks into the folder, as far as any peer gives it. It returns that of the first.
func (r *screening) pullSmall(ctx context.Context, wanted []catalogue.Item, e effort) (first []byte) {
	if len(wanted) == 0 {
		return nil
	}
	name, broadcast := wanted[0].Name, identity.Key(r.keeper.Link.Key)
	sources := r.smallSources(wanted[rand.N(len(wanted))], e.keepers)
	if e == everyone {
		sources = append(sources, r.keeper.Network.Origins()...)
	}
	for _, source := range sources {
		wanted = askForSmall(ctx, r.keeper.Endpoint, broadcast, source, e.patience, wanted, func(got string, packed []byte) bool {
			if got == name {
				first = packed
			}
			r.smallSource.Store(&source)
			return r.folder.Write(got+archived.SmallSuffix, packed, r.room())
		})
		if len(wanted) == 0 || first != nil && e == quickly {
			break
		}
	}
	return first
}

// fetchSmall gets the small picture of a chunk for a page, and of the next few for its next requests.
func (r *screening) fetchSmall(ctx context.Context, it catalogue.Item) ([]byte, error) {
	s, err := r.show(ctx, listingLife)
	if err != nil {
		return nil, err
	}
	wanted := []catalogue.Item{it}
	run, seq, _ := catalogue.ParseChunkName(it.Name)
	for ahead := uint64(1); ahead < smallAhead && r.room() > r.folder.Bytes(); ahead++ {
		if next := s.byName[catalogue.ChunkName(run, seq+ahead)]; next != nil && !r.folder.Has(next.Name+archived.SmallSuffix) {
			wanted = append(wanted, *next)
		}
	}
	if packed := r.pullSmall(ctx, wanted, quickly); packed != nil {
		return packed, nil
	}
	return nil, errNoSmall
}
