package registrar

// An origin that stands by gets the other one's chunks as a viewer does. It keeps each until that is archived, since the other's disk may die first.

import (
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/bounded"
	"umbra/internal/base/disk"
	"umbra/internal/stream/chunk"
)

// followedDir has those chunks, in the spool's format.
const followedDir = "followed"

// followed is the other origin's chunks that are not known to be archived. The zero value is ready.
type followed struct {
	mu    sync.Mutex
	fresh []*chunk.Chunk // they have come since the last look

	// Only keepFollowed uses these.
	older  []*chunk.Chunk      // they came before it; most are archived by the next, and never reach the disk
	stored map[string]store.ID // by file; nil until the folder has been read
}

// Follow takes a chunk that the other origin has signed. It never blocks.
func (f *Feed) Follow(c *chunk.Chunk) {
	f.followed.mu.Lock()
	defer f.followed.mu.Unlock()
	f.followed.fresh = bounded.Push(f.followed.fresh, c, maxQueued)
}

// keepFollowed stores those chunks, deletes the ones that are archived, and moves into the spool the ones that the other origin cannot archive.
func (s *stream) keepFollowed() {
	f := &s.feed.followed
	if f.stored == nil {
		f.stored = s.listFollowed()
	}
	for _, c := range f.older {
		name, shelf := catalogue.ChunkName(c.Run, c.Seq), store.Describe(c.Bytes()).ID()
		if !s.Catalogue.ListsChunk(shelf, name) && len(f.stored) < maxSpooled && s.spool.fs.Trouble() == nil {
			s.spool.fs.PutWithFolder(followedDir+"/"+name, s.spool.encode(spooledOf(c)))
			f.stored[name] = shelf
		}
	}
	f.mu.Lock()
	f.older, f.fresh = f.fresh, nil
	f.mu.Unlock()

	alone := !s.Mux.Standby.Load() && s.caughtUpInTerm() && !s.partnerAnswers()
	for _, file := range slices.Sorted(maps.Keys(f.stored)) {
		name := chunkName(file)
		if s.Catalogue.ListsChunk(f.stored[file], name) || (alone || s.backlog.hasLost(name)) && !s.Closed() && s.adopt(file) {
			s.spool.fs.Remove(followedDir + "/" + file)
			delete(f.stored, file)
		}
	}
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
