package webrtc

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"sync"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"umbra/internal/net/wire"
)

// SCTP's layout (RFC 9260), and the chunk types that are used.
const (
	sctpHeaderSize  = 12
	chunkHeaderSize = 4
	dataHeaderSize  = 16
	initSize        = 16 // the fixed part, which is also the least for an acknowledgement
	sctpPort        = 5000

	dataChunk         = 0
	initChunk         = 1
	initAckChunk      = 2
	sackChunk         = 3
	heartbeatChunk    = 4
	heartbeatAckChunk = 5
	abortChunk        = 6
	cookieEchoChunk   = 10
	cookieAckChunk    = 11
	resetChunk        = 130 // RFC 6525
	forwardChunk      = 192 // RFC 3758

	// A data chunk's flags.
	lastPart, firstPart, unordered = 1, 2, 4
	ackAtOnce                      = 8  // RFC 7053
	binaryMessage                  = 53 // RFC 8831

	// channelPrefix is what stands before a datagram in its record.
	channelPrefix = recordPrefix + sctpHeaderSize + dataHeaderSize
	// window is what the browser is told that it may send. Nothing is ever held.
	window = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// channel is an unordered data channel that repeats nothing, with the number 0. That needs so little of SCTP
// that it has no timer, no queue and no congestion control: the lane above does those. It only answers the
// browser, and numbers what is sent. It feeds many times as many children as pion/sctp does; see
// journal/data-channel-sender.md. It is safe for concurrent use.
type channel struct {
	mu      sync.Mutex
	records *records
	tag     uint32 // the browser's
	first   uint32 // this end's tag, and the number of its first chunk
	sent    uint32 // the number of the last chunk
	heard   uint32 // the highest number that has come
	// parts is the start of a message that the browser has split, up to the chunk with the number heard.
	parts []byte
	// stream, if not nil, makes the channel a reliable one, and takes its data and acknowledgements.
	stream *stream
}

func newChannel(r *records) *channel {
	first := rand.Uint32() | 1
	return &channel{records: r, first: first, sent: first - 1}
}

// record seals a body that is not the channel's own.
func (c *channel) record(kind byte, body []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	record := make([]byte, recordPrefix+len(body)+recordTagSize)
	copy(record[recordPrefix:], body)
	c.records.seal(kind, record)
	return record
}

// opened yields the kind and the body of each authentic record in a datagram that is not the channel's own. It changes data.
func (c *channel) opened(data []byte) iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		records, _ := recordlayer.UnpackDatagram(data) // a malformed one has none
		for _, record := range records {
			c.mu.Lock()
			body := c.records.open(record)
			c.mu.Unlock()
			if body != nil && !yield(record[0], body) {
				return
			}
		}
	}
}

func padded(size int) int { return (size + 3) &^ 3 }

// channelSize returns the size of the record for a datagram.
func channelSize(size int) int { return channelPrefix + padded(size) + recordTagSize }

// seal makes a record, in place, of a datagram that has channelPrefix bytes before it.
func (c *channel) seal(record []byte, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sealPart(record, size, firstPart|lastPart)
}

// split makes two records of a datagram, each in the room that it is given.
func (c *channel) split(data []byte, room func(size int) []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, part := range [...][]byte{data[:len(data)/2], data[len(data)/2:]} {
		record := room(channelSize(len(part)))
		copy(record[channelPrefix:], part)
		c.sealPart(record, len(part), firstPart>>i)
	}
}

func (c *channel) sealPart(record []byte, size int, flags byte) {
	c.sent++
	c.sealData(record, size, unordered|flags, c.sent, 0)
}

// sealData completes a record that has a data chunk's bytes in place. message is that one's place in the stream.
func (c *channel) sealData(record []byte, size int, flags byte, number uint32, message uint16) {
	chunk := record[recordPrefix+sctpHeaderSize : len(record)-recordTagSize]
	chunk[0], chunk[1] = dataChunk, flags
	binary.BigEndian.PutUint16(chunk[2:], uint16(dataHeaderSize+size))
	binary.BigEndian.PutUint32(chunk[4:], number)
	binary.BigEndian.PutUint64(chunk[8:], uint64(message)<<32|binaryMessage) // after zeros for the stream
	clear(chunk[dataHeaderSize+size:])
	c.sealPacket(record)
}

// sealPacket completes a record whose chunks are in place.
func (c *channel) sealPacket(record []byte) {
	packet := record[recordPrefix : len(record)-recordTagSize]
	binary.BigEndian.PutUint32(packet, sctpPort<<16|sctpPort)
	binary.BigEndian.PutUint64(packet[4:], uint64(c.tag)<<32)
	binary.LittleEndian.PutUint32(packet[8:], crc32.Checksum(packet, castagnoli))
	c.records.seal(dataRecord, record)
}

// outcome is what a record from the browser has brought.
type outcome struct {
	messages       [][]byte
	answer         []byte // a record to send, or nil
	opened, closed bool
}

// receive opens a record in place. DTLS has checked it, so SCTP's own tag and checksum are ignored.
func (c *channel) receive(record []byte) (o outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	packet := c.records.open(record)
	if len(packet) < sctpHeaderSize || record[0] != dataRecord {
		return outcome{closed: packet != nil && record[0] == alertRecord}
	}
	var answer []byte
	acknowledge := false
	for rest := packet[sctpHeaderSize:]; len(rest) >= chunkHeaderSize && len(answer) < wire.MaxDatagram/2; {
		size := int(binary.BigEndian.Uint16(rest[2:]))
		if size < chunkHeaderSize || size > len(rest) {
			break
		}
		kind, flags, body := rest[0], rest[1], rest[chunkHeaderSize:size:size]
		rest = rest[min(padded(size), len(rest)):]
		switch reliable := c.stream != nil; {
		case reliable && kind == dataChunk && size > dataHeaderSize:
			if binary.BigEndian.Uint32(body) == c.heard+1 && c.stream.onData(body[dataHeaderSize-chunkHeaderSize:]) {
				c.heard++
			}
			acknowledge = true
		case reliable && kind == sackChunk && size >= dataHeaderSize:
			c.stream.onSack(body)
		case reliable && kind == cookieEchoChunk:
			answer = appendChunk(answer, cookieAckChunk)
			c.stream.onOpen()
		case reliable && kind == resetChunk: // the browser closes the channel
			o.closed = true
		case kind == dataChunk && size > dataHeaderSize:
			if message := c.onData(flags, body); message != nil {
				o.messages = append(o.messages, message)
			}
			acknowledge = true
		case kind == sackChunk && size >= dataHeaderSize:
			answer = c.skipGaps(answer, body)
		case kind == forwardChunk && len(body) >= 4:
			c.hear(binary.BigEndian.Uint32(body))
			acknowledge = true
		case kind == initChunk && len(body) >= initSize:
			answer = c.onInit(answer, body)
		case kind == cookieEchoChunk:
			answer, o.opened = appendChunk(answer, cookieAckChunk), true
		case kind == heartbeatChunk && size < wire.MaxDatagram/2:
			answer = append(append(answer, heartbeatAckChunk, 0, byte(size>>8), byte(size)), body...)
			answer = append(answer, make([]byte, padded(size)-size)...)
		case kind == abortChunk:
			o.closed = true
		}
	}
	if acknowledge { // on an unreliable channel also of what was lost, so the browser never slows down
		answer = appendChunk(answer, sackChunk, c.heard, c.window(), 0)
	}
	if answer != nil {
		o.answer = make([]byte, recordPrefix+sctpHeaderSize+len(answer)+recordTagSize)
		copy(o.answer[recordPrefix+sctpHeaderSize:], answer)
		c.sealPacket(o.answer)
	}
	return o
}

func (c *channel) window() uint32 {
	if c.stream != nil {
		return uint32(maxUnread - c.stream.unread.Len())
	}
	return window
}

func appendChunk(to []byte, kind byte, words ...uint32) []byte {
	to = append(to, kind, 0, 0, byte(chunkHeaderSize+4*len(words)))
	for _, word := range words {
		to = binary.BigEndian.AppendUint32(to, word)
	}
	return to
}

// onInit accepts the browser's association. Its address is proven already, so the cookie means nothing.
func (c *channel) onInit(answer, body []byte) []byte {
	const (
		streams = 16<<16 | 16
		// Parameters, each with its type and length. Receivers differ in which of the last two they look for.
		cookie     = 7<<16 | 8
		extensions = 0x8008<<16 | 5
		forwarding = 0xc000<<16 | 4
	)
	if tag := binary.BigEndian.Uint32(body); tag != c.tag {
		c.tag, c.heard = tag, binary.BigEndian.Uint32(body[12:])-1
	}
	if c.stream != nil {
		return appendChunk(answer, initAckChunk, c.first, c.window(), streams, c.first, cookie, c.first, extensions+1, forwardChunk<<24|resetChunk<<16, forwarding)
	}
	return appendChunk(answer, initAckChunk, c.first, window, streams, c.first, cookie, c.first, extensions, forwardChunk<<24, forwarding)
}

// hear notes a chunk's number, and reports whether it is the next one.
func (c *channel) hear(number uint32) (next bool) {
	ahead := int32(number - c.heard)
	if ahead > 0 {
		c.heard = number
	}
	if ahead > 1 {
		c.parts = nil
	}
	return ahead == 1
}

// onData returns the message that a chunk completes, if any. One whose parts come out of order is lost.
func (c *channel) onData(flags byte, body []byte) (message []byte) {
	number, part := binary.BigEndian.Uint32(body), body[dataHeaderSize-chunkHeaderSize:]
	next := c.hear(number)
	switch flags &= firstPart | lastPart; {
	case flags == firstPart|lastPart:
		return part
	case flags == firstPart && number == c.heard:
		c.parts = append([]byte(nil), part...)
	case !next:
	case c.parts == nil || len(c.parts)+len(part) > wire.MaxDatagram:
		c.parts = nil
	case flags == lastPart:
		message, c.parts = append(c.parts, part...), nil
	default:
		c.parts = append(c.parts, part...)
	}
	return message
}

// skipGaps answers an acknowledgement that has gaps: the browser is to wait for none of those chunks.
func (c *channel) skipGaps(answer, sack []byte) []byte {
	const gapsAt = 12
	end := gapsAt + 4*int(binary.BigEndian.Uint16(sack[8:]))
	if end == gapsAt || end > len(sack) {
		return answer
	}
	return appendChunk(answer, forwardChunk, binary.BigEndian.Uint32(sack)+uint32(binary.BigEndian.Uint16(sack[end-2:])))
}
