package registrar

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/writeback"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

const (
	// maxQueued chunks wait to be archived.
	maxQueued = 128
	// saveWait is the most that a chunk's last slice is held back for the disk.
	saveWait = 100 * time.Millisecond
)

// Feed carries chunks from the live stream to the registrar. It exists before the disk has been read.
type Feed struct {
	// Bridged, if it is set, returns a full chunk that a gateway may fetch, or nil.
	Bridged  func(seq uint64) *chunk.Chunk
	stations *[]string // as NoteStations found them

	// The two notes must be set before Open, and so must Uptime, which is the computer's.
	BootNote, AwakeNote BootNote
	Uptime              func() time.Duration
	// BriefBreak, if set before Open, replaces briefBreakTicks.
	BriefBreak time.Duration
	// Broadcast, set before Open, tells this broadcast's waiting chunks from those of another.
	Broadcast identity.Key
	// Folder tells the data folder from its copies on the same computer.
	Folder string
	// Leftovers may be set before Open.
	Leftovers Leftovers
	// DecisionsKnownUntil, if set before the first chunk, returns the time up to which the origin is sure to know of every end.
	DecisionsKnownUntil func() unit.Instant

	chunks chan queuedChunk
	spool  atomic.Pointer[spool] // nil until the disk has been read
	env    task.Env              // set before spool
	saved  atomic.Pointer[chunk.Chunk]
	newest atomic.Uint64 // the number of the last chunk that it got
	run    atomic.Uint64 // and its run
	// newestLate is the highest number of a run that goes only to the archive. Those count for neither of the above.
	newestLate atomic.Uint64
	lost       atomic.Int64
	end        atomic.Int64 // see NoteEnd
	uploads    atomic.Int32 // of chunks from the spool, under way
	keepsUp    atomic.Bool
	played     atomic.Pointer[chunk.SliceHeader]
	// dropped is what DroppedEarlier took.
	dropped atomic.Pointer[[][2]uint64]

	unknown  unknown
	unsaved  unsavedChunks
	offAir   offAir
	sent     sentSeconds
	unsigned unsigned
	followed followed
}

type queuedChunk struct {
	*chunk.Chunk
	shown, saved bool
}

// NewFeed returns an empty feed.
func NewFeed() *Feed { return &Feed{chunks: make(chan queuedChunk, maxQueued)} }

// open reads the spool, and returns the disk that the origin's archive is to
// use: one on which no write fails or hangs. A later call returns the same.
func (f *Feed) open(ctx context.Context, base disk.FS) (disk.FS, error) {
	if s := f.spool.Load(); s != nil {
		return s.fs, nil
	}
	s, err := openSpool(writeback.New(ctx, base))
	if err != nil {
		return nil, err
	}
	f.env, s.broadcast = task.Of(ctx), f.Broadcast
	f.spool.Store(s)
	return s.fs, nil
}

// Close writes what is still only in memory. It fails if the disk did not take all of this origin's video.
func (f *Feed) Close() error {
	s := f.spool.Load()
	if s == nil {
		return nil
	}
	for _, c := range f.followed.takeAll() {
		s.putFollowed(c) // the next run deletes those that are archived
	}
	s.fs.Drain(spoolDir, maybeOnAirDir, followedDir) // this makes room
	unwritten := f.unsigned.retry(s.fs)
	s.fs.Drain(spoolDir, maybeOnAirDir)
	s.fs.Flush()
	if unwritten += s.fs.Drain(spoolDir, maybeOnAirDir); unwritten == 0 { // the count comes last, since a disk can come back meanwhile
		return nil
	}
	return fmt.Errorf("the disk did not take about %d s of video that are not archived, so they are lost unless a keeper, a sender or the other origin has them: %v", unwritten, s.fs.Trouble())
}

// Save puts a chunk in the spool before viewers can play it, so that it outlasts
// a crash or a power cut. It waits for saveWait at most, and not at all for a disk that is in trouble.
func (f *Feed) Save(c *chunk.Chunk) {
	s, wait := f.spool.Load(), saveWait
	if s == nil {
		return
	}
	if s.fs.Trouble() != nil {
		wait = 0
	}
	item, began := spooledOf(c), f.env.Now()
	if s.put(item, wait) == nil {
		s.fs.AwaitSync(spoolPath(item.File.Name), wait-f.env.Since(began))
		f.saved.Store(c)
	}
}

// Lost counts the chunks of this run for which there was room neither on keepers nor here.
func (f *Feed) Lost() int64 { return f.lost.Load() }

// Uploading reports whether chunks that wait in the spool are being sent to keepers.
func (f *Feed) Uploading() bool { return f.uploads.Load() > 0 }

// KeepsUp reports whether keepers got the last live chunk from the tree, so that no more are coming to wait in the spool.
func (f *Feed) KeepsUp() bool { return f.keepsUp.Load() }

// Chunk takes a chunk that went down the tree. It never blocks.
func (f *Feed) Chunk(c *chunk.Chunk) { f.add(queuedChunk{Chunk: c, shown: true}, maxQueued) }

// Unshown takes a chunk that did not go down the tree. It leaves room for those that do.
func (f *Feed) Unshown(c *chunk.Chunk) { f.add(queuedChunk{Chunk: c}, maxQueued*3/4) }

func (f *Feed) add(c queuedChunk, room int) {
	record := chain.RecordOf(c.Link)
	f.sent.hold(c.Chunk, record)
	if record.Late {
		f.newestLate.Store(max(f.newestLate.Load(), c.Seq))
	} else {
		f.newest.Store(c.Seq)
		f.run.Store(c.Run)
	}
	c.saved = f.saved.CompareAndSwap(c.Chunk, nil)
	if len(f.chunks) < room {
		select {
		case f.chunks <- c:
			return
		default:
		}
	}
	s := f.spool.Load()
	if s == nil {
		f.lost.Add(1)
		return
	}
	spooled := c.saved || s.put(spooledOf(c.Chunk), 0) == nil
	s.mark(catalogue.ChunkName(c.Run, c.Seq)) // there is no time to learn whether the disk takes the bytes
	f.leaveWaiting(c.Chunk, spooled, nil)
}

// leaveWaiting has a chunk that is not archived deposited and sheltered, or counts it as lost if the spool refused it.
func (f *Feed) leaveWaiting(c *chunk.Chunk, spooled bool, holders []*placement.Keeper) {
	if !spooled {
		f.lost.Add(1)
		return
	}
	name := catalogue.ChunkName(c.Run, c.Seq)
	f.spool.Load().enqueue(name)
	f.unsaved.add(name, &unsavedChunk{RecentChunk: rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, holders: holders})
}
