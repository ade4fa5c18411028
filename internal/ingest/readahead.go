package ingest

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A readAhead holds at most aheadBytes, in at most aheadPieces. That is over 8 s of a stream of 30 Mbps.
const aheadBytes, aheadPieces = 32 << 20, 32 << 10

// readAhead is an encoder's bytes. While the origin holds an encoder back, they wait in buffers that do not say for how long.
// So once it is started, it reads them as they come and has them wait here. It also times the silences between them.
type readAhead struct {
	ctx     context.Context // ends the reading
	from    io.Reader
	started atomic.Bool
	rested  atomic.Int64 // a time.Duration
	// When the bytes came that were read last, and the newest. Both are nil until some have waited here.
	readCame, newestCame atomic.Pointer[time.Time]

	// Owned by the caller of Read.
	pieces chan piece
	room   *semaphore.Weighted
	rest   piece
}

type piece struct {
	readResult
	came time.Time
}

func (r *readAhead) Read(p []byte) (int, error) {
	if r.pieces == nil && !r.started.Load() {
		return r.readNext(p)
	} else if r.pieces == nil {
		r.pieces, r.room = make(chan piece, aheadPieces), semaphore.NewWeighted(aheadBytes)
		go r.fill()
	}
	for len(r.rest.data) == 0 && r.rest.err == nil {
		select {
		case r.rest = <-r.pieces:
			r.room.Release(int64(len(r.rest.data)))
			r.readCame.Store(new(r.rest.came))
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
	n, err := copy(p, r.rest.data), r.rest.err
	if r.rest.data = r.rest.data[n:]; n > 0 {
		return n, nil
	} else if err == errPacketsLost {
		r.rest.err = nil
	}
	return 0, err
}

func (r *readAhead) readNext(p []byte) (int, error) {
	began := time.Now()
	n, err := r.from.Read(p)
	if silence := time.Since(began); silence >= leastRest {
		r.rested.Add(int64(silence))
	}
	return n, err
}

// takeRest returns how long the encoder has rested since the last call.
func (r *readAhead) takeRest() time.Duration { return time.Duration(r.rested.Swap(0)) }

func (r *readAhead) fill() {
	for buffer := make([]byte, readBytes); ; {
		n, err := r.readNext(buffer)
		if r.room.Acquire(r.ctx, int64(n)) != nil {
			return
		}
		now := time.Now()
		r.newestCame.Store(&now)
		select {
		case r.pieces <- piece{readResult{slices.Clone(buffer[:n]), err}, now}:
		case <-r.ctx.Done():
			return
		}
		if err != nil && err != errPacketsLost {
			return
		}
	}
}

// waited returns how long ago the bytes came that were read last.
func (r *readAhead) waited() time.Duration {
	if came := r.readCame.Load(); came != nil {
		return time.Since(*came)
	}
	return 0
}

// unread returns how long the bytes that are still waiting took to come.
func (r *readAhead) unread() time.Duration {
	if came := r.readCame.Load(); came != nil {
		return r.newestCame.Load().Sub(*came)
	}
	return 0
}
