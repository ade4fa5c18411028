package measure

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
)

// SetTwin has the Meter serve the process's node in the small picture's tree too. Nil undoes that.
func (m *Meter) SetTwin(small Viewer) {
	if pair, paired := m.viewer.(twins); paired {
		m.viewer = pair.Viewer
	}
	if small != nil {
		m.viewer = twins{m.viewer, small}
	}
}

// twins is a process's two nodes as one Viewer. A neighbour of either can time it.
type twins struct {
	Viewer
	small Viewer
}

func (t twins) Partners() [3]*conn.Conn {
	partners := t.Viewer.Partners()
	for i, c := range t.small.Partners() {
		partners[i] = cmp.Or(partners[i], c)
	}
	return partners
}

func (t twins) Origin() *conn.Conn { return cmp.Or(t.Viewer.Origin(), t.small.Origin()) }

func (t twins) HasChildren() bool { return t.Viewer.HasChildren() || t.small.HasChildren() }

func (t twins) MeasureMissed(now unit.Instant, partner *conn.Conn, misses int) {
	t.Viewer.MeasureMissed(now, partner, misses)
	t.small.MeasureMissed(now, partner, misses)
}

func (t twins) Measured(now unit.Instant) {
	t.Viewer.Measured(now)
	t.small.Measured(now)
}
