package peer

import (
	"sync"

	"umbra/internal/net/datagram"
	"umbra/internal/net/transport"
)

// maxInboxBytes bounds an inbox, with a datagram counted as at least leastInboxed. That holds three datagrams from each of a full server's children.
const (
	maxInboxBytes = 12 << 20
	leastInboxed  = 200
)

// inbox keeps opened datagrams for a later turn. Any goroutine may put, and one may take.
type inbox struct {
	mu             sync.Mutex
	filling, taken letters
}

type letters struct {
	datagrams []transport.Opened
	bytes     []byte
}

// put opens a copy of a datagram. It loses the datagram if the inbox is full.
func (in *inbox) put(e *transport.Endpoint, d datagram.Datagram) {
	in.mu.Lock()
	defer in.mu.Unlock()
	l := &in.filling
	start := len(l.bytes)
	if max(start, len(l.datagrams)*leastInboxed) >= maxInboxBytes {
		return
	}
	l.bytes = append(l.bytes, d.Data...)
	d.Data = l.bytes[start:len(l.bytes):len(l.bytes)]
	l.datagrams = append(l.datagrams, transport.Opened{})
	e.Open(d, &l.datagrams[len(l.datagrams)-1])
}

// take empties the inbox. The datagrams are valid until the next call.
func (in *inbox) take() []transport.Opened {
	clear(in.taken.datagrams)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.filling = in.filling, letters{in.taken.datagrams[:0], in.taken.bytes[:0]}
	return in.taken.datagrams
}
