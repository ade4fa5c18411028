package rpc

import (
	"cmp"
	"context"
	"sync"
	"time"

	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// Opening a connection costs the end that dials about 4.5 kB of upload, and several times that if its
// packets wait long enough to be sent again. Under a limit of 100 kbps, a few handshakes at once thus stall
// each other and every download. An endpoint with so little upload opens one connection at a time, and keeps it.
const (
	// narrowUpload is the upload under which that applies.
	narrowUpload = 600 * unit.Kbps
	// narrowDialTurn is the longest that a dial keeps others waiting. By then its peer is probably off.
	narrowDialTurn = 1500 * time.Millisecond
	// narrowDialWait is how long a call waits for its turn to dial, before it fails with ErrBusy.
	narrowDialWait = 2 * narrowDialTurn
	narrowLinger   = time.Minute
)

// Narrow reports whether this peer has too little upload to call many others.
func (e *Endpoint) Narrow() bool {
	if e.Upload == nil {
		return false
	}
	upload := e.Upload()
	return upload > 0 && upload < narrowUpload
}

// Connected reports whether a call to the peer needs no new connection.
func (e *Endpoint) Connected(to Contact) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.pool[to]) > 0 && e.pool[to][0].open.Load()
}

// awaitDialTurn waits until a narrow endpoint may open a connection. It returns
// the function that ends the turn, or nil if the call needs no new connection.
func (e *Endpoint) awaitDialTurn(ctx context.Context, to Contact) (end func(), err error) {
	e.mu.Lock()
	pooled := len(e.pool[to]) > 0
	e.mu.Unlock()
	if pooled {
		return nil, nil
	}
	waiting, cancel := task.WithTimeout(ctx, narrowDialWait)
	defer cancel()
	if !task.Send(waiting, e.dialTurn, struct{}{}) {
		return nil, cmp.Or(ctx.Err(), ErrBusy)
	}
	end = sync.OnceFunc(func() { <-e.dialTurn })
	e.Env.After(narrowDialTurn, end)
	return end, nil
}
