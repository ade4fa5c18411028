package census

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// A viewer whose line is down counts its lost seconds as they pass, and those counts are too old by the time that it is back.
// So it tells them again. It cannot know which of them did arrive, so it marks them all, and the origin subtracts the marked ones that it got.

const (
	// unheardAfter is the silence after which a viewer takes its counts for lost. It gives its first second up only later.
	unheardAfter = 5 * time.Second
	// An absence of up to accountedFor is in the losses that a viewer finds as it returns, give or take the seconds at its edges.
	accountedFor = playout.MaxLag + 4*time.Second
)

// Outage is one person's part of that. The zero value is ready for use.
type Outage struct {
	newest   uint64       // the last chunk that was played, in either picture
	knownEnd unit.Instant // from its record
	unheard  uint32       // seconds that were marked since
	untold   uint32       // seconds that wait to be told again

	heardAt     unit.Instant  // when the viewer last had a working parent, or an answer from the origin
	playedAt    unit.Instant  // when it last had a fresh chunk
	absence     time.Duration // the longest time since then in which it heard nobody
	heardOfEnd  bool          // since then
	unaccounted bool          // that waits to be told
}

// Played takes the newest chunk of either picture, or nil, and how old it is. The next chunk after an outage shows how much of the show was missed.
// It does not if another run has made it, or the show was ended meanwhile. Nor does a process that was frozen know whether
// anybody was waiting. The viewer then tells only that it has been away.
func (o *Outage) Played(now unit.Instant, c *chunk.Chunk, age time.Duration) {
	if c == nil || c.Seq <= o.newest {
		return
	}
	knownEnd, missed := chain.RecordOf(c.Link).KnownEnd, o.absenceAt(now)
	switch skipped := c.Seq - o.newest - 1; {
	case o.newest == 0:
		missed = 0
	case chunk.EpochOf(c.Seq) == chunk.EpochOf(o.newest) && knownEnd == o.knownEnd:
		retold := min(uint64(o.unheard), skipped)
		o.untold += uint32(retold)
		if missed -= time.Duration(retold) * time.Second; skipped-retold <= uint64(MostLostAtOnce) {
			missed = 0
		}
	case o.heardOfEnd:
		missed = min(missed, c.Time.Sub(knownEnd))
	}
	o.newest, o.knownEnd, o.unheard = c.Seq, knownEnd, 0
	if age <= playout.MaxLag { // an older one is from before the absence
		o.unaccounted = o.unaccounted || missed > accountedFor
		o.playedAt, o.absence, o.heardOfEnd = now, 0, false
	}
}

// Heard notes that the viewer is in touch with the broadcast.
func (o *Outage) Heard(now unit.Instant) {
	o.heardAt, o.absence = now, o.absenceAt(now)
}

func (o *Outage) absenceAt(now unit.Instant) time.Duration {
	return max(o.absence, now.Sub(max(o.heardAt, o.playedAt)))
}

// Ended notes that the viewer knows of an end. No chunk may come to show what it has missed, and it misses no more before a reopening.
func (o *Outage) Ended(now unit.Instant) {
	if !o.heardOfEnd && o.newest != 0 {
		o.unaccounted = o.unaccounted || o.absenceAt(now) > accountedFor
		o.heardOfEnd = true
	}
}

// Mark marks the loss in one second's count of a viewer that has no working parent, if it hears nobody.
func (o *Outage) Mark(now unit.Instant, p *wire.Picture) {
	if now.Sub(o.heardAt) > unheardAfter {
		p.Unheard = p.Lost - min(p.Filled, p.Lost)
		o.unheard += p.Unheard
	}
}

// Retell adds a part of the marked seconds to one second's count of a viewer that has a parent again.
func (o *Outage) Retell(p *wire.Picture) {
	p.Retold = min(o.untold, MostLostAtOnce)
	o.untold -= p.Retold
	if o.unaccounted {
		p.Unaccounted, o.unaccounted = 1, false
	}
}

// outages is the origin's part.
type outages struct {
	arrived uint64 // marked seconds that have not been told again
	ownFrom uint32 // marks in earlier seconds are of another run's chunks, and will never be
}

// ShareOutages lets a person mark seconds in one picture's tree, and tell them again in the other's.
func (t *Total) ShareOutages(other *Total) {
	other.shared = &t.outages
}

// retoldIn returns the seconds that are new, of those that a closed second tells again. They are from long before, so they are not recent.
func (t *Total) retoldIn(p wire.Tally) Seconds {
	o, most := cmp.Or(t.shared, &t.outages), uint64(admitted(p.People))*uint64(MostLostAtOnce)
	if p.Second >= o.ownFrom {
		o.arrived += min(uint64(p.Unheard), uint64(p.Lost), most)
	}
	retold := min(uint64(p.Retold), most)
	repeated := min(retold, o.arrived)
	o.arrived -= repeated
	return Seconds{Owed: retold - repeated, Lost: retold - repeated, Unaccounted: uint64(min(p.Unaccounted, admitted(p.People)))}
}
