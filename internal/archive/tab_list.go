package archive

// This file makes a keeper's list of the show, from its own catalogue alone. The browser compares several keepers itself.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/unit"
)

// showRestFactor bounds the share of its time that a peer spends on reading a show that is still growing.
const showRestFactor = 20

var errNoSuchChunk = errors.New("this keeper lists no such chunk")

var streamRecords = catalogue.Filter{Telescope: catalogue.Stream, NoStream: true, Records: true}

// ownShow is the chunks in a peer's own catalogue, in order, with what that catalogue had. It has none that are withdrawn or from off air.
type ownShow struct {
	chunks []catalogue.Item
	byName map[string]*catalogue.Item
	small  map[string]bool // as from withSmall
	rate   unit.Rate       // the chunks' mean
	doubts client.Doubts
	state  rpc.SyncState
	heads  catalogue.Heads
	ruling func() ([]byte, error) // what follows each list of it
	blocks func() []block
	readAt time.Time
	took   time.Duration
}

// ownShows remembers the last ownShow.
type ownShows struct{ recent[*ownShow] }

// get returns the show. If the catalogue has grown since it was read, it is used for no more than about the given time.
func (c *ownShows) get(ctx context.Context, node *membership.Node, life time.Duration) (*ownShow, error) {
	heads, asked := node.Catalogue.Heads(), time.Now()
	c.forgetIf(func(s *ownShow) bool {
		if life > 0 {
			life = max(life, showRestFactor*s.took)
		}
		return asked.Sub(s.readAt) > life && !maps.Equal(s.heads, heads)
	})
	return c.recent.get(replayLife, func() (*ownShow, error) {
		s := &ownShow{readAt: time.Now(), state: node.Freshness.SyncState(nil), heads: node.Catalogue.Heads(), byName: map[string]*catalogue.Item{}}
		found, err := client.Select(ctx, node, catalogue.Filter{Telescope: catalogue.Stream}, nil)
		s.chunks, s.doubts, s.small = found.Items, found.Doubts, withSmall(found)
		var bytes int64
		var length time.Duration
		for i, it := range s.chunks {
			s.byName[it.Name] = &s.chunks[i]
			bytes, length = bytes+it.Size, length+lengthOf(s.chunks, i)
		}
		s.blocks = sync.OnceValue(func() []block { return blocksOf(s.chunks) })
		s.ruling = sync.OnceValues(func() ([]byte, error) { return s.signedRuling(context.WithoutCancel(ctx), node) })
		s.rate, s.took = unit.Rate(8*float64(bytes)/max(length.Seconds(), float64(len(s.chunks)), 1)), time.Since(s.readAt)
		return s, err
	})
}

// lengthOf is the time from a chunk to the next, or a second if the stream broke there.
func lengthOf(chunks []catalogue.Item, i int) time.Duration {
	const longest = 30 * time.Second
	if i+1 < len(chunks) && chunks[i+1].Seq == chunks[i].Seq+1 && chunks[i+1].Facts.Start != catalogue.Break {
		if step := time.Duration(chunks[i+1].Time - chunks[i].Time); step > 0 && step <= longest {
			return step
		}
	}
	return time.Second
}

// find returns the chunk of that name. The asker's list may be from another keeper, and newer than the last one here.
func (c *ownShows) find(ctx context.Context, node *membership.Node, name string) (*ownShow, *catalogue.Item, error) {
	s, err := c.get(ctx, node, listingLife)
	if err == nil && s.byName[name] == nil && time.Since(s.readAt) > 2*s.took {
		s, err = c.get(ctx, node, 0)
	}
	if err != nil {
		return nil, nil, err
	}
	if s.byName[name] == nil {
		return nil, nil, errNoSuchChunk
	}
	return s, s.byName[name], nil
}

// listOf returns an archived.List of some of the show's chunks, in CBOR.
func (r *screening) listOf(ctx context.Context, s *ownShow, chunks []catalogue.Item) ([]byte, error) {
	node := r.keeper.Node
	state := node.Freshness.SyncState(nil)
	if !maps.Equal(node.Catalogue.Heads(), s.heads) { // the chunks must include all that it claims
		state = s.state
	}
	checked := r.availability.check(ctx, r.source, slices.DeleteFunc(slices.Clone(chunks), r.holds))
	rows := make([]archived.Row, len(chunks))
	inDoubt, reopening := numbersOf(s.doubts.Kept), numbersOf(s.doubts.Reopening)
	for i, it := range chunks {
		rows[i] = archived.Row{At: it.Place(), Available: checked.Of(it) != client.No, Break: it.Facts.Start == catalogue.Break, MaybeOffAir: inDoubt[it.Seq], AfterEnd: reopening[it.Seq]}
	}
	list := archived.List{Informed: state.Informed, Heads: s.heads, Checkpoints: state.Checkpoints}
	stretches, err := archived.Stretches(rows, func(i int) ([]byte, error) { return signedEntry(ctx, node, chunks[i]) })
	list.Stretches = stretches
	ruling, errRuling := s.ruling()
	return append(codec.Encode(list), ruling...), errors.Join(err, errRuling, ctx.Err())
}

// signedRuling returns the show's archived.Ruling in CBOR, or nothing if no decision bears on it.
func (s *ownShow) signedRuling(ctx context.Context, node *membership.Node) ([]byte, error) {
	last := map[uint64]catalogue.Signed{}
	_, err := node.Search(ctx, streamRecords, func(signed catalogue.Signed, items []catalogue.Item) {
		at, e := signed.Position(), items[0].Entry
		if e.IsRecord() && at.Index < s.heads[at.Run] && at.Index >= last[at.Run].Position().Index && slices.ContainsFunc(e.Files, catalogue.RulesOnShow) {
			last[at.Run] = slices.Clone(signed)
		}
	})
	if len(last) == 0 {
		return nil, err
	}
	places := make([]archived.Place, len(s.chunks))
	for i, it := range s.chunks {
		places[i] = it.Place()
	}
	ruling := archived.Ruling{Kept: archived.Kept(places)}
	for _, log := range slices.Sorted(maps.Keys(last)) {
		ruling.Records = append(ruling.Records, last[log])
	}
	return codec.Encode(ruling), err
}

func (r *screening) wholeList(ctx context.Context) ([]byte, error) {
	return r.list.get(listingLife, func() ([]byte, error) {
		s, err := r.show(ctx, listingLife/8)
		if err != nil {
			return nil, err
		}
		return r.listOf(ctx, s, s.chunks)
	})
}

// signedHeadings returns, in CBOR, the records with the decisions that stand about the title and each moment.
func signedHeadings(ctx context.Context, node *membership.Node) ([]byte, error) {
	var standing catalogue.Records
	type record struct {
		signed []byte
		files  []catalogue.File
	}
	var all []record
	_, err := node.Search(ctx, streamRecords, func(s catalogue.Signed, items []catalogue.Item) {
		if e := items[0].Entry; e.IsRecord() {
			standing.Note(e)
			all = append(all, record{slices.Clone(s), e.Files})
		}
	})
	entries := [][]byte{}
	for _, r := range all {
		if slices.ContainsFunc(r.files, standing.IsHeading) {
			entries = append(entries, r.signed)
		}
	}
	return codec.Encode(entries), err
}

// signedEntry returns a chunk's own entry. That is the latest for its shelf, unless a later item has the same bytes.
func signedEntry(ctx context.Context, node *membership.Node, chunk catalogue.Item) ([]byte, error) {
	signed, latest := node.Catalogue.Find(chunk.Entry.Shelves[0].ID)
	if latest != nil && latest.Telescope == catalogue.Stream && latest.Files[0].Name == chunk.Name {
		return signed, nil
	}
	signed = nil
	named := catalogue.Filter{Wanted: []string{catalogue.Stream + "/" + chunk.Name}}
	_, err := node.Search(ctx, named, func(s catalogue.Signed, _ []catalogue.Item) { signed = slices.Clone(s) })
	if err == nil && signed == nil {
		err = errNoSuchChunk
	}
	return signed, err
}
