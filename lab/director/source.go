package director

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/check"
	"umbra/lab/scenario"
)

// Source is the stream that a scenario's encoder makes: one chunk a second,
// whether or not the origin is there to take it. Every machine derives the same
// bytes from the seed. It is safe for concurrent use.
type Source struct {
	scenario *scenario.Scenario
	picture  chunk.Picture
	mbps     float64

	mu     sync.Mutex
	recent [64]madeChunk // by index modulo its length
}

type madeChunk struct {
	index int
	bytes []byte
}

// A chunk starts with its index, and goes on with random bytes.
const indexLen = 4

// framesPerSecond is how many writes carry what follows a chunk's keyframe.
const framesPerSecond = 30

// NewSource makes the source of s.
func NewSource(s *scenario.Scenario) *Source { return &Source{scenario: s, mbps: s.Stream.Mbps} }

// NewSmallSource makes the source of the small picture, whose bytes have nothing in common with the full one's.
// If s has no small picture, it identifies nothing, and must not be asked for chunks.
func NewSmallSource(s *scenario.Scenario) *Source {
	return &Source{scenario: s, picture: chunk.Small, mbps: s.Stream.SmallMbps}
}

// Chunk is the bytes that begin at check.Due(index). They must not be changed.
func (s *Source) Chunk(index int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	made := &s.recent[index%len(s.recent)]
	if made.bytes == nil || made.index != index {
		stream := s.scenario.Stream
		random := keyedStream(s.scenario.Seed, drawChunk, uint64(index), uint64(s.picture))
		size := s.mbps * 1e6 / 8 * (1 + stream.SizeJitter*(2*rand.New(random).Float64()-1))
		*made = madeChunk{index, make([]byte, int(size))}
		random.Read(made.bytes)
		binary.BigEndian.PutUint32(made.bytes, uint32(index))
	}
	return made.bytes
}

// Piece is some of a chunk's bytes, and when the encoder hands them over.
type Piece struct {
	At    time.Duration
	Bytes []byte // may be empty
}

// Pieces cuts a chunk as an encoder makes it: the keyframe's share at once, and
// the rest evenly, up to the moment at which the next chunk is due.
func (s *Source) Pieces(index int) []Piece {
	all := s.Chunk(index)
	keyframe := int(s.scenario.Stream.KeyframeShare * float64(len(all)))
	keyframe = min(keyframe, len(all)-1) // no chunk is whole before its second is over
	pieces := make([]Piece, framesPerSecond+1)
	from := 0
	for i := range pieces {
		to := keyframe + (len(all)-keyframe)*i/framesPerSecond
		pieces[i] = Piece{check.Due(index) + time.Duration(i)*time.Second/framesPerSecond, all[from:to]}
		from = to
	}
	return pieces
}

// Identify returns the index of the chunk that parts make up, byte for byte, or
// check.NotSource. A part that is the source's own memory costs no comparing.
func (s *Source) Identify(parts ...[]byte) int {
	head := make([]byte, 0, indexLen)
	for _, part := range parts {
		head = append(head, part[:min(len(part), indexLen-len(head))]...)
	}
	if len(head) < indexLen || s.mbps == 0 {
		return check.NotSource
	}
	index := int(binary.BigEndian.Uint32(head))
	if check.Due(index) > s.scenario.Duration.D()+time.Minute {
		return check.NotSource
	}
	rest := s.Chunk(index)
	for _, part := range parts {
		if !bytes.HasPrefix(rest, part) {
			return check.NotSource
		}
		rest = rest[len(part):]
	}
	if len(rest) > 0 {
		return check.NotSource
	}
	return index
}

// keyedStream is the random stream that up to four numbers name.
func keyedStream(key ...uint64) *rand.ChaCha8 {
	var seed [32]byte
	for i, k := range key {
		binary.LittleEndian.PutUint64(seed[8*i:], k)
	}
	return rand.NewChaCha8(seed)
}
