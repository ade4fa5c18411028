package archive

// This file fills a keeper's folder of seconds ahead of any page. A server takes the whole show in both pictures.
// Any other keeper takes the small picture of the seconds for which it was on the live stream.

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/store"
	"umbra/internal/base/bounded"
	"umbra/internal/base/wait"
	"umbra/internal/stream/chunk"
)

const (
	// watchedChunks of the live stream stay in memory until they are listed, so that they need not be fetched.
	watchedChunks = 48
	// watchedLife is how long a keeper goes on looking for the small picture of a second that it has had live.
	watchedLife = 10 * time.Minute
	// A second that nobody gives is asked for ever more rarely, and at last in one round of so many.
	mostRoundsBetween = 256
	fetchedAtOnce     = 4
)

// watched is what the live stream has brought lately.
type watched struct {
	mu     sync.Mutex
	at     map[string]time.Time // by the chunks' names
	chunks [chunk.Pictures][]*chunk.Chunk
}

func (w *watched) add(picture chunk.Picture, c *chunk.Chunk, withBytes bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.at == nil {
		w.at = map[string]time.Time{}
	}
	if len(w.at) > 2*int(watchedLife.Seconds()) { // no keeper runs, which would have taken them
		clear(w.at)
	}
	if w.at[catalogue.ChunkName(c.Run, c.Seq)] = time.Now(); withBytes {
		w.chunks[picture] = bounded.Push(w.chunks[picture], c, watchedChunks)
	}
}

// names forgets those that are done with, and returns the rest.
func (w *watched) names(done func(name string) bool) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.at, func(name string, at time.Time) bool { return time.Since(at) > watchedLife || done(name) })
	return slices.Sorted(maps.Keys(w.at))
}

func (w *watched) recent(picture chunk.Picture) []*chunk.Chunk {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.chunks[picture])
}

// stock is the state of one task.
type stock struct {
	*screening
	round  int
	tries  map[string]tries
	pruned *ownShow
}

// tries says how often a second has been asked for, and in which round that is next due.
type tries struct{ pause, due int }

// run keeps the folder within its room, and stocks it, until ctx ends.
func (r *screening) run(ctx context.Context) {
	var trimming sync.WaitGroup
	defer trimming.Wait()
	trimming.Go(func() {
		for wait.For(ctx, r.keeper.Tick/3) {
			if r.folder.Bytes() > 0 {
				r.folder.Trim(r.room())
			}
		}
	})
	s := &stock{screening: r, tries: map[string]tries{}}
	// Keepers that ask at different moments get the small picture from each other, and not all from the origin.
	for ; wait.For(ctx, r.keeper.Tick/2+rand.N(r.keeper.Tick)); s.round++ {
		s.fill(ctx)
	}
}

func (s *stock) fill(ctx context.Context) {
	hasSmall := func(name string) bool { return s.folder.Has(name + archived.SmallSuffix) }
	live, whole := s.peer.watched.names(hasSmall), s.peer.WholeShow
	limits := s.peer.pledge.Limits()
	if !whole && len(live) == 0 && (s.folder.Bytes() == 0 || s.pruned != nil && maps.Equal(s.pruned.heads, s.keeper.Catalogue.Heads())) {
		return
	}
	show, err := s.show(ctx, s.keeper.Tick/2)
	if err != nil {
		return
	}
	s.prune(show)
	s.keepWatched(show)
	wanted := show.chunks
	if !whole {
		wanted = nil
		for _, name := range live {
			if it := show.byName[name]; it != nil {
				wanted = append(wanted, *it)
			}
		}
	}
	if !limits.NoNewCopies {
		s.pullSmall(ctx, s.due(wanted, archived.SmallSuffix, func(it catalogue.Item) bool { return hasSmall(it.Name) || !show.small[it.Name] }), everyone)
	}
	if !whole {
		return
	}
	if s.count(show); !limits.NoNewCopies {
		s.pullFull(ctx, s.due(wanted, "", s.holds))
		s.count(show)
	}
}

// prune drops what has left the show, and what the shelves now have too. A keeper that has lost its catalogue keeps all until it has caught up.
func (s *stock) prune(show *ownShow) {
	if s.pruned != nil && maps.Equal(s.pruned.heads, show.heads) || !s.keeper.Freshness.CaughtUp() {
		return
	}
	s.pruned = &ownShow{heads: show.heads}
	s.folder.Drop(func(name string) bool {
		name, picture := archived.PictureOf(name)
		it := show.byName[name]
		return it == nil || picture == chunk.Full && s.shelved(*it) || picture == chunk.Small && !show.small[name]
	})
}

func (s *stock) keepWatched(show *ownShow) {
	for _, c := range s.peer.watched.recent(chunk.Small) {
		if name := catalogue.ChunkName(c.Run, c.Seq); show.small[name] && !s.folder.Has(name+archived.SmallSuffix) {
			s.folder.Write(name+archived.SmallSuffix, archived.PackSmall(c), s.room())
		}
	}
	for _, c := range s.peer.watched.recent(chunk.Full) {
		if it := show.byName[catalogue.ChunkName(c.Run, c.Seq)]; it != nil && it.Hash == c.Hash && !s.holds(*it) {
			s.folder.Write(it.Name, c.Bytes(), s.room())
		}
	}
}

// due returns the chunks that are lacking and are to be asked for in this round, as far as the folder may have room for them.
func (s *stock) due(wanted []catalogue.Item, suffix string, has func(catalogue.Item) bool) (due []catalogue.Item) {
	room := s.room() - s.folder.Bytes()
	for _, it := range wanted {
		name := it.Name + suffix
		if has(it) {
			delete(s.tries, name)
			continue
		}
		size := it.Size
		if suffix != "" {
			size = min(size, int64(usualSmall)/8)
		}
		if t := s.tries[name]; t.due <= s.round && size <= room {
			t.pause = min(t.pause+t.pause/2+1, mostRoundsBetween)
			t.due = s.round + t.pause
			s.tries[name], due, room = t, append(due, it), room-size
		}
	}
	return due
}

func (s *stock) pullFull(ctx context.Context, lacking []catalogue.Item) {
	// A second that came and is not kept ends the round, or a disk that takes nothing would cost the whole show's traffic each time.
	fetch := func(ctx context.Context, it catalogue.Item) error {
		if _, err := s.read(ctx, new([]byte), it.Name, func(ctx context.Context) ([]byte, error) { return s.fetchFull(ctx, it) }); err == nil && !s.holds(it) {
			return store.ErrFull
		}
		return ctx.Err()
	}
	_ = client.InOrder(ctx, lacking, fetchedAtOnce, fetch, func(_ catalogue.Item, err error) error { return err }) // a later round tries again
}

func (s *stock) count(show *ownShow) {
	held := &replays.Held{Show: len(show.chunks)}
	for _, it := range show.chunks {
		if s.holds(it) {
			held.Full++
		}
		if s.folder.Has(it.Name + archived.SmallSuffix) {
			held.Small++
		}
	}
	s.held.Store(held)
}
