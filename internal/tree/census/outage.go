package census

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// A viewer whose line is down counts its lost seconds as they pass, and those counts are too old by the time that it is back.
// So it tells them again. It cannot know which of them did arrive, so it marks them all, and the origin subtracts the marked ones that it got.

// Outage is one person's part of that. The zero value is ready for use.
type Outage struct {
	newest   uint64       // the last chunk that was played, in either picture
	knownEnd unit.Instant // from its record
	unheard  uint32       // seconds that were marked since
	untold   uint32       // seconds that wait to be told again
}

// Played takes the newest chunk of either picture, or nil. The next chunk after an outage shows how much of the show was missed.
// It shows nothing if another run has made it, or the show was ended meanwhile, and the outage is then left out.
func (o *Outage) Played(c *chunk.Chunk) {
	if c == nil || c.Seq <= o.newest {
		return
	}
	knownEnd := chain.RecordOf(c.Link).KnownEnd
	if chunk.EpochOf(c.Seq) == chunk.EpochOf(o.newest) && knownEnd == o.knownEnd {
		o.untold += uint32(min(uint64(o.unheard), c.Seq-o.newest-1))
	}
	o.newest, o.knownEnd, o.unheard = c.Seq, knownEnd, 0
}

// Mark marks the loss in one second's count of a viewer that hears nobody.
func (o *Outage) Mark(p *wire.Picture) {
	p.Unheard = p.Lost - min(p.Filled, p.Lost)
	o.unheard += p.Unheard
}

// Retell adds a part of the marked seconds to one second's count of a viewer that has a parent again.
func (o *Outage) Retell(p *wire.Picture) {
	p.Retold = min(o.untold, MostLostAtOnce)
	o.untold -= p.Retold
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
	return Seconds{Owed: retold - repeated, Lost: retold - repeated}
}
