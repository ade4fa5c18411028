package client

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/media"
)

// Pictures remembers those of the few chunks that must be read to put a show together. The zero value is ready for concurrent use.
type Pictures struct{ byHash sync.Map }

// Reader returns one for the given chunks, which tries each once. With no fetcher it has only what earlier ones have read.
func (p *Pictures) Reader(ctx context.Context, fetcher *Fetcher, chunks []catalogue.Item) chain.Reader {
	failed := map[uint64]bool{}
	return func(at chain.Place) []uint32 {
		it := chunks[slices.IndexFunc(chunks, func(it catalogue.Item) bool { return it.Seq == at.Seq && it.Place().Run == at.Run })]
		if known, found := p.byHash.Load(it.Hash); found {
			return known.([]uint32)
		}
		if fetcher == nil || failed[at.Seq] {
			return nil
		}
		var data bytes.Buffer
		err := fetcher.Copy(ctx, &data, it, nil)
		if err != nil {
			failed[at.Seq] = true
			return nil
		}
		prints := media.EachPicture(data.Bytes())
		p.byHash.Store(it.Hash, prints)
		return prints
	}
}
