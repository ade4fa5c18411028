package origin

import (
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// hlsCounts numbers chunks for gateways, and has the record follow how far it has got. It is guarded by the peer's lock.
type hlsCounts struct {
	numbering media.Numbering
	record    *record
}

func newHLSCounts(r *record) *hlsCounts {
	return &hlsCounts{media.Numbering{Newest: r.current().Segments}, r}
}

func (n *hlsCounts) label(start []byte, h *chunk.Header) []byte {
	defer n.store()
	return n.numbering.Label(start, chunk.EpochOf(h.Seq), chunk.PlaceOf(h.Seq), time.Unix(0, int64(h.Time)))
}

func (n *hlsCounts) follow(c *chunk.Chunk) {
	n.numbering.Follow(c.Bytes(), chunk.PlaceOf(c.Seq))
	n.store()
}

func (n *hlsCounts) store() {
	if newest := n.numbering.Newest; newest.Sequence-n.record.current().Segments.Sequence >= media.CountsKeptEvery {
		n.record.update(func(s *recordState) { s.Segments = newest })
	}
}
