package rpc

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// testTCP is both ends' TCP, with the faults that a test sets.
type testTCP struct {
	listener net.Listener
	accepted chan net.Conn

	beforeDial func()
	narrow     atomic.Bool
	cutAfter   atomic.Int64 // bytes received, if not zero
	received   atomic.Int64
}

func newTestTCP(t *testing.T) *testTCP {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	p := &testTCP{listener: listener, accepted: make(chan net.Conn, 64)}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.accepted <- conn
		}
	}()
	return p
}

func (p *testTCP) Ample() bool                  { return !p.narrow.Load() }
func (p *testTCP) AcceptedTCP() <-chan net.Conn { return p.accepted }

func (p *testTCP) DialTCP(ctx context.Context, _ netip.AddrPort) (net.Conn, error) {
	if p.beforeDial != nil {
		p.beforeDial()
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.listener.Addr().String())
	return watchedConn{conn, p}, err
}

type watchedConn struct {
	net.Conn
	port *testTCP
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if total, cut := c.port.received.Add(int64(n)), c.port.cutAfter.Load(); cut != 0 && total > cut {
		c.Close()
	}
	return n, err
}

// fetching is a client of a keeper that has every piece but the negative ones.
type fetching struct {
	t                    *testing.T
	client               *Endpoint
	server               Contact
	clientTCP, serverTCP *testTCP
}

func pieceOf(index int) []byte { return bytes.Repeat([]byte{byte(index)}, store.PieceBytes-index) }

func newFetching(t *testing.T) *fetching {
	mux := NewMux()
	GetForKeeper.Handle(mux, func(_ context.Context, _ Contact, ref PieceRef) (PieceStream, error) {
		if ref.Index < 0 {
			return PieceStream{}, store.ErrNotHeld
		}
		return Piece{PieceRef: ref, Data: pieceOf(ref.Index)}.Stream(), nil
	})
	Put.Handle(mux, func(_ context.Context, _ Contact, s PieceStream) (None, error) {
		if s.Index < 0 {
			return None{}, store.ErrNotHeld
		} else if p, err := s.Whole(); err != nil || !bytes.Equal(p.Data, pieceOf(s.Index)) {
			return None{}, store.ErrDamaged
		}
		return None{}, nil
	})
	f := &fetching{t: t, serverTCP: newTestTCP(t)}
	f.clientTCP = &testTCP{listener: f.serverTCP.listener}
	_, f.server = endpointWith(t, identity.Key{1}, mux, f.serverTCP)
	f.client, _ = endpointWith(t, identity.Key{1}, nil, f.clientTCP)
	f.client.pace.fastUntil = time.Now().Add(fastFor) // however busy this machine is
	f.client.Linger = time.Hour
	return f
}

// fetch gets some pieces side by side. One is not held, and one is given up halfway.
func (f *fetching) fetch() {
	var calls sync.WaitGroup
	for index := -1; index < 6; index++ {
		calls.Go(func() {
			ctx, giveUp := context.WithCancel(f.t.Context())
			defer giveUp()
			var p Piece
			err := GetForKeeper.Use(ctx, f.client, f.server, PieceRef{Index: index}, func(s PieceStream) (err error) {
				if index == 0 {
					giveUp()
					return ctx.Err()
				}
				p, err = s.Whole()
				return err
			})
			if index < 0 && !errors.Is(err, store.ErrNotHeld) || index > 0 && (err != nil || !bytes.Equal(p.Data, pieceOf(index))) {
				f.t.Errorf("piece %d has %d bytes: %v", index, len(p.Data), err)
			}
		})
	}
	calls.Wait()
}

// fetchOverTCP fetches until TCP has carried so many more pieces.
func (f *fetching) fetchOverTCP(pieces int64) {
	until := f.clientTCP.received.Load() + pieces*store.PieceBytes
	for deadline := time.Now().Add(time.Minute); f.clientTCP.received.Load() < until; f.fetch() {
		if time.Now().After(deadline) || f.t.Failed() {
			f.t.Fatal("the pieces do not come over TCP")
		}
	}
}

func TestPiecesComeWholeOverTCPAndAfterItFails(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*fetching){
		"a connection is cut inside a piece":  func(f *fetching) { f.clientTCP.cutAfter.Store(f.clientTCP.received.Load() + store.PieceBytes/2) },
		"the keeper's upload becomes limited": func(f *fetching) { f.serverTCP.narrow.Store(true) },
		"the client's upload becomes limited": func(f *fetching) { f.clientTCP.narrow.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFetching(t)
			f.fetchOverTCP(20)
			fault(f)
			f.fetch()
			before := f.clientTCP.received.Load()
			for range 3 {
				f.fetch()
			}
			if more := f.clientTCP.received.Load() - before; more > store.PieceBytes {
				t.Errorf("TCP carried %d more bytes", more)
			}
		})
	}
}

func TestAPieceIsSentAgainFromItsStartAndARefusalKeepsItsReason(t *testing.T) {
	t.Parallel()
	f := newFetching(t)
	f.fetchOverTCP(20)
	put := func(index int) error {
		_, err := Put.Call(t.Context(), f.client, f.server, Piece{PieceRef: PieceRef{Index: index}, Data: pieceOf(max(index, 0))}.Stream())
		return err
	}
	before := f.clientTCP.received.Load()
	if err := put(1); err != nil || f.clientTCP.received.Load() == before {
		t.Errorf("the piece did not go over TCP: %v", err)
	}
	if err := put(-1); !errors.Is(err, store.ErrNotHeld) {
		t.Errorf("a refusal gave %v", err)
	}
	f.serverTCP.narrow.Store(true)
	if err := put(2); err != nil {
		t.Error(err)
	}
}

func TestNoCallWaitsForAFilteredTCPPort(t *testing.T) {
	t.Parallel()
	f := newFetching(t)
	dialled, noteDial := context.WithCancel(context.Background())
	// No dial ends before the test does, so a call that waits for one fails, and a slow machine does not matter.
	f.clientTCP.beforeDial = func() { noteDial(); <-t.Context().Done() }
	f.fetch()
	select {
	case <-dialled.Done():
	case <-time.After(time.Minute):
		t.Error("TCP was not tried")
	}
}

func TestOnlyQuickTransfersTryTCP(t *testing.T) {
	t.Parallel()
	for gap, want := range map[time.Duration]bool{fastSpan / fastPieces / 2: true, 2 * fastSpan / fastPieces: false} {
		var pace piecePace
		now := time.Now()
		for range 4 * fastPieces {
			now = now.Add(gap)
			pace.moved(now)
		}
		if pace.fast(now) != want || pace.fast(now.Add(fastFor)) {
			t.Errorf("with a piece every %v, fast is %v", gap, !want)
		}
	}
}

func TestAPeerWithALimitedUploadMakesNoHandshakeOverTCP(t *testing.T) {
	t.Parallel()
	f := newFetching(t)
	f.serverTCP.narrow.Store(true)
	for range 3 {
		f.fetch()
	}
	if sent := f.clientTCP.received.Load(); sent > 0 {
		t.Errorf("it sent %d bytes over TCP", sent)
	}
}
