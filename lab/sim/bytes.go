package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// byteAccount sorts the bytes that live traffic takes on uplinks by what they are for.
type byteAccount struct {
	messages                                   map[reflect.Type]int64 // with their headers
	ipHeaders, laneHeaders, signatures, stream int64
}

// add takes the datagrams of a packet that an uplink carried, and their size.
func (a *byteAccount) add(p *wire.Packet, passed, size, extraHeader int) {
	if p.Msg != nil {
		if a.messages == nil {
			a.messages = map[reflect.Type]int64{}
		}
		a.messages[reflect.TypeOf(p.Msg)] += int64(size)
		return
	}
	ip, lane, signature := headersOf(p, passed, extraHeader)
	a.ipHeaders, a.laneHeaders, a.signatures = a.ipHeaders+int64(ip), a.laneHeaders+int64(lane), a.signatures+int64(signature)
	a.stream += int64(size - ip - lane - signature)
}

// headersOf returns the bytes that are not stream in the first datagrams of a packet of stream.
func headersOf(p *wire.Packet, datagrams, extraHeader int) (ip, lane, signature int) {
	if p.Data.First == 0 && datagrams > 0 {
		signature = chunk.Overhead
	}
	return datagrams * (wire.IPOverhead + extraHeader), datagrams * (wire.MaxDatagram - wire.FragmentSize), signature
}

// Bytes are those of all live traffic, by purpose.
type Bytes map[string]int64

const streamBytes = "stream"

func (b Bytes) add(a *byteAccount) {
	b["IP and UDP headers"] += a.ipHeaders
	b["lane headers and tags"] += a.laneHeaders
	b["slice headers and signatures"] += a.signatures
	b[streamBytes] += a.stream
	for message, size := range a.messages {
		b[message.Elem().Name()] += size
	}
}

// String gives each purpose as a share of the stream that was sent, largest first. What that leaves
// of the report's overhead is stream that was sent and not played: repairs, and copies during moves.
func (b Bytes) String() string {
	var parts []string
	for _, name := range slices.SortedFunc(maps.Keys(b), func(x, y string) int { return cmp.Or(cmp.Compare(b[y], b[x]), cmp.Compare(x, y)) }) {
		if name != streamBytes {
			parts = append(parts, fmt.Sprintf("%s %.2f%%", name, 100*float64(b[name])/float64(b[streamBytes])))
		}
	}
	return strings.Join(parts, ", ")
}
