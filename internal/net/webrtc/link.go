package webrtc

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// headerBytes is what IPv6 and UDP add to a datagram.
	headerBytes = 48
	// leastMTU is IPv6's, which many tunnels have for IPv4 too.
	leastMTU = 1280
)

// ping is the datagram with which a browser tests a link. It comes back as it went.
var ping = []byte{0}

// link is one browser's connection.
type link struct {
	request
	server *Server
	path   datagram.Path
	began  time.Time
	ctx    context.Context
	cancel context.CancelFunc

	// Until the handshake has proved the address, no more bytes go there than have come from it.
	proven atomic.Bool
	credit atomic.Int32

	handshake atomic.Pointer[handshake] // nil once it is over

	keyed   atomic.Bool // set after the next two, of which RTP is used for sending if it is there
	rtp     *rtpSession
	channel *channel
	carries atomic.Bool // the browser can take datagrams

	// Sweeps since the browser was heard, and since it was sent part of the stream.
	unheard, unstreamed atomic.Int32
}

// streamedWithin is how many sweeps a child may go without the stream before its link can be evicted.
const streamedWithin = 3

func newLink(s *Server, now time.Time, path datagram.Path, r request) *link {
	l := &link{request: r, server: s, path: path, began: now}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.handshake.Store(&handshake{link: l})
	l.unstreamed.Store(streamedWithin)
	return l
}

func (l *link) streams() bool { return l.unstreamed.Load() < streamedWithin }

func (l *link) noteSent(data []byte) {
	if l.unstreamed.Load() != 0 && wire.Classify(data[0]) == wire.Stream {
		l.unstreamed.Store(0)
	}
}

func (l *link) earn(size int) {
	if !l.proven.Load() {
		l.credit.Add(int32(size + headerBytes))
	}
}

// write sends one of WebRTC's own datagrams, if the credit allows.
func (l *link) write(path datagram.Path, data []byte) {
	if cost := int32(len(data) + headerBytes); !l.proven.Load() && l.credit.Add(-cost) < 0 {
		l.credit.Add(cost)
		return
	}
	l.server.write(path, data)
}

// establish ends the handshake.
func (l *link) establish() {
	if l.mode == reliable {
		l.channel.stream = newStream(l)
	}
	l.proven.Store(true)
	l.handshake.Store(nil)
	switch l.mode {
	case rtpOnly:
		l.carries.Store(true)
	case reliable:
		l.server.running.Go(l.channel.stream.run)
	}
}

// receive takes a DTLS or RTP datagram, and appends what it holds for the lanes to a batch.
func (l *link) receive(d datagram.Datagram, batch []datagram.Datagram) []datagram.Datagram {
	h := l.handshake.Load()
	if h != nil {
		h.take(d.Data)
	}
	var o outcome
	switch {
	case !l.proven.Load():
	case !isRTP(d.Data):
		o = l.channel.receive(d.Data)
	case l.mode == rtpOnly:
		o.messages = [][]byte{l.rtp.open(d.Data)}
	}
	if o.answer != nil {
		l.write(l.path, o.answer)
	}
	if o.opened {
		l.carries.Store(true)
	}
	if o.closed {
		l.server.links.remove(l)
	}
	for _, d.Data = range o.messages {
		if len(d.Data) > 0 { // only the browser could have sealed it, so it is there even if its ICE checks get lost
			l.unheard.Store(0)
		}
		if bytes.Equal(d.Data, ping) {
			l.send(ping)
		} else if len(d.Data) > 0 {
			batch = append(batch, d)
		}
	}
	if o.closed && l.streams() { // other lanes hold no slot, and can time out
		batch = append(batch, datagram.Datagram{Path: d.Path, Data: ping, HungUp: true})
	}
	return batch
}

// wrapping returns the size of the packet for a datagram, and where the datagram lies in it.
func (l *link) wrapping(size int) (total, prefix int) {
	if l.rtp != nil {
		return size + rtpOverhead, rtpHeaderSize
	}
	return channelSize(size), channelPrefix
}

// mustSplit reports whether a datagram's packet could be too large for the path.
func (l *link) mustSplit(size int) bool {
	total, _ := l.wrapping(size)
	return total > leastMTU-headerBytes
}

func (l *link) seal(packet []byte, size int) {
	if l.rtp != nil {
		l.rtp.seal(packet)
	} else {
		l.channel.seal(packet, size)
	}
}

// send wraps and sends one datagram, outside the server's queue.
func (l *link) send(data []byte) {
	total, prefix := l.wrapping(len(data))
	packet := make([]byte, total)
	l.seal(packet, copy(packet[prefix:], data))
	l.write(l.path, packet)
}
