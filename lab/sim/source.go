package sim

import (
	"crypto/sha256"
	"encoding/hex"

	"umbra/lab/check"
)

// startSource plays the encoder on an origin's host. A chunk goes to the
// process that ran when it began.
func (s *simulation) startSource(id check.HostID) {
	h := s.host(id)
	var feed func(index int)
	feed = func(index int) {
		if p := h.seats[0]; p != nil && check.Due(index) < s.end {
			pieces := s.source.Pieces(index)
			for i, piece := range pieces {
				h.after(piece.At, func() { p.write(index, piece.Bytes, i == 0, i == len(pieces)-1) })
			}
		}
		h.after(check.Due(index+1), func() { feed(index + 1) })
	}
	h.after(0, func() { feed(0) })
}

func (p *process) write(index int, bytes []byte, first, last bool) {
	if p.host.seats[p.seat] != p || p.quitting {
		return
	}
	if p.paused {
		p.postpone(0, func() { p.write(index, bytes, first, last) })
		return
	}
	p.host.active = p
	if first {
		p.origin.Full.Feed.BeginChunk(p.now(), true)
	}
	p.origin.Full.Feed.Write(p.now(), bytes)
	if last {
		p.host.record(func() { p.host.sim.added(index) })
		p.origin.Full.Feed.EndChunk(p.now())
	}
	p.advance()
}

// added tells the checker of a chunk that is to be archived.
func (s *simulation) added(index int) {
	if s.scenario.HasKeepers() {
		data := s.source.Chunk(index)
		sum := sha256.Sum256(data)
		s.replay.addSecond(sum, index)
		s.checker.Archive.Added(check.Item{SHA256: hex.EncodeToString(sum[:]), Size: int64(len(data)), At: check.Due(index + 1), IsChunk: true, Index: index})
	}
}
