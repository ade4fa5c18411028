// Package stamp gets the origin's time signed over many viewers' nonces at once.
//
// Each node hashes the requests that reach it into one, and passes that to its parent. The origin signs the last
// hash with its time. On the way back each node adds the hashes that lead from a request to its own, as in Roughtime.
// The origin's work thus depends only on the number of its children. No peer can make the time seem newer than it is.
package stamp

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// Bounds on the requests in a batch, and on the batches that await the origin's signature.
const (
	maxRequests = 2 * tuning.MaxSlots
	maxBatches  = 24
)

// LeafOf returns the hash that stands for a nonce.
func LeafOf(nonce uint64) wire.Hash {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(make([]byte, 0, 8), nonce))
	return wire.Hash(sum[:])
}

// join hashes two nodes. It sorts them first, so that a path need not say which side each is on.
func join(a, b wire.Hash) wire.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	var both [2 * len(a)]byte
	copy(both[copy(both[:], a[:]):], b[:])
	sum := sha256.Sum256(both[:])
	return wire.Hash(sum[:])
}

// Valid reports whether the origin signed the stamp's time after its leaf was made.
func Valid(m *wire.Stamp, verifier chunk.Verifier) bool {
	hash := m.Leaf
	for _, sibling := range m.Path {
		hash = join(hash, sibling)
	}
	return hash == m.Time.Root && verifier.Statement(wire.TimeDomain, m.Time.Signed(), m.Time.Sig) == nil
}

// Request is one hash to be stamped, for a child or else for a stranger.
type Request struct {
	Leaf     wire.Hash
	Child    wire.ConnID
	Stranger netip.AddrPort
	// Room is the most bytes that the stranger may be sent.
	Room int
}

type batch struct {
	requests []Request
	levels   [][]wire.Hash // the leaves first, and the root last
	sealedAt unit.Instant
}

func (b *batch) root() wire.Hash { return b.levels[len(b.levels)-1][0] }

// path returns the hashes that lead from the i-th request to the root.
func (b *batch) path(i int) (path []wire.Hash) {
	for _, level := range b.levels {
		if i^1 < len(level) {
			path = append(path, level[i^1])
		}
		i /= 2
	}
	return path
}

// Batcher is one node's part. The zero value is ready.
type Batcher struct {
	waiting []Request
	sealed  []batch
	nextAt  unit.Instant
}

// Add takes a request for the next batch.
func (b *Batcher) Add(r Request) {
	if len(b.waiting) < maxRequests {
		b.waiting = append(b.waiting, r)
	}
}

// Due returns when to call Seal.
func (b *Batcher) Due() unit.Instant {
	if len(b.waiting) == 0 {
		return unit.Never
	}
	return b.nextAt
}

// Seal closes a batch that is due, and returns its root.
func (b *Batcher) Seal(now unit.Instant) wire.Hash {
	level := make([]wire.Hash, len(b.waiting))
	for i, r := range b.waiting {
		level[i] = r.Leaf
	}
	sealed := batch{requests: b.waiting, levels: [][]wire.Hash{level}, sealedAt: now}
	for len(level) > 1 {
		var above []wire.Hash
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				above = append(above, join(pair[0], pair[1]))
			} else {
				above = append(above, pair[0])
			}
		}
		level, sealed.levels = above, append(sealed.levels, above)
	}
	b.sealed = slices.DeleteFunc(b.sealed, func(old batch) bool { return now.Sub(old.sealedAt) > maxBatches*tuning.StampEvery })
	b.waiting, b.sealed, b.nextAt = nil, bounded.Push(b.sealed, sealed, maxBatches), now.Add(tuning.StampEvery)
	return sealed.root()
}

// Answer takes the stamp of a batch's root, and sends one to each that asked. The receivers verify it.
func (b *Batcher) Answer(now unit.Instant, conns *conn.Table, m *wire.Stamp) {
	at := slices.IndexFunc(b.sealed, func(s batch) bool { return s.root() == m.Leaf })
	if at < 0 {
		return
	}
	sealed := b.sealed[at]
	b.sealed = slices.Delete(b.sealed, at, at+1)
	for i, r := range sealed.requests {
		plain := &wire.PlainStamp{Stamp: wire.Stamp{Leaf: r.Leaf, Path: append(sealed.path(i), m.Path...), Time: m.Time}}
		if c := conns.Named(r.Child); c != nil {
			conns.Send(now, c, &plain.Stamp)
		} else if r.Stranger.IsValid() && wire.SizeOf(plain) <= r.Room {
			conns.SendPlain(now, r.Stranger, plain)
		}
	}
}
