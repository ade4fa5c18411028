// Package notes brings the operator's notes to viewers that get no stream, such as those in the queue.
// The notes travel down the tree in signed slices. A Reader fetches the newest of those from the Responder of an entry peer.
package notes

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// Responder answers Readers, and keeps nothing about them.
type Responder struct {
	budget unit.Bucket
	digest digest
}

// Answer answers if the upload allows. newest is the node's newest slice of notes, or nil.
func (d *Responder) Answer(now unit.Instant, n *local.Node, from netip.AddrPort, m *wire.AskNotes, newest *chunk.Slice) {
	answer := &wire.Notes{Nonce: m.Nonce, From: m.From}
	if newest != nil {
		size := len(newest.Raw)
		answer.Pos, answer.Digest, answer.Size = newest.Pos, d.digest.of(newest), uint16(size)
		answer.Part = newest.Raw[min(int(m.From), size):min(int(m.From)+int(m.Count), size)]
	}
	// Half of the burst is kept for parts, so that a peer which answers a reader's question can also send it the notes.
	burst := tuning.NotesBurst
	if m.Count == 0 {
		burst /= 2
	}
	if d.budget.Take(now, max(n.Uplink.Capacity().Times(tuning.NotesShare), tuning.StrangerFloor), wire.SizeOf(answer), burst) {
		n.Conns.SendPlain(now, from, answer)
	}
}

// digest remembers the digest of one slice.
type digest struct {
	slice *chunk.Slice
	sum   uint64
}

func (d *digest) of(s *chunk.Slice) uint64 {
	if s != d.slice {
		sum := sha256.Sum256(s.Payload())
		*d = digest{s, s.Run ^ binary.BigEndian.Uint64(sum[:])}
	}
	return d.sum
}
