package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/lab/director"
)

// memo is the chunk.Verifier that all nodes share. It answers from memory only
// for the very bytes that it has verified before, and verifies anything else.
// Equal bytes are nearly always the same memory, which compares at once.
type memo struct {
	chunk.Verifier
	source *director.Source

	slices     sync.Map // hint of Raw -> *chunk.Slice
	chunks     sync.Map // hint of the last slice's Raw -> *verifiedChunk
	bulletins  sync.Map // signature -> the bytes that it covers
	identified sync.Map // *chunk.Chunk -> identified
}

// memoLife is how often the memo is emptied, to bound it.
const memoLife = time.Minute

type verifiedChunk struct {
	slices []*chunk.Slice
	chunk  *chunk.Chunk
}

type identified struct{ index, size int }

func newMemo(key ed25519.PrivateKey, picture chunk.Picture, source *director.Source) *memo {
	cheap, real := standIn(key), chunk.NewVerifier(key.Public().(ed25519.PublicKey))
	valid := func(d chunk.Domain, body []byte, sig [ed25519.SignatureSize]byte) bool {
		return cheap(d, body) == sig || real.Statement(d, body, sig) == nil
	}
	return &memo{Verifier: picture.Verifier(chunk.Statements(valid)), source: source}
}

// standIn signs with a keyed hash. No simulated peer has the key, so none can forge it. It spares half of a small run's time.
func standIn(key ed25519.PrivateKey) chunk.StandIn {
	return func(d chunk.Domain, body []byte) [ed25519.SignatureSize]byte {
		return sha512.Sum512(slices.Concat(key.Seed(), []byte(d), []byte{0}, body))
	}
}

func (m *memo) clear() {
	m.slices.Clear()
	m.chunks.Clear()
	m.bulletins.Clear()
	m.identified.Clear()
}

// hint is where to look for a slice: the end of its signature.
func hint(raw []byte) uint64 { return binary.LittleEndian.Uint64(raw[len(raw)-16:]) }

func (m *memo) Slice(raw []byte) (*chunk.Slice, error) {
	if len(raw) < chunk.Overhead {
		return m.Verifier.Slice(raw)
	}
	if known, ok := m.slices.Load(hint(raw)); ok && bytes.Equal(known.(*chunk.Slice).Raw, raw) {
		return known.(*chunk.Slice), nil
	}
	s, err := m.Verifier.Slice(raw)
	if err == nil {
		m.slices.LoadOrStore(hint(raw), s)
	}
	return s, err
}

func (m *memo) Statement(d chunk.Domain, body []byte, sig [ed25519.SignatureSize]byte) error {
	isProof := len(body) == chunk.ProofSize-len(sig)                  // of a hollow slice
	if d != wire.BulletinDomain && d != wire.TimeDomain && !isProof { // nothing else is verified by many nodes
		return m.Verifier.Statement(d, body, sig)
	}
	if known, ok := m.bulletins.Load(sig); ok && bytes.Equal(known.([]byte), body) {
		return nil
	}
	err := m.Verifier.Statement(d, body, sig)
	if err == nil {
		m.bulletins.Store(sig, body)
	}
	return err
}

func sameSlice(a, b *chunk.Slice) bool { return a == b || bytes.Equal(a.Raw, b.Raw) }

func (m *memo) Chunk(parts []*chunk.Slice) (*chunk.Chunk, error) {
	if len(parts) == 0 {
		return m.Verifier.Chunk(parts)
	}
	key := hint(parts[len(parts)-1].Raw)
	if known, ok := m.chunks.Load(key); ok && slices.EqualFunc(known.(*verifiedChunk).slices, parts, sameSlice) {
		return known.(*verifiedChunk).chunk, nil
	}
	c, err := m.Verifier.Chunk(parts)
	if err == nil {
		m.chunks.LoadOrStore(key, &verifiedChunk{slices.Clone(parts), c})
	}
	return c, err
}

// identify holds a played chunk against the source's own bytes.
func (m *memo) identify(c *chunk.Chunk) (index, size int) {
	known, ok := m.identified.Load(c)
	if !ok {
		for _, part := range c.Parts {
			size += len(part)
		}
		known, _ = m.identified.LoadOrStore(c, identified{m.source.Identify(c.Parts...), size})
	}
	return known.(identified).index, known.(identified).size
}
