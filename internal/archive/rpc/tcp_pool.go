package rpc

import (
	"context"
	"crypto/tls"
	"sync"
	"time"
)

const (
	// tcpPerConn TCP connections go with one QUIC connection. With BulkConns of those, that fills a host's share of a keeper's slots.
	tcpPerConn = 3
	// An endpoint tries TCP for fastFor after it has moved fastPieces within fastSpan, which is 17 Mbps. Below that, QUIC takes a few percent of a core.
	fastPieces, fastSpan, fastFor = 16, 2 * time.Second, 30 * time.Second
)

// piecePace notices when an endpoint moves pieces quickly. It is safe for concurrent use.
type piecePace struct {
	mu        sync.Mutex
	count     int
	since     time.Time
	fastUntil time.Time
}

func (f *piecePace) moved(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.since) > fastSpan {
		f.count, f.since = 0, now
	}
	if f.count++; f.count >= fastPieces {
		f.fastUntil = now.Add(fastFor)
	}
}

func (f *piecePace) fast(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now.Before(f.fastUntil)
}

// tcpPool is the TCP connections beside one QUIC connection, which has shown that the peer is there. They
// close with it, and at their first failure. No call waits for a dial, so a closed or filtered port costs no time.
type tcpPool struct {
	endpoint *Endpoint
	peer     Contact
	ctx      context.Context
	giveUp   context.CancelFunc
	idle     chan *tcpConn // nil stands for one that was closed

	mu       sync.Mutex
	conns    int  // open, being dialled, or nil in idle
	works    bool // a handshake has succeeded
	lastQUIC time.Time
}

func newTCPPool(e *Endpoint, beside Conn) *tcpPool {
	p := &tcpPool{endpoint: e, peer: beside.Peer(), idle: make(chan *tcpConn, tcpPerConn), lastQUIC: time.Now()}
	p.ctx, p.giveUp = context.WithCancel(beside.Context())
	return p
}

// open returns a stream on a free connection, or nil if the call should use QUIC.
func (p *tcpPool) open(ctx context.Context) *tcpStream {
	for p.grow() {
		select {
		case conn := <-p.idle:
			if conn != nil {
				return p.streamOn(conn)
			}
			go p.dial()
		case <-p.ctx.Done():
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// grow dials one more connection if none is free, and reports whether the call should wait for one.
func (p *tcpPool) grow() bool {
	now, e := time.Now(), p.endpoint
	if p.ctx.Err() != nil || !e.tcp.Ample() || !e.pace.fast(now) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 && (p.conns == 0 || p.works && p.conns < tcpPerConn) {
		p.conns++
		go p.dial()
	}
	if now.Sub(p.lastQUIC) > maxQuiet/3 { // or the peer would close that connection as unused
		p.lastQUIC = now
		return false
	}
	return p.works
}

func (p *tcpPool) dial() {
	ctx, cancel := context.WithTimeout(p.ctx, HandshakeTimeout)
	defer cancel()
	raw, err := p.endpoint.tcp.DialTCP(ctx, p.peer.Addr)
	var conn *tcpConn
	if err == nil {
		conn, err = handshake(ctx, raw, tls.Client, p.endpoint.self.dialling(p.peer.Key))
	}
	if err != nil {
		p.giveUp()
		return
	}
	conn.forget = context.AfterFunc(p.ctx, conn.drop)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.works = true
	p.idle <- conn
}

func (p *tcpPool) streamOn(conn *tcpConn) *tcpStream {
	var once sync.Once
	return &tcpStream{tcpConn: conn, ctx: p.ctx, end: func(reusable bool) {
		once.Do(func() {
			if reusable {
				p.idle <- conn
				return
			}
			conn.forget()
			conn.drop()
			p.idle <- nil
		})
	}}
}
