package rpc

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// smallRequest is read before a slot is taken, so that stalling it holds none.
	smallRequest = 2 << 10
	// maxQuiet is how long a connection may be kept alive without a call.
	maxQuiet = time.Minute
)

type route struct {
	maxRequest int
	originOnly bool
	slots      chan struct{}
	queueTime  time.Duration // the longest wait for a slot
	pace       *atomic.Int64 // how long a call has been holding its slot, in nanoseconds
	answer     func(ctx context.Context, from Contact, body io.Reader, length int64) (reply any, err error)
	// refer, if set, is told of each call that gets no slot, and names other keepers to try.
	refer func(from Contact, body io.Reader, length int64) []Contact
	// disk, if set, gives a context that ends when the disk which the answer needs hangs.
	disk func() context.Context
}

// Mux holds the methods that a peer answers. Fill it before Listen.
type Mux struct {
	// Standby makes every call fail with ErrStandingBy, except the other origin's.
	Standby atomic.Bool
	// TurnedAway, if set before the Mux serves, is told of each such caller.
	TurnedAway func(netip.AddrPort)
	routes     map[byte]route
}

// NewMux answers nothing yet.
func NewMux() *Mux { return &Mux{routes: map[byte]route{}} }

// Listen admits new connections at no more than the given rate. The function
// that it returns serves until ctx ends, and then waits for the calls in hand.
func (e *Endpoint) Listen(mux *Mux, admit *unit.Limiter) (serve func(context.Context), err error) {
	limit := &connectionLimit{newConnections: admit, hosts: map[netip.Prefix]*hostUsage{}}
	listener, err := e.Socket.Listen(e.self, limit.admit)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) {
		work := task.NewGroup(ctx)
		defer work.Wait()
		defer listener.Close()
		if e.tcp != nil {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			work.Go(func() { e.acceptTCP(ctx, mux, limit) })
		}
		for {
			conn, err := listener.Accept(ctx)
			if err != nil {
				return
			}
			work.Go(func() { mux.serveConn(ctx, conn, e) })
		}
	}, nil
}

func (mux *Mux) serveConn(ctx context.Context, conn Conn, e *Endpoint) {
	calls := task.NewGroup(ctx)
	defer conn.Close()
	defer calls.Wait()
	defer task.AfterFunc(ctx, conn.Close)()
	env := task.Of(ctx)
	place := conn.Context().Value(placeKey{}).(*place)
	if !place.occupy(conn, conn.Peer().Key == e.Broadcast) {
		return
	}
	usage := place.hostUsage
	var active atomic.Int32
	for {
		waiting, cancel := task.WithTimeout(conn.Context(), maxQuiet)
		s, err := conn.Accept(waiting)
		cancel()
		if err != nil && conn.Context().Err() == nil && active.Load() > 0 {
			continue
		}
		if err != nil {
			return
		}
		active.Add(1)
		calls.Go(func() {
			defer active.Add(-1)
			defer s.Close()
			defer s.StopReading()
			from := conn.Peer()
			var err error
			if outdated(conn) {
				err = e.refuseOutdated(s, from)
			} else {
				err = mux.serveCall(env, s, from, from.Key == e.Broadcast, usage)
			}
			if err != nil {
				writeError(env, s, usage, err)
			}
		})
	}
}

func writeError(env task.Env, s Stream, usage *hostUsage, err error) {
	kind, text := encodeError(err)
	writeFrame(env, s, kind|usage.flag(), text, 0)
}

func (mux *Mux) serveCall(env task.Env, s Stream, from Contact, isOrigin bool, usage *hostUsage) error {
	id, rest, err := readHead(env, s, strideTimeout)
	r, known := mux.routes[id]
	length := rest.left
	if err != nil || !known || length > int64(r.maxRequest) || r.originOnly && !isOrigin {
		return ErrRefused
	}
	if mux.Standby.Load() && !isOrigin {
		if mux.TurnedAway != nil {
			mux.TurnedAway(from.Addr)
		}
		return ErrStandingBy
	}
	if r.disk != nil {
		answering := r.disk()
		if answering.Err() != nil {
			return store.ErrDisk
		}
		defer task.AfterFunc(answering, s.StopWriting)()
	}
	var request io.Reader = rest
	if length <= smallRequest {
		all, err := readAll(rest, length)
		if err != nil {
			return err
		}
		request = bytes.NewReader(all)
	}
	queued, cancel := task.WithTimeout(s.Context(), r.queueTime)
	defer cancel()
	// A host may hold only half of a method's slots, so that stalling them stops nobody else.
	queues := []chan struct{}{r.slots}
	if !isOrigin && !from.Addr.Addr().IsLoopback() {
		queues = []chan struct{}{usage.share(id, (cap(r.slots)+1)/2), r.slots}
	}
	for _, slots := range queues {
		if !task.Send(queued, slots, struct{}{}) {
			busy := &Busy{RetryAfter: time.Duration(r.pace.Load())}
			if r.refer != nil {
				busy.Others = r.refer(from, request, length)
			}
			return busy
		}
		defer func() { <-slots }()
	}
	began := env.Now()
	defer func() { r.pace.Add((int64(env.Since(began)) - r.pace.Load()) / 8) }()
	reply, err := r.answer(s.Context(), from, request, length)
	if err == nil && writeMessage(env, s, usage.flag(), reply) != nil {
		s.StopWriting()
	}
	return err
}
