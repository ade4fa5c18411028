package origin

import (
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// hlsCounts numbers and times chunks for HLS players, and has the record follow how far it has got. It is guarded by the peer's lock.
type hlsCounts struct {
	numbering media.Numbering
	timeline  media.Timeline
	record    *record
}

func newHLSCounts(r *record) *hlsCounts {
	return &hlsCounts{media.Numbering{Newest: r.current().Segments}, media.Timeline{Reached: r.current().Timeline}, r}
}

func (n *hlsCounts) label(start []byte, h *chunk.Header) []byte {
	defer n.store()
	return n.numbering.Label(start, chunk.EpochOf(h.Seq), chunk.PlaceOf(h.Seq), time.Unix(0, int64(h.Time)))
}

func (n *hlsCounts) retime(part []byte, first bool, h *chunk.Header) []byte {
	defer n.store()
	return n.timeline.Retime(part, first, chunk.PlaceOf(h.Seq), time.Now())
}

func (n *hlsCounts) follow(c *chunk.Chunk) {
	data, place := c.Bytes(), chunk.PlaceOf(c.Seq)
	n.numbering.Follow(data, place)
	n.timeline.Follow(data, place, time.Now())
	n.store()
}

func (n *hlsCounts) store() {
	if newest := n.numbering.Newest; newest.Sequence-n.record.current().Segments.Sequence >= media.CountsKeptEvery {
		n.record.update(func(s *recordState) { s.Segments = newest })
	}
	if reached := n.timeline.Reached; reached != n.record.current().Timeline {
		n.record.update(func(s *recordState) { s.Timeline = reached })
	}
}
