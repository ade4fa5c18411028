package director

import (
	"maps"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// leastRedating is the least by which a marker is moved. It is over any error in timing a click.
const leastRedating = time.Second

// A click is a marker that this origin has dated by the broadcast's clock.
type click struct {
	value string
	at    unit.Instant // on the node's own clock, which setting the computer's does not move
}

// localTime reads the node's own clock.
func (d *Director) localTime() (local unit.Instant) {
	d.parts.Peer.DoOrigin(func(_ *failover.Broadcaster, now unit.Instant) { local = now })
	return local
}

// RedateMarkers takes how far the right time is ahead of the node's own clock. It moves the markers that were clicked here to that time,
// but forgets the clicks from before the given one.
func (d *Director) RedateMarkers(ahead time.Duration, since unit.Instant) {
	d.deciding.Lock()
	defer d.deciding.Unlock()
	maps.DeleteFunc(d.clicks, func(_ decision.Key, c click) bool { return c.at < since })
	dr := draft{Set: d.Decisions()}
	dr.redate(d.clicks, ahead)
	d.Merge(dr.made...)
}

// redate leaves alone a marker that has been moved or removed since its click.
func (d *draft) redate(clicks map[decision.Key]click, ahead time.Duration) {
	for key, c := range clicks {
		timeMS, name := readTimed(c.value)
		right := time.Duration(c.at.Add(ahead))
		if d.Get(key).Value == c.value && (right-time.Duration(timeMS)*time.Millisecond).Abs() > leastRedating {
			clicks[key] = click{timedValue(right.Milliseconds(), name), c.at}
			d.putMarker(0, name, clicks[key].value)
		}
	}
}
