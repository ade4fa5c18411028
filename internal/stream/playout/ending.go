package playout

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// announcement is what the origin's newest bulletin says of the end. Its run is zero if there is none.
type announcement struct {
	run   uint64
	at    unit.Instant
	ended bool
}

// Announce records whether the newest bulletin says that the broadcast has ended.
func (p *Player) Announce(run uint64, at unit.Instant, ended bool) {
	p.announced = announcement{run, at, ended}
	if ended && p.Store.tip == nil {
		p.offAir.noteBeforeJoining(run, at)
	}
}

// ended reports whether the broadcast is over. The stream says so after its last chunk, so
// a bulletin counts only when the stream has stopped coming, or is from an earlier run.
func (p *Player) ended(now unit.Instant) bool {
	tip, a := p.Store.tip, p.announced
	marked := tip != nil && (tip.Marks&chunk.Ended != 0 || p.offAir.outdates(tip))
	switch {
	case a.run == 0 || p.Lateness(now) <= idleMarkValid:
		return marked
	case tip != nil && tip.Run == a.run:
		if a.at <= tip.Time {
			return marked
		}
		return a.ended && (marked || p.Lateness(now) > giveUpAfter)
	}
	return a.ended
}

// EndProof returns the origin's signed word that the broadcast has ended, or nil if the tip does not say so.
func (s *Store) EndProof() *chunk.Proof {
	if s.tip == nil || s.tip.Marks&chunk.Ended == 0 {
		return nil
	}
	return new(s.tip.Proof())
}
