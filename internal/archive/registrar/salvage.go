package registrar

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

const (
	// An origin asks every keeper once after a restart or a takeover: salvageAtOnce in a tick at first,
	// and one in a tick after promptKeepers, since each costs it a connection.
	promptKeepers, salvageAtOnce = 48, 4
	// Chunks whose files were damaged are looked for in the catalogue every lookupTicks: for the first lookupSpanTicks,
	// and after that if other runs' entries have come.
	lookupTicks, lookupSpanTicks = 10, 200
)

// salvage archives the chunks of an earlier run that its spool did not get, because the disk was full, slow
// or lost, or was the other origin's. Keepers have those that they stored, and the last few that they watched.
func (s *stream) salvage(ctx context.Context) {
	answered, term, wanted := map[identity.Key]bool{}, int64(0), false
	var looked, searched catalogue.Heads
	var other othersChunks
	for tick := 1; task.Sleep(ctx, s.Tick); tick++ {
		s.keepFollowed(ctx)
		if s.spool.fs.Trouble() == nil {
			s.feed.unsigned.retry(s.spool.fs)
		}
		maps.DeleteFunc(answered, func(key identity.Key, _ bool) bool { return s.Roster.Record(key) == nil })
		before := other
		other = s.othersChunks()
		if now := s.duty.term.Load(); now != term || other.mayBeOnKeepers(before) {
			term, wanted = now, true
			clear(answered)
		}
		if (s.Mux.Standby.Load() || !wanted && s.checkpointer.isPaired()) && tick%lookupTicks == 1 { // the other origin may have archived them
			s.forgetArchived()
		}
		if !wanted || s.Mux.Standby.Load() {
			continue // no run came before, or the origin that acts archives its chunks
		}
		present, _ := s.View(nil)
		keepers := placement.Only(present, func(k *placement.Keeper) bool { return !answered[k.Key] })
		keepers = keepers[:min(len(keepers), salvageAtOnce, max(1, promptKeepers-len(answered)))]
		offers, failures := make([][]rpc.RecentChunk, len(keepers)), make([]error, len(keepers))
		group := task.NewGroup(ctx)
		for i, k := range keepers {
			group.Go(func() { offers[i], failures[i] = s.listUnarchived(ctx, rpc.To(k)) })
		}
		group.Wait()
		for i, k := range keepers {
			if failures[i] == nil && s.salvageAll(ctx, rpc.To(k), offers[i]) {
				answered[k.Key] = true
			}
		}
		if tick%lookupTicks == 1 {
			heads, own := s.Catalogue.Heads(), s.checkpointer.runID()
			maps.DeleteFunc(heads, func(log uint64, _ uint32) bool { return archived.RunOf(log) == own })
			if tick <= lookupSpanTicks || heads.Ahead(looked) {
				s.forgetArchived()
			}
			looked = heads
		}
		s.countPlayed(tick)
		searched = s.findEarlierRuns(searched)
	}
}

// othersChunks is what the other origin has not archived, at one moment.
type othersChunks struct {
	run           catalogue.RunID
	inTouch       bool
	waiting, lost int64
}

func (s *stream) othersChunks() othersChunks {
	_, report, inTouch := s.other()
	waiting, last, gone := s.backlog.counts()
	return othersChunks{report.Run, inTouch, waiting, last.Lost + gone.Lost}
}

// mayBeOnKeepers reports whether that origin has since stopped, or come back, with chunks that it may have had only in memory and on keepers.
func (now othersChunks) mayBeOnKeepers(before othersChunks) bool {
	restarted, fellSilent := now.run != before.run, before.inTouch && !now.inTouch
	return (restarted || fellSilent) && before.waiting > 0 || now.lost > before.lost
}

// listUnarchived returns the chunks that a keeper has and has no entry for.
func (s *stream) listUnarchived(ctx context.Context, from rpc.Contact) (offers []rpc.RecentChunk, err error) {
	for after := (rpc.ChunkRef{}); len(offers) < store.MaxHeld; after = offers[len(offers)-1].Ref() {
		page, err := rpc.ListRecent.Call(ctx, s.ackEndpoint, from, after)
		if offers = append(offers, page...); err != nil || len(page) < rpc.MaxRecent {
			return offers, err
		}
	}
	return offers, nil
}

// salvageAll reports whether the keeper has nothing more to give. It passes over a chunk that is damaged there.
func (s *stream) salvageAll(ctx context.Context, from rpc.Contact, offers []rpc.RecentChunk) bool {
	for _, offer := range offers {
		err := s.salvageChunk(ctx, from, offer)
		if err != nil && !errors.Is(err, chunk.ErrForged) && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotHeld) {
			return false
		}
	}
	return true
}

// salvageChunk fetches a chunk into the spool, unless it is there or archived already.
func (s *stream) salvageChunk(ctx context.Context, from rpc.Contact, offer rpc.RecentChunk) error {
	name := catalogue.ChunkName(offer.Run, offer.Seq)
	if newest := s.feed.newest.Load(); newest != 0 && chunk.EpochOf(offer.Seq) == chunk.EpochOf(newest) {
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
	data, err := rpc.GetRecent.Call(ctx, s.Endpoint, from, offer.Ref())
	if err != nil {
		return err
	}
	if sha256.Sum256(data) != offer.Hash {
		return chunk.ErrForged
	}
	if err := s.spool.restore(&chunk.Chunk{Header: offer.Header, Parts: [][]byte{data}}); err != nil {
		return err
	}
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
