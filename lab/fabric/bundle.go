package fabric

import (
	"math/bits"
	"slices"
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
	host     int           // the receiver, once its shard has the bundle
	sender   int           // a host
	loss     float32       // of the sender's line
	onLAN    bool          // it stays within one line
	sides    uint64        // the sender's partitions when it sent
	role     netmodel.Role // the sender's
	segment  int
	tcpStart
	// first and last are when those datagrams pass the stage they are in.
	first, last time.Duration
	crossed     time.Duration // when it came out of the tunnel, if it took that
	downloaded  bool          // it has been through the receiver's downlink
	// buf is frameHeader bytes of room, then the payload.
	buf []byte
}

func (b *bundle) payload() []byte { return b.buf[frameHeader:] }

func (b *bundle) count() int { return (len(b.payload()) + b.segment - 1) / b.segment }

// headerBytes is what IP and UDP add to each of its datagrams.
func (b *bundle) headerBytes() int { return netmodel.HeaderBytes + b.to.ExtraBytes() }

// drop takes out the datagrams for which lost, given their size with headers, is true.
func (b *bundle) drop(lost func(size int) bool) {
	kept := frameHeader
	for at := frameHeader; at < len(b.buf); at += b.segment {
		if size := min(b.segment, len(b.buf)-at); !lost(size + b.headerBytes()) {
			if kept != at {
				copy(b.buf[kept:], b.buf[at:at+size])
			}
			kept += size
		}
	}
	b.buf = b.buf[:kept]
}

// split passes on each datagram as a bundle of its own, and frees b.
func (b *bundle) split(pass func(*bundle)) {
	at, gap := b.first, (b.last-b.first)/time.Duration(max(b.count()-1, 1))
	for datagram := range slices.Chunk(b.payload(), b.segment) {
		one := newBundle(len(datagram))
		buf := append(one.buf, datagram...)
		*one = *b
		one.buf, one.first, one.last = buf, at, at
		pass(one)
		at += gap
	}
	b.free()
}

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
