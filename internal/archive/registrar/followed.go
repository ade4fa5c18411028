package registrar

// An origin that stands by gets the other one's chunks as a viewer does. It keeps each until that is archived, since the other's disk may die first.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/bounded"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/stream/chunk"
)

// followedDir has those chunks, in the spool's format.
const followedDir = "followed"

// followed is the other origin's chunks that are not known to be archived. The zero value is ready.
type followed struct {
	mu    sync.Mutex
	fresh []*chunk.Chunk // they have come since the last look
	older []*chunk.Chunk // they came before it; most are archived by the next, and never reach the disk

	files  sync.Mutex          // held while the folder changes
	stored map[string]store.ID // by file; nil until the folder has been read
}

// Follow takes a chunk that the other origin has signed. It never blocks.
func (f *Feed) Follow(c *chunk.Chunk) {
	f.followed.mu.Lock()
	defer f.followed.mu.Unlock()
	f.followed.fresh = bounded.Push(f.followed.fresh, c, maxQueued)
}

// takeOlder removes from memory the chunks that came before the last call.
func (f *followed) takeOlder() (due []*chunk.Chunk) {
	f.mu.Lock()
	defer f.mu.Unlock()
	due, f.older, f.fresh = f.older, f.fresh, nil
	return due
}

func (f *followed) takeAll() []*chunk.Chunk { return append(f.takeOlder(), f.takeOlder()...) }

func (s *spool) putFollowed(c *chunk.Chunk) {
	s.fs.PutWithFolder(followedDir+"/"+catalogue.ChunkName(c.Run, c.Seq), s.encode(spooledOf(c)))
}

// storeFollowed writes those of the chunks that are not archived, and returns all the files that it keeps.
func (s *stream) storeFollowed(ctx context.Context, chunks []*chunk.Chunk) (files []string) {
	f := &s.feed.followed
	task.Lock(ctx, &f.files)
	defer f.files.Unlock()
	if f.stored == nil {
		f.stored = s.listFollowed()
	}
	for _, c := range chunks {
		name, shelf := catalogue.ChunkName(c.Run, c.Seq), store.Describe(c.Bytes()).ID()
		if !s.Catalogue.ListsChunk(shelf, name) && len(f.stored) < maxSpooled && s.spool.fs.Trouble() == nil {
			s.spool.putFollowed(c)
			f.stored[name] = shelf
		}
	}
	return slices.Sorted(maps.Keys(f.stored))
}

// settleFollowed deletes those of the files that are archived, and moves into the spool the ones that the other origin cannot archive.
func (s *stream) settleFollowed(ctx context.Context, files []string, cannot func(name string) bool) {
	f := &s.feed.followed
	task.Lock(ctx, &f.files)
	defer f.files.Unlock()
	for _, file := range files {
		shelf, kept := f.stored[file]
		if name := chunkName(file); kept && (s.Catalogue.ListsChunk(shelf, name) || cannot(name) && !s.Closed() && s.adopt(file)) {
			s.spool.fs.Remove(followedDir + "/" + file)
			delete(f.stored, file)
		}
	}
}

// keepFollowed runs once in a tick. An origin that acts alone adopts all that it has.
func (s *stream) keepFollowed(ctx context.Context) {
	files := s.storeFollowed(ctx, s.feed.followed.takeOlder())
	alone := !s.Mux.Standby.Load() && s.caughtUpInTerm() && !s.partnerAnswers()
	s.settleFollowed(ctx, files, func(string) bool { return alone })
}

// followedBeforeReading returns the files to hold against a reading of the other origin. If that has restarted, it may have lost its last seconds too.
func (s *stream) followedBeforeReading(ctx context.Context, run catalogue.RunID) (files []string) {
	if s.standing().Read == run {
		return s.storeFollowed(ctx, nil)
	}
	return s.storeFollowed(ctx, s.feed.followed.takeAll())
}

// adoptLost adopts the chunks that are not in the other origin's catalogue, and that waited there neither before it was read nor after.
func (s *stream) adoptLost(ctx context.Context, files []string, before, after rpc.Unarchived) {
	waiting := slices.Concat(before.Waiting, after.Waiting)
	s.settleFollowed(ctx, files, func(name string) bool {
		one, _ := rangeOf(name)
		return before.Unnamed+after.Unnamed == 0 && !slices.ContainsFunc(waiting, one.Overlaps)
	})
}

// originsHaveCompared reports whether each origin has adopted what the other's present run lacks, or the other is out of touch.
func (r *Registrar) originsHaveCompared() bool {
	_, other, inTouch := r.other()
	own := r.standing()
	return !inTouch || own.Read == other.Run && other.Read == own.Run
}

func (s *stream) listFollowed() map[string]store.ID {
	stored := map[string]store.ID{}
	files, _ := s.spool.fs.ReadDir(followedDir)
	for _, file := range files {
		if item, err := s.readFollowed(file); err == nil {
			stored[file] = store.Describe(item.Data).ID()
		}
	}
	return stored
}

func (s *stream) readFollowed(file string) (spooled, error) {
	raw, err := disk.ReadFile(s.spool.fs, followedDir+"/"+file, chunk.MaxSize+1<<10)
	if err != nil {
		return spooled{}, err
	}
	return s.spool.parse(chunkName(file), raw)
}

// adopt has such a chunk deposited. It reports whether its file is no longer needed.
func (s *stream) adopt(file string) bool {
	item, err := s.readFollowed(file)
	if err != nil {
		return gone(err)
	}
	if name := item.File.Name; !s.spool.holds(name) {
		if s.spool.put(&item, 0) != nil {
			return false
		}
		s.spool.enqueue(name)
	}
	return s.spool.fs.Stored(spoolPath(item.File.Name))
}
