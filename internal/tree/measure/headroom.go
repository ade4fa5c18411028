package measure

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// headroom looks for more upload than a partner could time. A figure is never above the downlink of the peer that
// timed it. So when the broadcast is short of room, a node whose slots are all in use tests for twice its figure.
// A stall can spoil any measurement, so a node on an uneven line does the same once the tree is full.
type headroom struct {
	test       *lane.HeadroomTest // nil unless one is under way
	neighbours []*conn.Conn
	// tries is how many more tests may find nothing before the figure is taken to be the uplink's own.
	tries     int
	notBefore unit.Instant
	// likely says that the partner may have limited the figure.
	likely bool
}

// expect says whether a new figure may be lower than the uplink's own.
func (h *headroom) expect(more bool) {
	h.tries, h.likely = tuning.HeadroomTries, more
}

// Round starts a test for more upload, if one is worth its cost.
func (m *Meter) Round(now unit.Instant) {
	if m.cappedAt != 0 && m.top() > m.cappedAt.Times(tuning.HeadroomGain) { // the stream's rate has been raised
		m.cappedAt = 0
		m.Doubt(now)
	}
	n, h, upload := m.node, &m.headroom, m.node.Uplink.Line()
	top := n.Uplink.Capped(n.Rate.Times(n.Tuning.SafeCost * tuning.MaxSlots))
	if h.tries == 0 || now < h.notBefore || m.Running() || !n.Position.Tight || n.Quitting ||
		n.Uplink.Reduced() || upload < n.Rate/2 || upload >= top || n.MostChildren != nil || n.Position.Queue > lane.StrainQueue {
		return
	}
	if parent := m.viewer.Partners()[0]; !h.likely && (parent == nil || !parent.Uneven() || !n.Wanted()) {
		return
	}
	neighbours, full := m.viewer.FullLoad(now)
	n.Rand.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	neighbours = neighbours[:min(len(neighbours), 4*tuning.ProbedSlots)]
	for _, c := range m.viewer.Partners() {
		if c != nil {
			neighbours = append(neighbours, c)
		}
	}
	if full && len(neighbours) >= 2 {
		h.test, h.neighbours = lane.NewHeadroomTest(now, m.nextRound(), min(upload.Times(tuning.HeadroomStep), top), len(neighbours)), neighbours
	}
}

func (m *Meter) advanceHeadroom(now unit.Instant) unit.Instant {
	h := &m.headroom
	if h.test != nil && now >= h.test.GiveUpAt() {
		m.endHeadroom(now, 0)
	}
	if h.test == nil {
		return unit.Never
	}
	for now >= h.test.Due() {
		to, probe := h.test.Next(now)
		m.sendProbe(now, h.neighbours[to], probe, h.test.Rate())
	}
	return min(h.test.Due(), h.test.GiveUpAt())
}

func (m *Meter) onHeadroomAnswer(now unit.Instant, c *conn.Conn, answer *wire.Probed) {
	h := &m.headroom
	if i := slices.Index(h.neighbours, c); i >= 0 {
		if upload, done := h.test.Answered(i, answer); done {
			m.endHeadroom(now, upload)
		}
	}
}

func (m *Meter) endHeadroom(now unit.Instant, upload unit.Rate) {
	n, h := m.node, &m.headroom
	n.Uplink.Drain(now, h.test.Queue())
	h.test, h.neighbours = nil, nil
	if upload < n.Uplink.Line().Times(tuning.HeadroomGain) {
		if upload = upload.Times(tuning.HeadroomTrusted); upload > n.Uplink.Line() {
			n.Uplink.Measured(upload, false)
		}
		h.tries, h.notBefore = h.tries-1, now.Add(tuning.HeadroomPause+unit.Jitter(n.Rand, tuning.HeadroomPause))
		return
	}
	h.tries, m.best = tuning.HeadroomTries, max(m.best, upload)
	n.Uplink.Measured(upload, false)
	n.Rounds.Now(now)
}
