package ingest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"sync"
	"syscall"
	"time"

	srt "github.com/datarhei/gosrt"

	"umbra/internal/base/wait"
)

// srtBufferBytes is the room asked of the system for packets that come while the origin does not run.
// Linux grants at most net.core.rmem_max.
const srtBufferBytes = 4 << 20

// rebindWait is the pause before a socket that has failed is opened again.
const rebindWait = 100 * time.Millisecond

// SRTListener takes MPEG-TS from SRT callers. The stream key is the passphrase, which also encrypts
// the stream; for encoders that cannot encrypt, it may be in the stream id instead.
type SRTListener struct {
	in        *Ingest
	addr      net.Addr
	ln        srt.Listener // owned by Serve
	drainer   *drainer
	greetings *greetings
}

// ListenSRT binds a UDP address. The caller must go on to call Serve, which releases it.
func (in *Ingest) ListenSRT(addr string) (*SRTListener, error) {
	l := &SRTListener{in: in, drainer: &drainer{Logger: srt.NewLogger(nil)}}
	l.greetings = &greetings{Logger: refusals{l.drainer, l.refused}}
	resolved, err := net.ResolveUDPAddr("udp", addr) // the library takes no names
	if err == nil {
		l.ln, err = l.bind(resolved)
	}
	if err != nil {
		return nil, fmt.Errorf("listening for SRT on %s: %w", addr, err)
	}
	l.addr = l.ln.Addr()
	return l, nil
}

func (l *SRTListener) bind(addr net.Addr) (srt.Listener, error) {
	config := srt.DefaultConfig()
	config.ReceiverLatency, config.Logger, config.ListenerControl = leastSRTLatency, l.greetings, prepareSocket
	ln, err := srt.Listen("srt", addr.String(), config)
	if err == nil {
		takeOlderCallers(ln)
	}
	return ln, err
}

func (l *SRTListener) refused(cause string) { l.in.health.RaiseFor(srtRefused(cause), eventShownFor) }

// prepareSocket undoes the library's SO_REUSEADDR, with which a second program could bind the port and take the encoder's packets.
func prepareSocket(_, _ string, socket syscall.RawConn) error {
	var err error
	failed := socket.Control(func(fd uintptr) {
		err = setOption(syscall.SetsockoptInt, fd, syscall.SO_REUSEADDR, 0)
		_ = setOption(syscall.SetsockoptInt, fd, syscall.SO_RCVBUF, srtBufferBytes) // a system may refuse so much
	})
	return cmp.Or(failed, err)
}

// setOption is generic because Windows has its own type for a socket.
func setOption[Socket ~int | ~uintptr](set func(Socket, int, int, int) error, fd uintptr, option, value int) error {
	return set(Socket(fd), syscall.SOL_SOCKET, option, value)
}

// Addr is the bound address.
func (l *SRTListener) Addr() net.Addr { return l.addr }

// SRTURL is the address, key included, for an encoder that reaches the listener at addr.
// Without linger, ffmpeg hangs up before it has sent its last frames. Without snddropdelay, in microseconds,
// it forgets after a second what a frozen origin has not acknowledged.
func (in *input) SRTURL(addr string) string {
	return "srt://" + addr + "?passphrase=" + url.QueryEscape(in.key()) + "&linger=1&snddropdelay=5000000"
}

// Serve takes encoders until ctx ends. It returns nil once the Sink is no longer in use.
// The library gives its socket up at any error in reading, so Serve then opens it again.
func (l *SRTListener) Serve(ctx context.Context) error {
	if l.in.recorder != nil { // it outlasts ctx, so it can take what the encoders have been told has arrived
		reading, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		defer context.AfterFunc(ctx, func() {
			l.drainer.finish()
			stop()
		})()
		ctx = reading
	}
	for {
		err := l.accept(ctx)
		for err != nil && ctx.Err() == nil {
			l.in.health.RaiseFor(srtPortFailed(err), eventShownFor)
			if wait.For(ctx, rebindWait) {
				l.ln, err = l.bind(l.addr)
			}
		}
		if err != nil {
			return nil // ctx has ended, and no socket is open
		}
	}
}

// accept takes encoders until ctx ends or the socket fails, and then closes it.
func (l *SRTListener) accept(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer l.ln.Close()
	defer context.AfterFunc(ctx, l.ln.Close)()

	for {
		req, err := l.ln.Accept2()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if req.Version() < keyedHandshake {
			l.refused(srtTooOld)
			req.Reject(srt.REJ_VERSION)
			continue
		}
		latency := max(latencyFor(l.greetings.roundTrip(req)), askedLatency(req))
		setLatency(req, latency)
		src := source{"SRT", req.RemoteAddr().String()}
		input := l.in.admit(src, func(i *input) bool { return i.admits(req) })
		if input == nil {
			req.Reject(srt.REJ_BADSECRET)
			continue
		}
		if input.lineIsFull() {
			l.in.health.RaiseFor(connectionFailed(src, fmt.Errorf("%d encoders are already waiting for their turn", maxInLine)), eventShownFor)
			req.Reject(srt.REJ_BACKLOG)
			continue
		}
		conn, err := req.Accept()
		if err != nil {
			l.in.health.RaiseFor(connectionFailed(src, err), eventShownFor)
			continue
		}
		running.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			stream, done := l.drainer.follow(conn, latency)
			defer done()
			session := input.newSession(ctx, src, func() { conn.Close() })
			session.key = input.key()
			session.reconnects, session.repairWait = true, latency-leastSRTLatency
			session.readTS(stream)
		})
	}
}

func (in *input) admits(req srt.ConnRequest) bool {
	if req.IsEncrypted() {
		return req.SetPassphrase(in.key()) == nil
	}
	return in.hasKey(req.StreamId())
}
