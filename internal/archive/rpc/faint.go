package rpc

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// A keeper whose line is full loses so many packets that handshakes time out. One that has gone sends none at all.
// So a client takes a keeper for busy, and waits for it, as long as a packet of a handshake arrives now and then.

// faintFor is how long such a packet shows that its sender is up.
const faintFor = time.Minute

// errFaint is the failure of a handshake in which the peer was heard.
var errFaint = errors.New("the peer answers, and too many of its packets are lost")

// notesFaintKey marks the context of a dial that should tell errFaint from silence. That costs some time for each packet of the connection.
type notesFaintKey struct{}

// arrivals is a QUIC trace that notes only whether any packet has come.
type arrivals struct{ any atomic.Bool }

func (a *arrivals) trace(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return a }
func (a *arrivals) AddProducer() qlogwriter.Recorder                                { return a }
func (*arrivals) SupportsSchemas(string) bool                                       { return false }
func (*arrivals) Close() error                                                      { return nil }

func (a *arrivals) RecordEvent(event qlogwriter.Event) {
	if _, came := event.(qlog.PacketReceived); came {
		a.any.Store(true)
	}
}

// explain returns errFaint if a dial has timed out though packets came.
func (a *arrivals) explain(err error) error {
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && a.any.Load() {
		return errFaint
	}
	return err
}

// busyIfFaint turns a client's failure to dial a keeper into ErrBusy, if that keeper has lately been heard in a failed handshake.
// An origin stays unreachable, so that the other one is tried.
func (e *Endpoint) busyIfFaint(to Contact, err error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := e.Env.Now()
	maps.DeleteFunc(e.faint, func(_ netip.AddrPort, heard time.Time) bool { return now.Sub(heard) > faintFor })
	switch _, lately := e.faint[to.Addr]; {
	case to.Key == e.Broadcast:
	case errors.Is(err, errFaint):
		e.faint[to.Addr] = now
		return ErrBusy
	case lately && err != nil && !errors.Is(err, ErrOtherPeer):
		return ErrBusy
	}
	return err
}
