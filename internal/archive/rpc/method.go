package rpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// Method is one kind of call, with its bounds.
type Method[Request, Reply any] struct {
	id                   byte
	maxRequest, maxReply int
	slots                int           // calls that a server works on at once
	timeout              time.Duration // for the reply to begin
	bulk                 int           // 1 if it moves pieces
}

// Call sends a request and waits for its reply, which is not a Flow.
func (m Method[Request, Reply]) Call(ctx context.Context, e *Endpoint, to Contact, request Request) (Reply, error) {
	reply, _, err := m.Ask(ctx, e, to, request)
	return reply, err
}

// Ask is Call that also tells who answered.
func (m Method[Request, Reply]) Ask(ctx context.Context, e *Endpoint, to Contact, request Request) (reply Reply, from identity.Key, err error) {
	err = m.call(ctx, e, to, request, &from, func(r Reply) error { reply = r; return nil })
	return reply, from, err
}

// Use is Call that gives the reply to use, which can read a Flow. If TCP fails while it does, it is called again.
func (m Method[Request, Reply]) Use(ctx context.Context, e *Endpoint, to Contact, request Request, use func(Reply) error) error {
	return m.call(ctx, e, to, request, new(identity.Key), use)
}

func (m Method[Request, Reply]) call(ctx context.Context, e *Endpoint, to Contact, request Request, from *identity.Key, use func(Reply) error) (err error) {
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = ctx.Err()
		} else if errors.Is(err, ErrBusy) {
			e.busyAnswers.Add(1)
		}
	}()
	l, err := e.acquire(ctx, to, m.bulk)
	if err != nil {
		return err
	}
	defer e.release(to, l, m.bulk)
	*from = l.conn.Peer().Key
	if rewind := rewinder(request); l.tcp != nil && movesPiece(m.id) && rewind != nil {
		defer func() {
			if err == nil {
				e.pace.moved(e.Env.Now())
			}
		}()
		if s := l.tcp.open(ctx); s != nil {
			if err := m.exchange(ctx, e, l, s, request, use); !s.broken.Load() || ctx.Err() != nil {
				return err
			}
			l.tcp.giveUp()
			rewind()
		}
	}
	opening, cancel := task.WithTimeout(ctx, m.timeout)
	s, err := l.conn.Open(opening)
	cancel()
	if err != nil {
		return err
	}
	return m.exchange(ctx, e, l, s, request, use)
}

// exchange sends the request on a new stream, and gives use the reply.
func (m Method[Request, Reply]) exchange(ctx context.Context, e *Endpoint, l *pooledConn, s Stream, request Request, use func(Reply) error) error {
	defer s.StopReading()
	defer task.AfterFunc(ctx, func() { s.StopReading(); s.StopWriting() })()

	// A refusal may come before the whole request is out, and says more than the write's error.
	var out stream = s
	if m.id == Put.id {
		out = counted{s, &e.pushed}
	}
	sendErr := writeMessage(e.Env, out, m.id, &request)
	if sendErr != nil {
		s.StopWriting()
	} else {
		s.Close()
	}
	kind, rest, err := readHead(e.Env, s, m.timeout)
	if err == nil {
		l.peerHasRoom.Store(kind&crowdedFlag == 0)
		kind &^= crowdedFlag
	}
	if err == nil && rest.left > int64(max(m.maxReply, maxErrorText)) {
		err = errTooLarge
	}
	var reply Reply
	var text []byte
	if err == nil && kind != 0 {
		text, err = readAll(rest, rest.left)
	} else if err == nil {
		err = readMessage(rest, rest.left, &reply)
	}
	switch {
	case err != nil:
		s.StopWriting()
		return errors.Join(sendErr, err)
	case kind != 0:
		return decodeError(kind, text)
	}
	return use(reply)
}

// Handle has mux answer the method.
func (m Method[Request, Reply]) Handle(mux *Mux, answer func(ctx context.Context, from Contact, request Request) (Reply, error)) {
	mux.routes[m.id] = route{
		originOnly: slices.Contains([]byte{Acknowledge.id, Vouch.id, KeepChunk.id, ListRecent.id, GetRecent.id, HoldChunk.id, Summon.id, TellAtSite.id, Confer.id, ShareDebts.id, AskToLook.id, RegisterForOther.id, AskAssurance.id}, m.id),
		maxRequest: m.maxRequest, slots: make(chan struct{}, m.slots), queueTime: m.timeout / 2, pace: new(atomic.Int64),
		answer: func(ctx context.Context, from Contact, body io.Reader, length int64) (any, error) {
			var request Request
			if err := readMessage(body, length, &request); err != nil {
				return nil, err
			}
			reply, err := answer(ctx, from, request)
			return &reply, err
		},
	}
}

// Refer makes a method's busy answers name other keepers to try. A call then waits only briefly for a
// slot. It must be called after Handle.
func (m Method[Request, Reply]) Refer(mux *Mux, others func(from Contact, request Request) []Contact) {
	r := mux.routes[m.id]
	r.queueTime = referAfter
	r.refer = func(from Contact, body io.Reader, length int64) []Contact {
		var request Request
		if readMessage(body, length, &request) != nil {
			return nil
		}
		return others(from, request)
	}
	mux.routes[m.id] = r
}

// Reserve takes so many of the method's slots as they come free, and keeps them until ctx ends.
func (m Method[Request, Reply]) Reserve(ctx context.Context, mux *Mux, count int) {
	slots, holders := mux.routes[m.id].slots, task.NewGroup(ctx)
	for range count {
		holders.Go(func() {
			if task.Send(ctx, slots, struct{}{}) {
				task.Done(ctx)
				<-slots
			}
		})
	}
	holders.Wait()
}
