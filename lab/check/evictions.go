package check

import (
	"slices"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
	"umbra/lab/invariant"
)

// eviction is a child that a relay sent away for an orphan, after the child had searched in vain.
type eviction struct {
	at    time.Duration
	child ProcID
}

// judgeEvictions finds those for which another place existed, which only the whole record shows. It returns how many cost the child a second.
func (c *Checker) judgeEvictions() (costly int) {
	// Most of a large crowd never has a free slot.
	places := slices.DeleteFunc(slices.Clone(c.procs), func(p *process) bool { return len(p.roomy) == 0 && (p.small == nil || len(p.small.roomy) == 0) })
	for _, relay := range c.procs {
		for _, t := range relay.tracks() {
			for _, e := range t.evictions {
				if c.cost(e, t.picture) {
					costly++
				}
				if place := c.placeFor(e, relay, t.picture, places); place != NoProc {
					t.violate(invariant.SentAway, e.at, "it sent process %d away, though process %d had a free slot for it throughout its search", e.child, place)
				}
			}
		}
	}
	return costly
}

// placeFor returns one of the places that could have taken the child at any time in its search, or NoProc.
// A child that has gone by itself has lost nothing, and a slot under a rival origin is no place.
// No search can try every relay of a large audience, so there only an eviction that cost the child a second is judged.
func (c *Checker) placeFor(e eviction, from *process, picture chunk.Picture, places []*process) ProcID {
	child, search := c.procs[e.child], span{e.at - tuning.MoveTime, e.at}
	if child.trackOf(picture).parentAt(e.at) != from.id || !child.wasSound(search) || !c.cost(e, picture) && c.audienceIsLarge(e.at) {
		return NoProc
	}
	root := c.rootOf(from, picture, e.at)
	for _, p := range places {
		if picture == chunk.Small && p.small == nil || len((spans{search}).minus(p.trackOf(picture).roomy)) > 0 {
			continue
		}
		reached := c.hosts[p.host].reach().feeds(c.hosts[child.host].reach()) && !c.noPath(child.host, p.host).overlaps(search)
		if reached && c.fedBeside(p, root, child, picture, search) {
			return p.id
		}
	}
	return NoProc
}

func (c *Checker) audienceIsLarge(at time.Duration) bool {
	count := 0
	for _, p := range c.procs {
		if p.life.from <= at && at < p.life.to {
			count++
		}
		if count >= tuning.LargeCrowd {
			return true
		}
	}
	return false
}

// cost reports whether the child lost one of the seconds that it was waiting for when it was sent away.
func (c *Checker) cost(e eviction, picture chunk.Picture) bool {
	child := c.procs[e.child]
	for index := firstChunkFrom(max(e.at-liveLimit, child.trackOf(picture).firstPlay)); Due(index) < min(e.at, min(child.life.to, c.end)-liveLimit); index++ {
		if picture == chunk.Full && !child.playedInTime(index) || child.dark(index) {
			return true
		}
	}
	return false
}

// rootOf returns the last of a process's ancestors.
func (c *Checker) rootOf(p *process, picture chunk.Picture, at time.Duration) *process {
	for range wire.MaxDepth {
		if parent := p.trackOf(picture).parentAt(at); parent != NoProc {
			p = c.procs[parent]
		}
	}
	return p
}

// fedBeside reports whether a relay had the stream from a root throughout a span, by a path that does not lead through another process.
func (c *Checker) fedBeside(relay, root, other *process, picture chunk.Picture, during span) bool {
	for range wire.MaxDepth {
		if relay == other || !relay.wasSound(during) {
			return false
		}
		t := relay.trackOf(picture)
		parent := t.parentAt(during.from)
		if parent == NoProc {
			return relay == root
		}
		if parent != t.parentAt(during.to) || !t.keptUp(during) || c.noPath(relay.host, c.procs[parent].host).overlaps(during) {
			return false
		}
		relay = c.procs[parent]
	}
	return false
}

// keptUp reports whether the picture was never so late within a span that the viewer was in need itself.
func (t *track) keptUp(during span) bool {
	const mostLag = playout.MostInHand - tuning.Low + time.Second
	if t.picture == chunk.Small { // a relay of it may play none of it
		return true
	}
	for index := firstChunkFrom(during.from - mostLag); Due(index)+mostLag <= during.to; index++ {
		if t.lag(index) == 0 || t.lag(index) > mostLag {
			return false
		}
	}
	return true
}

// wasSound reports whether the process ran, and was honest, throughout a span.
func (p *process) wasSound(during span) bool {
	return p.life.from <= during.from && p.life.to >= during.to && !p.paused.overlaps(during) && !p.dishonest.overlaps(during)
}
