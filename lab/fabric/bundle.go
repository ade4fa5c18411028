package fabric

import (
	"math/bits"
	"sync"
	"time"

	"umbra/lab/netmodel"
)

const (
	// bundleSpan is the longest that a datagram is held so that it can be
	// handed over with later ones of the same send, as a network card's
	// interrupt coalescing would. The last of a bundle is never delayed.
	bundleSpan = 5 * time.Millisecond
	// maxBundle bounds a bundle's payload, so that one fits a tunnel datagram.
	maxBundle = 32 << 10
)

// bundle is one or more datagrams of one flow, on their way through the
// switch. All are segment bytes long but the last, which may be shorter. One
// shard owns a bundle at a time.
type bundle struct {
	from, to netmodel.Endpoint
	host     int    // the receiver, once its shard has the bundle
	sides    uint64 // the sender's partitions when it sent
	segment  int
	// first and last are when those datagrams pass the stage they are in.
	first, last time.Duration
	crossed     time.Duration // when it came out of the tunnel, if it took that
	downloaded  bool          // it has been through the receiver's downlink
	// buf is frameHeader bytes of room, then the payload.
	buf []byte
}

func (b *bundle) payload() []byte { return b.buf[frameHeader:] }

func (b *bundle) count() int { return (len(b.payload()) + b.segment - 1) / b.segment }

// bundlePools recycles bundles by the power of two of their room. Without it
// the switch would make as much garbage as it carries traffic.
var bundlePools [17]sync.Pool

// newBundle returns an empty bundle with room for size bytes of payload.
func newBundle(size int) *bundle {
	class := bits.Len(uint(max(size+frameHeader, 256) - 1))
	if b, ok := bundlePools[class].Get().(*bundle); ok {
		*b = bundle{buf: b.buf[:frameHeader]}
		return b
	}
	return &bundle{buf: make([]byte, frameHeader, 1<<class)}
}

func (b *bundle) free() { bundlePools[bits.Len(uint(cap(b.buf)-1))].Put(b) }
