package webrtc

import (
	"bytes"
	"sync"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	// handshakeTimeout is longer than any dial of the tree's.
	handshakeTimeout = 6 * time.Second
	// repeatFlightAfter is over most round trips. DTLS's own second would lose the dial.
	repeatFlightAfter = 300 * time.Millisecond
)

// handshake sends and repeats a link's flights, until the browser shows that it has the keys. It is safe for concurrent use.
//
// With pion/dtls's own client, a browser's handshakes took nearly twice the processor time. See journal/filling-a-server.md.
type handshake struct {
	link *link

	mu        sync.Mutex
	flights   flights
	hello     []byte // the last ClientHello, until the browser answers it
	answering bool   // the browser's flight is whole
	repeats   int
	timer     *time.Timer
}

func (h *handshake) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flights.begin(h.link.mode.usesRTP())
	h.timer = time.AfterFunc(repeatFlightAfter, h.repeat)
	h.hello = h.send()
}

// send returns the datagram that it has sent.
func (h *handshake) send() []byte {
	flight := h.flights.datagram()
	if h.link.keyed.Load() {
		flight = append(flight, h.link.channel.record(handshakeRecord, h.flights.finished)...)
	}
	h.link.write(h.link.path, flight)
	h.timer.Reset(repeatFlightAfter)
	return flight
}

func (h *handshake) repeat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.repeats++
	switch l := h.link; {
	case l.proven.Load() || l.ctx.Err() != nil:
		l.handshake.Store(nil)
	case h.repeats >= int(handshakeTimeout/repeatFlightAfter):
		l.server.links.remove(l)
	default:
		h.send()
	}
}

// repeatHello runs after each check, because a browser may drop what comes before it has chosen its path.
func (h *handshake) repeatHello() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.hello != nil {
		h.link.write(h.link.path, h.hello)
	}
}

// take handles a datagram from the browser.
//
// A browser seals nothing before it has checked this end's Finished, which covers all that both have said.
// So anything under the new keys ends the handshake, even if the browser's own Finished is lost or late.
func (h *handshake) take(data []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.link
	switch {
	case l.proven.Load() || h.timer == nil:
	case l.keyed.Load() && h.authentic(bytes.Clone(data)):
		h.timer.Stop()
		l.establish()
	case !isRTP(data):
		l.earn(len(data))
		h.hello = nil
		h.takeRecords(data)
	}
}

// authentic reports whether some of a datagram is sealed with the link's keys. It changes data.
func (h *handshake) authentic(data []byte) bool {
	if isRTP(data) {
		return h.link.mode == rtpOnly && h.link.rtp.open(data) != nil
	}
	for range h.link.channel.opened(data) {
		return true
	}
	return false
}

func (h *handshake) takeRecords(data []byte) {
	l := h.link
	records, _ := recordlayer.UnpackDatagram(data) // a malformed one has none
	for _, record := range records {
		switch plain := record[3]|record[4] == 0; {
		case plain && record[0] == alertRecord:
			l.server.links.remove(l)
		case plain && record[0] == handshakeRecord && !h.answering:
			h.flights.heard.add(record[recordHeaderSize:])
		}
	}
	if !h.answering && h.flights.heard.flight() != nil {
		h.answering = true
		l.server.running.Go(h.answer) // its arithmetic would hold the socket's reader up
	}
}

func (h *handshake) answer() {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.link
	keys, err := h.flights.answer()
	if keys != nil && l.mode.usesRTP() {
		l.rtp = newRTPSession(keys)
	}
	if err != nil {
		l.server.links.remove(l)
		return
	}
	h.answering = keys != nil
	if keys != nil {
		l.channel = newChannel(newRecords(keys))
		l.keyed.Store(true)
	}
	h.send()
}
