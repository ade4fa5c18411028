package registrar

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/offair"
)

// offAir has the stretches that this origin signed after the broadcast had been ended at the other one, which it could not reach.
// The zero value is ready for concurrent use.
type offAir struct {
	mu        sync.Mutex
	stretches []stretch
	// Keepers have been taking chunks from reachedAt to placedAt, with no pause of wordWithin. Both are in node time.
	reachedAt, placedAt time.Duration

	counting sync.Mutex
	setAside atomic.Int64 // the signed chunks in maybeOnAirDir
}

// stretch applies to the chunks that were signed before word of it came: those that earlier runs left, and those up to newest.
// The slicer has judged the rest itself.
type stretch struct {
	offair.Missed
	newest, newestLate uint64
}

// wordWithin is how soon the other origin's decisions come, once this one has woken or its line is back.
const wordWithin = 2 * time.Second

// OffAir says when the broadcast was ended. The chunks that it names are not archived, nor are others from that time which nobody was given.
func (f *Feed) OffAir(off offair.Missed) {
	f.offAir.mu.Lock()
	defer f.offAir.mu.Unlock()
	f.offAir.stretches = append(f.offAir.stretches, stretch{off, f.newest.Load(), f.newestLate.Load()})
}

func (o *offAir) all() []stretch {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stretches
}

// wordDueAt notes that keepers have taken a chunk, and returns by when the other origin will have been heard, if it runs.
func (o *offAir) wordDueAt(now time.Duration) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.placedAt == 0 || now-o.placedAt > wordWithin {
		o.reachedAt = now
	}
	o.placedAt = max(now, o.reachedAt+wordWithin) // the wait itself is no pause
	return o.reachedAt + wordWithin
}

// awaitWord holds back a chunk while word of an end may be on its way. An entry cannot be taken back.
func (s *stream) awaitWord(ctx context.Context, item *spooled) {
	if s.feed.DecisionsKnownUntil == nil {
		return
	}
	due, ends := s.feed.offAir.wordDueAt(s.Now()), unit.Instant(item.File.Time).Add(item.span())
	for s.feed.DecisionsKnownUntil() < ends && s.Now() < due && task.Sleep(ctx, wordWithin/20) {
	}
}

// commitIfOnAir has a chunk's entry signed. That can take many tries, and word of an end may come before any of them.
func (s *stream) commitIfOnAir(ctx context.Context, item *spooled, load *upload.PendingShelf) error {
	tries, stop := context.WithCancel(ctx)
	defer stop()
	depositor := s.depositor(s.Tick)
	register := depositor.Register
	depositor.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
		if ctx.Err() != nil || s.isOffAir(item) {
			stop()
			return rpc.RegisterReply{}, context.Canceled
		}
		return register(ctx, e)
	}
	_, err := depositor.Commit(tries, catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{item.File}}, []*upload.PendingShelf{load})
	if s.isOffAir(item) {
		return s.setAside(item)
	}
	return err
}

// span returns how long the chunk took to make. One that holds no video counts as a second.
func (item *spooled) span() time.Duration {
	if span, known := media.Span(item.Data); known {
		return span
	}
	return time.Second
}

// maybeOnAirDir has the bytes of chunks that were signed and not archived, because they are taken to be from off air.
// That rests on two origins' clocks and decisions, and viewers may have played them, so only the operator deletes them.
const maybeOnAirDir = "maybe-on-air"

var errNotSetAside = errors.New("the disk has yet to take the chunk's copy")

func (s *stream) isOffAir(item *spooled) bool { return len(s.stretchesWith(item)) > 0 }

// setAside returns nil once the disk has a chunk in maybeOnAirDir, so that it may leave the spool.
func (s *stream) setAside(item *spooled) error {
	name := maybeOnAirDir + "/" + item.File.Name
	s.spool.fs.Mkdir(maybeOnAirDir)
	if err := s.spool.fs.Put(name, item.Data, saveWait); err != nil || !s.spool.fs.Stored(name) {
		return cmp.Or(err, errNotSetAside)
	}
	s.Log.Warn("a chunk seems to be from off air, and is set aside", "folder", maybeOnAirDir, "chunk", item.File.Name)
	s.feed.offAir.counting.Lock()
	defer s.feed.offAir.counting.Unlock()
	s.feed.offAir.setAside.CompareAndSwap(0, 1) // countSetAside goes on from there
	return nil
}

// countSetAside reads the folder, since the operator may have emptied it. It reports whether it could.
func (s *stream) countSetAside() bool {
	o := &s.feed.offAir
	o.counting.Lock()
	defer o.counting.Unlock()
	handed := s.feed.unsigned.handedOwed()
	names, err := s.spool.fs.ReadDir(maybeOnAirDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	s.feed.unsigned.noteOnDisk(names, handed)
	signed := slices.DeleteFunc(names, func(name string) bool {
		one, isChunk := rangeOf(name)
		return !isChunk || one.Run == 0
	})
	o.setAside.Store(int64(len(signed)))
	return true
}

func (s *stream) stretchesWith(item *spooled) []stretch {
	f := &item.File
	one, _ := rangeOf(f.Name)
	inherited := slices.ContainsFunc(s.spool.inherited, one.Overlaps)
	return slices.DeleteFunc(slices.Clone(s.feed.offAir.all()), func(o stretch) bool {
		made := unit.Instant(f.Time)
		sameClock := o.Clock == 0 || f.Name == catalogue.ChunkName(o.Clock, f.Seq)
		newest := o.newest
		if chain.RecordOf(f.Facts.Link).Late {
			newest = o.newestLate
		}
		unseen := f.Facts.Unseen && (inherited || f.Seq <= newest) && o.Touches(made, item.span())
		return !sameClock || !(unseen || o.Has(o.Clock, chunk.Moment{Seq: f.Seq, Time: made}))
	})
}

// dropOffAir takes such chunks out of the spool without waiting for keepers, since a restart forgets the stretches.
func (s *stream) dropOffAir(ctx context.Context) {
	for seen, counted := 0, s.countSetAside(); task.Sleep(ctx, s.Tick/12); {
		if count := len(s.feed.offAir.all()); count > seen && s.spool.dropIf(ctx, s.isOffAir, s.setAside) {
			seen = count
		}
		if owed, _ := s.feed.unsigned.owed(); !counted || owed+s.feed.offAir.setAside.Load() > 0 {
			counted = s.countSetAside()
		}
	}
}

// dropIf removes the waiting chunks that meet a test, each once keep has succeeded. It reports whether that was all of them: one may be being deposited.
func (s *spool) dropIf(ctx context.Context, drop func(*spooled) bool, keep func(*spooled) error) (all bool) {
	s.mu.Lock()
	files := slices.Sorted(maps.Keys(s.waiting))
	s.mu.Unlock()
	all = true
	for _, file := range files {
		switch item, err := s.read(file); {
		case ctx.Err() != nil:
			return false
		case err != nil || !drop(&item):
		case keep(&item) == nil && s.take(file):
			s.remove(file)
		default:
			all = false
		}
	}
	return all
}

// take is next for a given file. It fails if that has left the queue.
func (s *spool) take(file string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.queue, file)
	if i >= 0 {
		s.queue = slices.Delete(s.queue, i, i+1)
	}
	return i >= 0
}
