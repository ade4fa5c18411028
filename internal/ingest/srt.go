package ingest

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
)

// srtLatency is how long a lost packet is waited for, unless the encoder asks for more. The library follows the encoder's
// clock, but corrects for it only every 10 to 20 s. SRT's usual 120 ms leaves too little for what builds up in between.
const srtLatency = 250 * time.Millisecond

// SRTListener takes MPEG-TS from SRT callers. The stream key is the passphrase, which also encrypts
// the stream; for encoders that cannot encrypt, it may be in the stream id instead.
type SRTListener struct {
	in      *Ingest
	ln      srt.Listener
	drainer *drainer
}

// ListenSRT binds a UDP address. The caller must go on to call Serve, which releases it.
func (in *Ingest) ListenSRT(addr string) (*SRTListener, error) {
	config := srt.DefaultConfig()
	config.ReceiverLatency = srtLatency
	drainer := &drainer{Logger: srt.NewLogger(nil), limit: config.PeerIdleTimeout}
	config.Logger = drainer
	ln, err := srt.Listen("srt", addr, config)
	if err != nil {
		return nil, fmt.Errorf("listening for SRT on %s: %w", addr, err)
	}
	return &SRTListener{in: in, ln: ln, drainer: drainer}, nil
}

// Addr is the bound address.
func (l *SRTListener) Addr() net.Addr { return l.ln.Addr() }

// SRTURL is the address, key included, for an encoder that reaches the listener at addr.
func (in *input) SRTURL(addr string) string {
	return "srt://" + addr + "?passphrase=" + url.QueryEscape(in.key)
}

// Serve takes encoders until ctx ends. It returns nil once the Sink is no longer in use.
func (l *SRTListener) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	context.AfterFunc(ctx, l.ln.Close)

	for {
		req, err := l.ln.Accept2()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accepting SRT: %w", err)
		}
		src := source{"SRT", req.RemoteAddr().String()}
		input := l.in.find(func(i *input) bool { return i.admits(req) })
		if input == nil {
			l.in.health.RaiseFor(wrongKey(src), eventShownFor)
			req.Reject(srt.REJ_BADSECRET)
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
			stream, done := l.drainer.follow(conn)
			defer done()
			input.newSession(ctx, src, func() { conn.Close() }).readTS(stream)
		})
	}
}

func (in *input) admits(req srt.ConnRequest) bool {
	if req.IsEncrypted() {
		return req.SetPassphrase(in.key) == nil
	}
	return in.hasKey(req.StreamId())
}
