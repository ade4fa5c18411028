package ingest

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"umbra/internal/base/wait"
)

const (
	// aheadBytes is the most that a readAhead holds: two minutes at 2 Mbps, and over 8 s at 30 Mbps.
	aheadBytes = 32 << 20
	// openingBytes is the most that it holds until the input has proved to be usable video.
	openingBytes = 1 << 20
	// aheadPieces bounds the reads that it holds, since each has a cost of its own.
	aheadPieces = 32 << 10
)

// readAhead reads an encoder's bytes as they come, and has them wait here. In the system's buffers nobody
// would know how long they have waited, and they would go with the connection.
type readAhead struct {
	// pieces is nil until start, and closed once the reading has stopped.
	pieces  chan piece
	room    *semaphore.Weighted
	stopped <-chan struct{}
	// dry can be received from while the session waits for bytes.
	dry chan struct{}
	// read counts the bytes so far. The reading stops at limit, unless that is zero.
	read, limit atomic.Int64
	// overflowed says that the encoder has had to wait for room here, and its stream has not ended since.
	overflowed atomic.Bool
	rested     atomic.Int64 // a time.Duration
	// mustPause, if set, is asked before each read. pauses counts the times that it said so.
	mustPause func() bool
	pauses    atomic.Int64

	// behindSince is when the reading first had to wait for room, or zero if it has caught up since. Only fill uses it.
	behindSince time.Time
	// keptBack says that a full Recorder has made the reading wait, and the encoder is still ahead. Only fill uses it.
	keptBack bool

	// Owned by the session's goroutine.
	askedAt time.Time // when it began to wait for the next piece
	came    coming    // of the piece that it took last
	rest    piece     // what Read has left of that
	taken   int       // bytes, so far
	// overdue is called if alarm fires while it waits.
	alarm   <-chan time.Time
	overdue func()
}

// piece is the result of one read.
type piece struct {
	data []byte
	err  error
	came coming
}

// coming is when bytes were read, and how long before that they may have been waiting on the encoder's side.
type coming struct {
	at     time.Time
	unread time.Duration
}

// start reads from until that fails or ctx ends. What has come by then can still be taken.
func (r *readAhead) start(ctx context.Context, from io.Reader) {
	r.pieces, r.room, r.dry = make(chan piece, aheadPieces), semaphore.NewWeighted(aheadBytes), make(chan struct{})
	r.stopped = ctx.Done()
	r.room.TryAcquire(aheadBytes - openingBytes)
	go r.fill(ctx, from)
}

func (r *readAhead) started() bool { return r.pieces != nil }

// widen gives all of aheadBytes to an input that has proved usable. It is called once.
func (r *readAhead) widen() {
	if r.started() {
		r.room.Release(aheadBytes - openingBytes)
		r.overflowed.Store(false)
	}
}

func (r *readAhead) fill(ctx context.Context, from io.Reader) {
	defer close(r.pieces)
	buffer := make([]byte, readBytes)
	for r.limit.Load() == 0 || r.read.Load() < r.limit.Load() {
		if r.mustPause != nil && r.mustPause() {
			r.pauses.Add(1)
			wait.For(ctx, roomPoll)
			if ctx.Err() != nil {
				return
			}
			continue
		}
		n, err := from.Read(buffer)
		next := piece{slices.Clone(buffer[:n]), err, r.coming()}
		r.read.Add(int64(n))
		if !r.put(ctx, next) {
			return
		}
		if err == io.EOF {
			r.overflowed.Store(false)
		}
		if err != nil && err != errPacketsLost {
			return
		}
	}
	r.overflowed.Store(true)
}

// coming dates a read. The reading has caught up once the session waits for it, unless a newer encoder has hurried that on.
func (r *readAhead) coming() coming {
	if !r.overflowed.Load() || len(r.pieces) == 0 && r.limit.Load() == 0 && !r.keptBack {
		r.behindSince = time.Time{}
	}
	if r.behindSince.IsZero() {
		return coming{at: time.Now()}
	}
	return coming{time.Now(), time.Since(r.behindSince)}
}

// put waits for room. It reports false if ctx has ended.
func (r *readAhead) put(ctx context.Context, p piece) bool {
	size := int64(len(p.data))
	if len(r.pieces) == cap(r.pieces) || !r.room.TryAcquire(size) {
		r.overflowed.Store(true)
		r.behindSince = p.came.at.Add(-p.came.unread)
		_ = r.room.Acquire(ctx, size) // it fails only when ctx ends
	}
	if ctx.Err() != nil {
		return false
	}
	select {
	case r.pieces <- p:
		return true
	case <-ctx.Done():
		return false
	}
}

// stopSoon has the reading stop after aheadBytes more. That is over what an encoder which has exited can have left in its socket.
func (r *readAhead) stopSoon() { r.limit.CompareAndSwap(0, r.read.Load()+aheadBytes) }

// next returns the next piece, or false if timeout comes first. Once the reading was stopped and nothing is left, its error is ErrReplaced.
func (r *readAhead) next(timeout <-chan time.Time) (_ piece, ok bool) {
	if r.askedAt.IsZero() {
		r.askedAt = time.Now()
	}
	for len(r.pieces) == 0 {
		select {
		case p, open := <-r.pieces:
			return r.take(p, open), true
		case <-r.stopped:
			return r.take(piece{}, false), true
		case <-timeout:
			return piece{}, false
		case <-r.alarm:
			r.alarm = nil
			r.overdue()
		case r.dry <- struct{}{}:
		}
	}
	return r.take(<-r.pieces, true), true
}

// callIfWaiting has next make a call, if it is waiting for bytes after some time. That replaces any earlier one, and nil only cancels it.
func (r *readAhead) callIfWaiting(after time.Duration, call func()) {
	if r.alarm, r.overdue = nil, call; call != nil {
		r.alarm = time.After(after)
	}
}

func (r *readAhead) take(p piece, open bool) piece {
	if !open {
		return piece{err: ErrReplaced}
	}
	r.room.Release(int64(len(p.data)))
	if silence := p.came.at.Sub(r.askedAt); silence >= leastRest {
		r.rested.Add(int64(silence))
	}
	r.came, r.askedAt, r.taken = p.came, time.Time{}, r.taken+len(p.data)
	return p
}

func (r *readAhead) Read(p []byte) (int, error) {
	for len(r.rest.data) == 0 && r.rest.err == nil {
		r.rest, _ = r.next(nil)
	}
	if len(r.rest.data) == 0 {
		return 0, r.rest.err
	}
	n := copy(p, r.rest.data)
	r.rest.data = r.rest.data[n:]
	return n, nil
}

// takeRest returns how long the encoder has rested since the last call.
func (r *readAhead) takeRest() time.Duration { return time.Duration(r.rested.Swap(0)) }

// heldBefore returns how long before its date the newest picture had reached the origin. A picture is at least as old as that.
func (r *readAhead) heldBefore(date time.Time) time.Duration {
	if r.came.at.IsZero() {
		return 0
	}
	return max(0, date.Sub(r.came.at))
}
