package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/base/task"
)

const (
	maxOutbound = 512
	// BulkConns is how many connections to one peer carry pieces side by side.
	// One gives only about 3 Mbps on a long path that loses 0.2%.
	BulkConns = 3
	// briefLinger is how long an unused connection stays open unless its peer
	// has shown that it has connections to spare. It covers the gap between two calls.
	briefLinger = 250 * time.Millisecond
)

// pooledConn is one outgoing connection. Calls go only over connections that this
// end dialled, so an answer always shows that the peer can be reached.
type pooledConn struct {
	number      uint64        // in the order of dialling
	ready       chan struct{} // closed once conn or err is set
	conn        Conn
	tcp         *tcpPool // nil if the endpoint has no TCP
	err         error
	open        atomic.Bool // conn is set
	peerHasRoom atomic.Bool // the last reply came without crowdedFlag
	// judged is set if the dial was still unanswered after the knocks that the keeper had asked for. It is closed once the reason is known.
	judged atomic.Pointer[chan struct{}]

	// Guarded by Endpoint.mu.
	users, bulk int
	stopIdle    func() bool
}

// acquire returns an open connection to the peer, which the caller must release.
func (e *Endpoint) acquire(ctx context.Context, to Contact, bulk int) (*pooledConn, error) {
	if !e.Allowed(to.Addr) {
		return nil, fmt.Errorf("%w: %v is outside this broadcast's network", ErrUnreachable, to.Addr)
	}
	narrow, endTurn := e.Narrow(), func() {}
	if narrow {
		end, err := e.awaitDialTurn(ctx, to)
		if err != nil {
			return nil, err
		} else if end != nil {
			endTurn = end
		}
	}
	// Connections that share a narrow line starve each other.
	narrow = narrow || bulk > 0 && e.mayBeNarrow(to)
	e.mu.Lock()
	var l *pooledConn
	if links := e.pool[to]; len(links) > 0 {
		l = slices.MinFunc(links, func(a, b *pooledConn) int { return (a.bulk - b.bulk) * bulk })
		if l.bulk*bulk > 0 && !narrow && len(links) < BulkConns && e.links < maxOutbound/2 {
			l = nil
		}
	}
	if l == nil {
		if e.links >= maxOutbound {
			e.mu.Unlock()
			return nil, ErrBusy
		}
		e.dialled++
		l = &pooledConn{number: e.dialled, ready: make(chan struct{})}
		e.pool[to], e.links = append(e.pool[to], l), e.links+1
		task.Go(e.life, func() { e.dial(to, l); endTurn() })
		if e.Introduced {
			task.Go(e.life, func() { e.seekIntroduction(to, l) })
		}
	} else {
		endTurn()
	}
	l.users, l.bulk = l.users+1, l.bulk+bulk
	e.mu.Unlock()

	if _, ready := task.Recv(ctx, l.ready); !ready {
		e.release(to, l, bulk)
		return nil, ctx.Err()
	}
	if l.err != nil {
		e.release(to, l, bulk)
		// On a full line the handshake of a further connection can time out, while the first one works.
		if open := e.share(to, bulk); open != nil {
			return open, nil
		}
		return nil, l.err
	}
	return l, nil
}

// share is acquire for a connection that is open already. It returns nil if there is none.
func (e *Endpoint) share(to Contact, bulk int) *pooledConn {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.pool[to] {
		if l.open.Load() {
			l.users, l.bulk = l.users+1, l.bulk+bulk
			return l
		}
	}
	return nil
}

func (e *Endpoint) release(to Contact, l *pooledConn, bulk int) {
	linger := e.Linger
	if e.Narrow() {
		linger = narrowLinger
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if l.users, l.bulk = l.users-1, l.bulk-bulk; l.users > 0 {
		return
	}
	if l.stopIdle != nil {
		l.stopIdle()
	}
	if !l.peerHasRoom.Load() {
		linger = min(linger, briefLinger)
	}
	l.stopIdle = e.Env.After(linger, func() {
		e.mu.Lock()
		unused := l.users == 0 && e.unlist(to, l)
		e.mu.Unlock()
		if unused {
			e.hangUp(l)
		}
	})
}

// unlist reports whether the link was still in the pool. The caller holds mu.
func (e *Endpoint) unlist(to Contact, l *pooledConn) bool {
	i := slices.Index(e.pool[to], l)
	if i < 0 {
		return false
	}
	e.pool[to], e.links = slices.Delete(e.pool[to], i, i+1), e.links-1
	if len(e.pool[to]) == 0 {
		delete(e.pool, to)
	}
	return true
}

func (e *Endpoint) hangUp(l *pooledConn) {
	if task.Take(e.life, l.ready); l.conn != nil {
		l.conn.Close()
	}
}

func (e *Endpoint) dial(to Contact, l *pooledConn) {
	conn, err := e.dialRouted(to)
	err = e.busyIfFaint(to, err)
	drop := func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.unlist(to, l)
	}
	if err == nil && outdated(conn) {
		if conn.Close(); conn.Peer().Key != e.Broadcast {
			e.noteOutdated(conn.Peer())
		}
		err = ErrOutdated
	}
	refused := errors.Is(err, ErrBusy)
	switch {
	case err == nil:
		if l.conn = conn; e.tcp != nil {
			l.tcp = newTCPPool(e, conn)
		}
		e.awaitVerdict(l)
		l.open.Store(true)
		task.AfterFunc(conn.Context(), drop)
	case err == ErrOutdated:
		l.err = fmt.Errorf("%w (%v): %w", ErrUnreachable, to.Addr, err)
		drop()
	case refused:
		l.err = ErrBusy
		drop()
	default:
		l.err = fmt.Errorf("%w (%v): %s", ErrUnreachable, to.Addr, printable(err.Error()))
		drop()
	}
	if !refused {
		e.noteDial(to, l.conn)
	}
	if e.Dialled != nil && !refused && e.life.Err() == nil {
		e.Dialled(to.Key, err == nil)
	}
	close(l.ready)
}

// Close ends the endpoint's outgoing connections. The transport stays open.
func (e *Endpoint) Close() {
	e.stop()
	e.mu.Lock()
	links := slices.Concat(slices.Collect(maps.Values(e.pool))...)
	e.mu.Unlock()
	slices.SortFunc(links, func(a, b *pooledConn) int { return cmp.Compare(a.number, b.number) })
	closing := task.NewGroup(e.life)
	for _, l := range links {
		closing.Go(func() { e.hangUp(l) })
	}
	closing.Wait()
}
