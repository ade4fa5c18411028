package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	firstChunkSize = 128
	// extended in a header's timestamp says that the true one follows, in four bytes.
	extended = 0xffffff
	// maxUnfinished bounds the bytes of all messages that have begun and not ended. One has up to 16 MB.
	maxUnfinished = 32 << 20
	// readStep is how much memory is taken at a time, so that a stated length alone takes none.
	readStep = 64 << 10
)

// headerBytes is the size of a chunk's message header, by the chunk's type.
var headerBytes = [4]int{11, 7, 3, 0}

// chunkReader puts messages together from their chunks (RTMP 1.0, section 5.3).
type chunkReader struct {
	in         *bufio.Reader
	size       int // of the peer's chunks
	streams    map[int]*chunkStream
	unfinished int
	omitsTime  bool // the peer has left an extended timestamp off a message's later chunk
}

// chunkStream is what later chunks of one chunk stream may leave out.
type chunkStream struct {
	kind        byte
	length      int
	time, delta uint32
	isExtended  bool
	body        []byte // of the unfinished message
}

type rawMessage struct {
	kind byte
	time uint32 // in milliseconds
	body []byte
}

func (r *chunkReader) next() (rawMessage, error) {
	for {
		s, err := r.header()
		if err != nil {
			return rawMessage{}, err
		}
		for left := min(r.size, s.length-len(s.body)); left > 0; {
			have, n := len(s.body), min(left, readStep)
			if r.unfinished += n; r.unfinished > maxUnfinished {
				return rawMessage{}, fmt.Errorf("its unfinished messages are over %d MB", maxUnfinished>>20)
			}
			s.body = slices.Grow(s.body, n)[:have+n]
			if _, err := io.ReadFull(r.in, s.body[have:]); err != nil {
				return rawMessage{}, err
			}
			left -= n
		}
		if len(s.body) == s.length {
			m := rawMessage{s.kind, s.time, s.body}
			r.drop(s)
			return m, nil
		}
	}
}

// drop forgets a chunk stream's unfinished message.
func (r *chunkReader) drop(s *chunkStream) {
	r.unfinished -= len(s.body)
	s.body = nil
}

func (r *chunkReader) header() (*chunkStream, error) {
	first, err := r.in.ReadByte()
	if err != nil {
		return nil, err
	}
	form, id := first>>6, int(first&63)
	var buf [11]byte
	if id < 2 { // the id is in the next one or two bytes
		if _, err := io.ReadFull(r.in, buf[:id+1]); err != nil {
			return nil, err
		}
		id = 64 + int(binary.LittleEndian.Uint16(buf[:]))
	}
	s := r.streams[id]
	if s == nil {
		s = &chunkStream{}
		r.streams[id] = s
	}
	if _, err := io.ReadFull(r.in, buf[:headerBytes[form]]); err != nil {
		return nil, err
	}
	continues := len(s.body) > 0 // some encoders repeat the whole header on each chunk
	if form < 2 {
		length, kind := int(Uint24(buf[3:])), buf[6]
		if continues && (length != s.length || kind != s.kind) {
			return nil, errors.New("a message began inside another")
		}
		s.length, s.kind = length, kind
	}
	if form == 3 {
		r.skipRepeatedTime(s)
	} else {
		s.delta = Uint24(buf[:])
		if s.isExtended = s.delta == extended; s.isExtended {
			if _, err := io.ReadFull(r.in, buf[:4]); err != nil {
				return nil, err
			}
			s.delta = binary.BigEndian.Uint32(buf[:])
		}
	}
	if form == 0 {
		s.time = s.delta
	} else if !continues {
		s.time += s.delta
	}
	return s, nil
}

// skipRepeatedTime passes over the extended timestamp of a chunk with no header. The specification
// repeats it there and older encoders do not, so only its value tells whether it is present.
func (r *chunkReader) skipRepeatedTime(s *chunkStream) {
	continues := len(s.body) > 0
	if !s.isExtended || continues && r.omitsTime {
		return
	}
	b, err := r.in.Peek(4)
	if err != nil {
		return
	}
	if v := binary.BigEndian.Uint32(b); v == s.delta || v == s.time || !continues && v == s.time+s.delta {
		r.in.Discard(4) // cannot fail: the bytes were peeked
	} else if continues {
		r.omitsTime = true
	}
}

// Uint24 reads a big-endian number of three bytes.
func Uint24(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
