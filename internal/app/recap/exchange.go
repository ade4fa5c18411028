package recap

import (
	"context"
	"crypto/cipher"
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/net/datagram"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
)

const (
	// lettersPerSecond keeps the exchange under 0.3 Mbps of an origin's line, and moves an hour of the show in 3 s.
	lettersPerSecond = 30
	// letterBytes is the room for records in one datagram.
	letterBytes = wire.MaxDatagram - 100
)

// A letter is one datagram between the origins. Records never change, so one that is lost, late or repeated does no harm.
type letter struct {
	From    uint64   `cbor:"1,keyasint"` // random, for each process
	Records []Record `cbor:"2,keyasint,omitempty"`
	Got     []ID     `cbor:"3,keyasint,omitempty"`
}

// An Exchange sends the other origin each record until that one has confirmed it. When the other
// starts again, it may have an old disk or an empty one, so it is sent everything again.
type Exchange struct {
	book   *Book
	sealer cipher.AEAD
	other  func() netip.AddrPort
	send   func(datagram.Path, []byte)

	self, partner uint64
	inbox         chan letter
}

// NewExchange takes a sealer with random nonces, whose key only the origins have. other gives the other origin's address while that is present.
func NewExchange(book *Book, sealer cipher.AEAD, other func() netip.AddrPort, send func(datagram.Path, []byte)) *Exchange {
	return &Exchange{book: book, sealer: sealer, other: other, send: send, self: rand.Uint64(), inbox: make(chan letter, 4*lettersPerSecond)}
}

// Receive never waits.
func (x *Exchange) Receive(d datagram.Datagram) {
	var l letter
	text, err := x.sealer.Open(nil, nil, d.Data[1:], nil)
	if err != nil || codec.Decode(text, &l) != nil || l.From == x.self {
		return
	}
	select {
	case x.inbox <- l:
	default:
	}
}

// Run exchanges records until ctx ends.
func (x *Exchange) Run(ctx context.Context) error {
	var to netip.AddrPort
	for tick := time.Tick(time.Second); ; {
		select {
		case l := <-x.inbox:
			x.read(l, to)
		case <-tick:
			to = x.other()
			x.offer(to)
		case <-ctx.Done():
			return nil
		}
	}
}

func (x *Exchange) read(l letter, answerTo netip.AddrPort) {
	if l.From != x.partner {
		x.partner = l.From
		x.book.mark(idsOf(x.book.newest(maxRecords, func(p *page) bool { return p.shared })), func(p *page) { p.shared = false })
	}
	x.book.mark(l.Got, func(p *page) { p.shared = true })
	for _, r := range l.Records {
		x.book.add(page{Record: r, shared: true})
	}
	if len(l.Records) > 0 {
		x.post(answerTo, letter{Got: idsOf(l.Records)})
	}
}

// offer sends at least one letter, by which the other origin learns of a restart.
func (x *Exchange) offer(to netip.AddrPort) {
	if !to.IsValid() {
		return
	}
	const leastRecordBytes = 30
	records := x.book.newest(lettersPerSecond*letterBytes/leastRecordBytes, func(p *page) bool { return !p.shared })
	for range lettersPerSecond {
		count := fitting(records)
		x.post(to, letter{Records: records[:count]})
		records = records[count:]
		if len(records) == 0 {
			return
		}
	}
}

// fitting returns how many of the first records fit one letter.
func fitting(records []Record) int {
	room := letterBytes
	for i, r := range records {
		room -= len(codec.Encode(r))
		if room < 0 {
			return i
		}
	}
	return len(records)
}

func (x *Exchange) post(to netip.AddrPort, l letter) {
	l.From = x.self
	if to.IsValid() {
		x.send(datagram.Path{Remote: to}, x.sealer.Seal([]byte{byte(socket.Recap)}, nil, codec.Encode(l), nil))
	}
}
