package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"
)

// MaxWait is how long a control of the show may take to reach its handler. By then the operator may have turned to the other origin.
const MaxWait = 3 * time.Second

// maxConsoleBytes bounds the name of a console, which the origin keeps.
const maxConsoleBytes = 64

// The errors of a control that has done nothing, because the operator may no longer want it.
var (
	ErrLate  = errors.New("nothing was done: this reached the origin over 3 s late, or after its sender had given up")
	ErrStale = errors.New("nothing was done: that was changed elsewhere since this console showed it. Look at it, and try again")
)

// A Call says when a control was sent, and what its sender knew.
type Call struct {
	// Version is that of the decisions which the sender saw, or empty if it names none.
	Version string
	// Console is the same for all the calls of one page. It may be empty.
	Console string
	// Arrived is when the request reached this computer, even if this process was frozen then.
	Arrived time.Time
	// Began is the earliest sign of the request: its Umbra-Sent, or else the opening of its connection, if it is the first there.
	Began time.Time

	sent time.Time // by this computer's wall clock, or zero
	conn net.Conn
}

// CheckTime returns ErrLate if the control must no longer take effect.
func (c Call) CheckTime() error {
	if time.Since(c.Arrived) > MaxWait || !c.sent.IsZero() && time.Since(c.sent) > MaxWait || hasHungUp(c.conn) {
		return ErrLate
	}
	return nil
}

// Direct is Control for one that directs the show. It refuses a late call. If act waits for anything, it must call CheckTime again.
func Direct[Body any](s *Server, name string, act func(Call, Body) error) {
	watchForFreezes()
	control(s, name, func(r *http.Request, body Body) error {
		call, err := callOf(r)
		if err != nil {
			return err
		}
		if err := call.CheckTime(); err != nil {
			return err
		}
		return act(call, body)
	})
}

type connKey struct{}

// connState is what the requests of one connection share. They come one after another.
type connState struct {
	socket   net.Conn
	opened   time.Time
	requests int
}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, &connState{socket: socketOf(conn), opened: time.Now()})
}

func connOf(r *http.Request) *connState {
	state, _ := r.Context().Value(connKey{}).(*connState)
	return cmp.Or(state, new(connState))
}

func callOf(r *http.Request) (Call, error) {
	conn := connOf(r)
	call := Call{Version: r.Header.Get("Umbra-Version"), Console: r.Header.Get("Umbra-Console"), conn: conn.socket}
	call.Arrived = time.Now().Add(-max(waited(call.conn), admissionOf(r).waited))
	if call.Began = call.Arrived; conn.requests == 1 && conn.opened.Before(call.Arrived) {
		call.Began = conn.opened
	}
	if len(call.Console) > maxConsoleBytes {
		return call, errors.New("the header Umbra-Console may have 64 bytes")
	}
	if text := r.Header.Get("Umbra-Sent"); text != "" {
		ms, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return call, errors.New("the header Umbra-Sent must be a whole number of milliseconds, on the clock of directing.clock_ms in /status")
		}
		call.sent = time.UnixMilli(ms)
		call.Began = call.sent
	}
	return call, nil
}

// A socketListener's connections give their socket through LocalAddr, which passes through the wrapper of netutil.LimitListener.
type socketListener struct{ net.Listener }

type socketConn struct{ net.Conn }

type socketAddr struct {
	net.Addr
	socket net.Conn
}

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socketConn{conn}, nil
}

func (c socketConn) LocalAddr() net.Addr { return socketAddr{c.Conn.LocalAddr(), c.Conn} }

func socketOf(conn net.Conn) net.Conn {
	if conn == nil {
		return nil
	}
	addr, _ := conn.LocalAddr().(socketAddr)
	return addr.socket
}
