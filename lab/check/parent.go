package check

import (
	"time"

	"umbra/internal/stream/chunk"
)

// A viewer misreports its parent if, for misreportedSeconds on end, less than
// parentPercent of its stream comes from the one that it names, and from those that it names beside it during a move.
const (
	parentPercent      = 80
	misreportedSeconds = 5
)

// SentEnough reports whether a parent has sent its share of all the bytes of stream that reached a viewer.
func SentEnough(all, fromParent int64) bool { return 100*fromParent >= parentPercent*all }

// SawStream takes in one second in which a viewer named the same parent: the
// bytes of stream that reached it, and those among them that the peers which it names sent.
// A second with under half of the stream, or of a dishonest viewer, is not judged.
func (c *Checker) SawStream(id ProcID, at time.Duration, all, fromParent int64) (judged, agrees bool) {
	return c.SawPicture(chunk.Full, id, at, all, fromParent)
}

// SawPicture is SawStream for either picture.
func (c *Checker) SawPicture(picture chunk.Picture, id ProcID, at time.Duration, all, fromParent int64) (judged, agrees bool) {
	p, nominal := c.procs[id], c.scenario.Stream.Mbps*bytesPerMegabit
	if picture == chunk.Small {
		nominal = c.scenario.Stream.SmallMbps * bytesPerMegabit
	}
	t := p.trackOf(picture)
	if float64(all) < nominal/2 || p.dishonest.overlaps(span{at - time.Second, at + 1}) {
		return false, false
	}
	// A second that was not judged breaks the series.
	if at-t.judgedAt > 1500*time.Millisecond {
		t.misreported = 0
	}
	t.judgedAt = at
	if SentEnough(all, fromParent) {
		t.misreported = 0
		return true, true
	}
	if t.misreported++; t.misreported == misreportedSeconds {
		t.violate(TreeMisreported, at, "names process %d as its parent, which sent %d of its last second's %d bytes of stream", t.parent(), fromParent, all)
	}
	return true, false
}
