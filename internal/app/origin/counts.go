package origin

import (
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// hlsCounts numbers and times chunks for HLS players, and has the record follow how far it has got. It is guarded by the peer's lock.
type hlsCounts struct {
	media.Counter
	record *record
}

func newHLSCounts(r *record) *hlsCounts {
	return &hlsCounts{media.Counter{Numbering: media.Numbering{Newest: r.current().Segments}, Timeline: media.Timeline{Reached: r.current().Timeline}}, r}
}

func (n *hlsCounts) label(start []byte, h *chunk.Header) []byte {
	defer n.store()
	return n.Label(start, h.Seq, time.Unix(0, int64(h.Time)))
}

func (n *hlsCounts) retime(part []byte, first bool, h *chunk.Header) []byte {
	defer n.store()
	return n.Retime(part, first, h.Seq, time.Now())
}

func (n *hlsCounts) follow(c *chunk.Chunk) {
	n.Follow(c.Bytes(), c.Seq, time.Now())
	n.store()
}

func (n *hlsCounts) store() {
	if newest := n.Numbering.Newest; newest.Sequence-n.record.current().Segments.Sequence >= media.CountsKeptEvery {
		n.record.update(func(s *recordState) { s.Segments = newest })
	}
	if reached := n.Timeline.Reached; reached != n.record.current().Timeline {
		n.record.update(func(s *recordState) { s.Timeline = reached })
	}
}
