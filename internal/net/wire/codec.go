package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"umbra/internal/stream/chunk"
)

// ErrMalformed reports a datagram that this version cannot read.
var ErrMalformed = errors.New("malformed datagram")

// Message is the body of a datagram that is not Data.
type Message interface {
	kind() kind
	code(*coder)
}

type kind uint8

// The kinds of plain messages. They stay under 20, where the first bytes of DTLS begin.
const (
	kindAsk kind = 1 + iota
	kindOutdated
	kindDial
	kindAccept
	kindIntroduce
	kindPunch
	kindSignal
	kindWelcome
	kindPlainStamp
	kindLineClaim
	kindLineVerdict
	kindBeacon
	kindStalled
	kindRally
	kindAskNotes
	kindNotes
	kindCall
	kindIndoors
	kindRoster
)

// The kinds of sealed messages. A plain kind is the datagram's first byte, so it must be lower than these.
const (
	kindPulse kind = sealedControl + iota
	kindSizeTest
	kindReport
	kindHeartbeat
	kindAttach
	kindReply
	kindLeave
	kindBye
	kindAdvice
	kindProbe
	kindProbed
	kindCheck
	kindKnock
	kindCount
	kindStampRequest
	kindStamp
	kindOpenings
	kindAskPast
	kindPastReply
	kindPastOffers
	kindHollow

	firstSealed = kindPulse
)

// unknown is a sealed message of a kind that a later version has added. It is delivered
// like any other, so that the lane does not count its number as lost, and nothing acts on it.
type unknown struct{ of kind }

func (m *unknown) kind() kind { return m.of }
func (*unknown) code(*coder)  {}

func fresh[M any, P interface {
	*M
	Message
}]() Message {
	return P(new(M))
}

var makers = map[kind]func() Message{
	kindBeacon: fresh[Beacon], kindStalled: fresh[Stalled], kindRally: fresh[Rally], kindCall: fresh[Call], kindSizeTest: fresh[SizeTest],
	kindAsk: fresh[Ask], kindWelcome: fresh[Welcome], kindDial: fresh[Dial], kindAccept: fresh[Accept],
	kindIntroduce: fresh[Introduce], kindPunch: fresh[Punch], kindPulse: fresh[Pulse], kindReport: fresh[Report],
	kindHeartbeat: fresh[Heartbeat], kindAttach: fresh[Attach], kindReply: fresh[Reply], kindLeave: fresh[Leave],
	kindBye: fresh[Bye], kindAdvice: fresh[Advice], kindProbe: fresh[Probe], kindProbed: fresh[Probed],
	kindCheck: fresh[Check], kindKnock: fresh[Knock], kindCount: fresh[Count], kindSignal: fresh[Signal],
	kindOutdated: fresh[Outdated], kindPlainStamp: fresh[PlainStamp], kindLineClaim: fresh[LineClaim], kindLineVerdict: fresh[LineVerdict],
	kindStampRequest: fresh[StampRequest], kindStamp: fresh[Stamp], kindAskNotes: fresh[AskNotes], kindNotes: fresh[Notes],
	kindOpenings: fresh[Openings],
	kindIndoors:  fresh[Indoors],
	kindRoster:   fresh[Roster],

	kindAskPast: fresh[AskPast], kindPastReply: fresh[PastReply], kindPastOffers: fresh[PastOffers], kindHollow: fresh[Hollow],
}

// Append encodes p, which must be one datagram (see Cut). A plain packet is then
// ready to send. A sealed one still has to be encrypted from HeaderSize on.
func (p *Packet) Append(b []byte) []byte {
	if p.Sealed() {
		class := byte(sealedControl)
		if p.Msg == nil && p.Data.Wide {
			class = sealedWide
		} else if p.Msg == nil {
			class = sealedStream
		}
		b = binary.BigEndian.AppendUint32(append(b, class), uint32(p.Remote))
		b = binary.BigEndian.AppendUint16(b, uint16(p.Num))
	}
	return run(writing, b, p.code).buf
}

// Header returns the receiver's lane and the low bits of the number of a sealed datagram of at least HeaderSize bytes.
func Header(datagram []byte) (ConnID, uint16) {
	return ConnID(binary.BigEndian.Uint32(datagram[1:])), binary.BigEndian.Uint16(datagram[5:])
}

// Decode reads a plain datagram, or a sealed one that has been decrypted in place
// and has lost its tag. It leaves Addr and Peer to the caller, and the short fields to FullNumber and History.
// Only Data.Bytes aliases the datagram: the caller must copy it if the run is Whole.
func (p *Packet) Decode(datagram []byte) error {
	*p = Packet{}
	sealed := len(datagram) > HeaderSize && IsSealed(datagram[0])
	isData := sealed && datagram[0] != sealedControl
	p.Data.Wide = isData && datagram[0] == sealedWide
	if sealed {
		local, number := Header(datagram)
		p.Local, p.Picture, p.Num = local, local.Picture(), uint32(number)
		datagram = datagram[HeaderSize:]
	}
	if len(datagram) == 0 || len(datagram) > WideDatagram {
		return ErrMalformed
	}
	k := kind(datagram[0])
	if !sealed {
		k, p.Picture = plainKind(datagram[0])
	}
	if !isData {
		switch {
		case makers[k] != nil:
			p.Msg = makers[k]()
		case sealed:
			p.Msg = &unknown{k}
		default:
			return ErrMalformed
		}
	}
	if c := run(reading, datagram, p.code); c.failed || p.Sealed() != sealed || len(datagram)+IPOverhead > p.FullSize() {
		return ErrMalformed
	}
	return nil
}

func (p *Packet) code(c *coder) {
	if p.Msg == nil {
		p.codeSent(c)
		p.Data.code(c)
		return
	}
	k := p.Msg.kind()
	sent := p.kindByte()
	u8(c, &sent)
	switch {
	case k >= firstSealed:
		p.codeSent(c)
	case k == kindDial || k == kindAccept:
		mine, theirs := &p.Local, &p.Remote
		if c.mode == reading {
			mine, theirs = theirs, mine
		}
		u32(c, mine)
		u32(c, theirs)
	}
	p.Msg.code(c)
}

func (p *Packet) codeSent(c *coder) {
	steps := uint16(p.Sent / SentStep)
	if u16(c, &steps); c.mode == reading {
		p.Sent = uint32(steps) * SentStep
	}
}

func (d *Data) code(c *coder) {
	epoch, count := uint8(d.Pos.Epoch()), uint16(d.Pos)
	ahead := uint8(max(farBehind, min(int64(d.Head-d.Pos), math.MaxInt8)))
	u8(c, &epoch)
	u16(c, &count)
	u8(c, &ahead)
	place := d.First<<4 | (d.Total-1)&15
	u8(c, &place)
	if c.mode != reading {
		c.bytes(d.Bytes)
		return
	}
	d.Pos = chunk.FirstPos(uint32(epoch)) | chunk.Pos(count)
	d.Head, d.Count = d.Pos+chunk.Pos(int8(ahead)), 1
	d.First, d.Total = place>>4, place&15+1
	d.Bytes, c.buf = c.buf, nil
	isLast := d.First+1 == d.Total
	c.require(d.First < d.Total)
	c.require(len(d.Bytes) == d.FragmentSize() || isLast && len(d.Bytes) > 0 && len(d.Bytes) < d.FragmentSize())
}
