package playout

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// shownOffAir is the last time for which the stream has said that the broadcast was ended. An origin that was cut off
// goes on signing then, and its chunks can reach viewers before word of the end reaches it.
type shownOffAir struct {
	offair.Stretch
	run   uint64
	epoch uint32
	over  bool // that epoch has reopened the broadcast
}

func (o *shownOffAir) note(s *chunk.Slice) {
	same := s.Run == o.run && s.Pos.Epoch() == o.epoch
	switch {
	case s.Marks&chunk.Ended == 0:
		o.over = o.over || same && s.Time > o.To
	case s.Run == o.run && o.epoch == 0 && s.Time.Sub(o.To) < giveUpAfter: // the stream confirms what a joiner was told
		o.epoch, o.To = s.Pos.Epoch(), max(o.To, s.Time+1)
	case !same || o.over && s.Time > o.To:
		*o = shownOffAir{Stretch: offair.Stretch{From: s.Time, To: s.Time + 1}, run: s.Run, epoch: s.Pos.Epoch()}
	default:
		o.From, o.To = min(o.From, s.Time), max(o.To, s.Time+1)
	}
}

// noteBeforeJoining takes word of the end that comes before any slice. It does not say since when, but the viewer is owed nothing earlier.
func (o *shownOffAir) noteBeforeJoining(run uint64, at unit.Instant) {
	*o = shownOffAir{Stretch: offair.Stretch{From: at.Add(-giveUpAfter), To: at}, run: run}
}

// touches reports whether another epoch on the same clock made the chunk then, or before an end that still stands.
// The one that ended has judged its own chunks, and knows more of their source.
func (o *shownOffAir) touches(c *chunk.Chunk, small bool) bool {
	off := o.Stretch
	if small {
		off = off.InSmallPicture()
	}
	return c.Run == o.run && chunk.EpochOf(c.Seq) != o.epoch && (off.Touches(c.Time, 2*midChunk) || !o.over && c.Time < o.To)
}

// outdates reports whether another epoch signed a slice before it could have heard of an end that still stands. Such a slice shows no reopening.
func (o *shownOffAir) outdates(s *chunk.Slice) bool {
	return s.Run == o.run && s.Pos.Epoch() != o.epoch && !o.over && s.Time.Sub(o.To) < midChunk
}

// knowsOffAir reports whether the player, or that of the other picture, has heard that a chunk was made while the broadcast was ended.
func (p *Player) knowsOffAir(c *chunk.Chunk) bool {
	if p.offAir.touches(c, p.small) || p.own(p.refused).Has(c.Run, c.Moment()) {
		return true
	}
	if p.other == nil {
		return false
	}
	onlyGuessed := p.other.offAir.epoch == 0 && p.Admitted() // see noteBeforeJoining
	return !onlyGuessed && p.other.offAir.touches(c, p.small) || p.own(p.other.refused).Has(c.Run, c.Moment())
}

// own returns which chunks of the player's picture have something of the given full ones.
func (p *Player) own(full offair.Missed) offair.Missed {
	if p.small {
		return full.InSmallPicture()
	}
	return full
}

// Refuse takes the chunks that a bulletin with the given date names as made off air. One that names none changes nothing.
func (p *Player) Refuse(missed offair.Missed, signed unit.Instant) {
	if missed.Last != 0 && missed != p.refused {
		p.refused = missed
		p.Store.Withhold(p.own(missed), signed)
	}
}

// inStepAge is the age up to which a child that keeps up may still need a slice repaired. Such a child gets the bulletin too.
const inStepAge = time.Second

// Withhold keeps viewers who return from fetching chunks that were made off air, before a bulletin can tell them so.
func (s *Store) Withhold(missed offair.Missed, now unit.Instant) {
	old := now.Add(-inStepAge)
	if tip := s.tip; tip != nil && tip.Run == missed.Clock && chunk.SameOrigin(tip.Seq, missed.Last) && missed.From < old {
		s.Forget(min(missed.To, old))
	}
}
