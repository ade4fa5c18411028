package registrar

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

const (
	// A restarted origin asks up to maxSalvageKeepers keepers, salvageAtOnce in a tick, during its first salvageTicks.
	maxSalvageKeepers, salvageAtOnce, salvageTicks = 48, 4, 200
	// Chunks whose files were damaged are looked for in the catalogue every lookupTicks.
	lookupTicks = 10
)

// salvage archives the last chunks of an earlier run that its spool did not get,
// because the disk was full, slow or lost. Keepers that watched still have them in memory.
func (s *stream) salvage(ctx context.Context) {
	answered := map[identity.Key]bool{}
	for tick := 1; tick <= salvageTicks && task.Sleep(ctx, s.Tick); tick++ {
		present, _ := s.View(nil)
		keepers := placement.Only(present, func(k *placement.Keeper) bool { return k.Open && !answered[k.Key] })
		keepers = keepers[:min(len(keepers), salvageAtOnce, maxSalvageKeepers-len(answered))]
		offers, failures := make([][]rpc.RecentChunk, len(keepers)), make([]error, len(keepers))
		group := task.NewGroup(ctx)
		for i, k := range keepers {
			group.Go(func() { offers[i], failures[i] = rpc.ListRecent.Call(ctx, s.ackEndpoint, rpc.To(k), rpc.None{}) })
		}
		group.Wait()
		for i, k := range keepers {
			for _, offer := range offers[i] {
				failures[i] = errors.Join(failures[i], s.salvageChunk(ctx, rpc.To(k), offer))
			}
			if failures[i] == nil {
				answered[k.Key] = true
			}
		}
		if tick%lookupTicks == 1 {
			s.forgetArchived()
		}
	}
}

// salvageChunk fetches a chunk into the spool, unless it is there or archived already.
func (s *stream) salvageChunk(ctx context.Context, from rpc.Contact, offer rpc.RecentChunk) error {
	name := catalogue.ChunkName(offer.Run, offer.Seq)
	if offer.Run == s.feed.run.Load() {
		return nil
	}
	if err := offer.Verify(s.Link.Key, offer.Sig); err != nil {
		return err
	}
	// In this order, since a chunk leaves the spool after it has entered the catalogue.
	for _, file := range []string{name, name + disk.TempSuffix} {
		if _, err := s.spool.read(file); !gone(err) {
			return err
		}
	}
	if s.Catalogue.ListsChunk(offer.Shelf, name) {
		return nil
	}
	data, err := rpc.GetRecent.Call(ctx, s.Endpoint, from, rpc.ChunkRef{Run: offer.Run, Seq: offer.Seq})
	if err != nil {
		return err
	}
	if sha256.Sum256(data) != offer.Hash {
		return chunk.ErrForged
	}
	if err := s.spool.put(spooledOf(&chunk.Chunk{Header: offer.Header, Parts: [][]byte{data}}), 0); err != nil {
		return err
	}
	s.spool.enqueue(name)
	s.Log.Info("a keeper supplied a chunk of an earlier run", "seq", offer.Seq, "peer", from.Key)
	return nil
}

// forgetArchived stops counting a damaged file as a loss if its chunk is in the catalogue.
func (s *stream) forgetArchived() {
	lost := s.spool.lost()
	if len(lost) == 0 {
		return
	}
	matcher, _ := (&catalogue.Filter{Telescope: catalogue.Stream}).Matcher()
	// After an error the rest stay counted, until the next look.
	_ = s.Catalogue.Search(nil, matcher, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			if _, found := slices.BinarySearch(lost, it.Name); found {
				s.spool.remove(it.Name)
			}
		}
		return true
	})
}
