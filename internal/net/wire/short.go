package wire

import (
	"encoding/binary"
	"math"
	"time"

	"umbra/internal/stream/chunk"
)

// A sealed datagram carries only the low bits of its number, its time and its slice's position.
// The receiver works out the rest from the lane's earlier datagrams.
const (
	// SentStep is the unit of Packet.Sent, in microseconds. The 16 bits that travel span 16.7 s, which is longer than a lane may be silent.
	SentStep = 256
	// A datagram may have been overtaken by this many later ones, or by this much time.
	numbersBehind = 1 << 12
	stepsBehind   = 2_000_000 / SentStep
	// farBehind stands for a head that is too far behind the slice to be given.
	farBehind = math.MinInt8
)

// nearest returns the value that ends in the 16 bits of low, and is at most behind below last.
func nearest(last uint32, low uint16, behind uint32) uint32 {
	from := last - behind
	return from + uint32(low-uint16(from))
}

// FullNumber returns a datagram's number, given the highest that has come and the bits that Header found.
func FullNumber(highest uint32, low uint16) uint32 {
	return nearest(max(highest, numbersBehind), low, numbersBehind)
}

// Postdate moves the sending time in the encoding of a packet that is about to be sealed.
func Postdate(encoded []byte, by time.Duration) {
	sent := encoded[HeaderSize:]
	if encoded[0] == sealedControl {
		sent = sent[1:] // after the kind
	}
	binary.BigEndian.PutUint16(sent, binary.BigEndian.Uint16(sent)+uint16(by.Microseconds()/SentStep))
}

// History is what the receiving end of a lane remembers, to complete the packets that Decode gives. The zero value is ready.
type History struct {
	sent uint32
	pos  chunk.Pos // from the header of the last slice whose first fragment came
}

// Complete fills in what an authentic packet left out. It fails for a fragment of a run that the receiver has
// not seen the start of any slice of. That fragment counts as lost, and so is sent again.
func (h *History) Complete(p *Packet) bool {
	h.sent = nearest(h.sent/SentStep, uint16(p.Sent/SentStep), stepsBehind) * SentStep
	if p.Sent = h.sent; p.Msg != nil {
		return true
	}
	d := &p.Data
	if claimed := chunk.ClaimedPos(d.Bytes); d.First == 0 && shortPos(claimed) == d.Pos {
		h.pos = claimed
	}
	pos := chunk.FirstPos(h.pos.Epoch()) | chunk.Pos(nearest(uint32(h.pos), uint16(d.Pos), 1<<15))
	if h.pos == 0 || shortPos(pos) != d.Pos {
		return false
	}
	if int8(d.Head-d.Pos) == farBehind {
		d.Head = 0
	} else {
		d.Head += pos - d.Pos
	}
	d.Pos = pos
	return true
}

// shortPos keeps the bits of a position that travel: 8 of its epoch, and 16 of its count.
func shortPos(pos chunk.Pos) chunk.Pos { return pos & (math.MaxUint8<<32 | math.MaxUint16) }

// RoundTrip encodes one datagram and decodes it in place, as a receiver that has followed the lane would. It is for networks in tests, which do not seal.
func (p *Packet) RoundTrip() error {
	number, history := p.Num, History{sent: p.Sent, pos: p.Data.Pos}
	if err := p.Decode(p.Append(nil)); err != nil {
		return err
	}
	if p.Num = number; p.Sealed() && !history.Complete(p) {
		return ErrMalformed
	}
	return nil
}
