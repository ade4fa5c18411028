package measure

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
)

// SetCounterpart has the Meter serve the process's node in the small picture's tree too. Nil undoes that.
func (m *Meter) SetCounterpart(small Viewer) {
	if pair, paired := m.viewer.(counterparts); paired {
		m.viewer = pair.Viewer
	}
	if small != nil {
		m.viewer = counterparts{m.viewer, small}
	}
}

// counterparts is a process's two nodes as one Viewer. A neighbour of either can time it.
type counterparts struct {
	Viewer
	small Viewer
}

func (t counterparts) Partners() [3]*conn.Conn {
	partners := t.Viewer.Partners()
	for i, c := range t.small.Partners() {
		partners[i] = cmp.Or(partners[i], c)
	}
	return partners
}

func (t counterparts) Origin() *conn.Conn { return cmp.Or(t.Viewer.Origin(), t.small.Origin()) }

func (t counterparts) HasChildren() bool { return t.Viewer.HasChildren() || t.small.HasChildren() }

func (t counterparts) MeasureMissed(now unit.Instant, partner *conn.Conn, misses int) {
	t.Viewer.MeasureMissed(now, partner, misses)
	t.small.MeasureMissed(now, partner, misses)
}

func (t counterparts) Measured(now unit.Instant) {
	t.Viewer.Measured(now)
	t.small.Measured(now)
}
