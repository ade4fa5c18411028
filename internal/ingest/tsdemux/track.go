package tsdemux

import (
	"bytes"
	"encoding/binary"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// Stream takes the bytes of one track.
type Stream interface {
	// BeginPacket says that a PES packet starts with the next Write.
	BeginPacket(elementary.Stamp)
	// Write must not keep the slice.
	Write([]byte)
	// Lost says that bytes may be missing here. between says that the last PES packet was complete.
	Lost(between bool)
	// End says that the track stops here, with no sign of a loss.
	End()
}

const (
	pesFixedBytes    = 6 // the start code, the stream id and the length
	pesOptionalBytes = 9 // up to the length of the optional fields
	paddingStreamID  = 0xbe
)

// track reads the PES packets of one PID.
type track struct {
	out   Stream
	clock *clock
	pid   uint16 // zero: none

	counted bool // counter and last are set
	counter byte
	last    []byte // the last packet's payload

	state    pesState
	header   []byte
	left     int  // of the PES packet's stated length, which is over if this is negative
	bounded  bool // it states a length
	stuffed  bool // its last transport packet was
	stuffing bool // this muxer also stuffs in the middle of a PES packet

	length, longest int  // as the PES packet states it, and the most that any has
	overflows       bool // this muxer has sent more than it stated
}

type pesState int

const (
	waiting pesState = iota // for a PES packet to start
	inHeader
	inPayload
)

// follow changes the track's PID.
func (t *track) follow(pid uint16) {
	if pid != t.pid {
		t.end(false)
		*t = track{out: t.out, clock: t.clock, pid: pid}
	}
}

func (t *track) end(torn bool) {
	if t.state == inPayload && (t.bounded && t.left > 0 || torn && !t.ended()) {
		t.lose()
	}
	t.out.End()
}

func (t *track) ended() bool {
	return t.state == inPayload && (t.bounded && t.left == 0 || !t.bounded && t.stuffed && !t.stuffing)
}

func (t *track) lose() {
	if t.state != waiting {
		t.out.Lost(t.ended())
	}
	t.state, t.counted = waiting, false
}

func (t *track) packet(p packet) {
	if p.unreadable {
		t.out.Lost(false)
		t.state, t.counted = waiting, false
		return
	}
	if len(p.payload) == 0 {
		t.counted = t.counted && !p.discontinuous
		return
	}
	if t.counted && p.counter == t.counter && bytes.Equal(p.payload, t.last) {
		return // a packet may be sent twice
	}
	skipped := t.counted && !p.discontinuous && p.counter != (t.counter+1)&15
	cutShort := p.starts && t.state == inPayload && t.bounded && t.left > 0
	if skipped || cutShort {
		t.lose()
	}
	t.counted, t.counter, t.last = true, p.counter, append(t.last[:0], p.payload...)
	if p.starts {
		t.state, t.header = inHeader, t.header[:0]
	} else if t.stuffed {
		t.stuffing = true
	}
	t.stuffed = p.stuffed

	data := p.payload
	if t.state == inHeader {
		data = t.readHeader(data)
	}
	if t.state != inPayload {
		return
	}
	// Bytes past the stated length are passed on, unless they are filling: some muxers let the
	// length of a large picture overflow.
	if t.bounded && t.left >= 0 && len(data) > t.left && len(bytes.TrimLeft(data[t.left:], "\xff")) == 0 {
		data = data[:t.left]
	}
	t.left -= len(data)
	t.overflows = t.overflows || t.bounded && t.left < 0
	t.out.Write(data)
}

// readHeader gathers a PES header, which may span transport packets, and returns what follows it.
func (t *track) readHeader(data []byte) []byte {
	t.header = append(t.header, data...)
	h := t.header
	if len(h) < pesOptionalBytes {
		return nil
	}
	if !bytes.HasPrefix(h, []byte{0, 0, 1}) {
		t.lose()
		return nil
	}
	if h[3] == paddingStreamID {
		t.state = waiting
		return nil
	}
	size := pesOptionalBytes + int(h[8])
	if len(h) < size {
		return nil
	}
	var stamp elementary.Stamp
	if fields := h[pesOptionalBytes:size]; h[7]&0x80 != 0 && len(fields) >= 5 {
		pts := t.time(fields)
		stamp = elementary.Stamp{DTS: pts, PTS: pts, Known: true}
		if h[7]&0x40 != 0 && len(fields) >= 10 {
			stamp.DTS = t.time(fields[5:])
		}
	}
	length := int(binary.BigEndian.Uint16(h[4:]))
	t.state, t.bounded, t.left = inPayload, length > 0, length+pesFixedBytes-size
	t.length, t.longest = length, max(t.longest, length)
	t.out.BeginPacket(stamp)
	return h[size:]
}

func (t *track) time(b []byte) media.Ticks {
	raw := int64(b[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(b[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(b[3:])>>1)
	return media.Ticks(t.clock.decode(raw))
}
