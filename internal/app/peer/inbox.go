package peer

import (
	"sync"

	"umbra/internal/net/datagram"
)

// maxInboxBytes bounds an inbox, with a datagram counted as at least leastInboxed. That holds three datagrams from each of a full server's children.
const (
	maxInboxBytes = 12 << 20
	leastInboxed  = 200
)

// inbox keeps copies of datagrams for a later turn. Any goroutine may put, and one may take.
type inbox struct {
	mu             sync.Mutex
	filling, taken letters
}

type letters struct {
	datagrams []datagram.Datagram
	bytes     []byte
}

// put loses the datagram if the inbox is full.
func (in *inbox) put(d datagram.Datagram) {
	in.mu.Lock()
	defer in.mu.Unlock()
	l := &in.filling
	start := len(l.bytes)
	if max(start, len(l.datagrams)*leastInboxed) >= maxInboxBytes {
		return
	}
	l.bytes = append(l.bytes, d.Data...)
	d.Data = l.bytes[start:len(l.bytes):len(l.bytes)]
	l.datagrams = append(l.datagrams, d)
}

// take empties the inbox. The datagrams are valid until the next call.
func (in *inbox) take() []datagram.Datagram {
	clear(in.taken.datagrams)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.filling = in.filling, letters{in.taken.datagrams[:0], in.taken.bytes[:0]}
	return in.taken.datagrams
}
