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
	p.announced, p.heardLast = announcement{run, at, ended}, true
	if p.other != nil {
		p.other.heardLast = false
	}
	if ended && p.Store.tip == nil {
		p.offAir.noteBeforeJoining(run, at)
	}
}

// shareEnding tells each of a viewer's two players of a reopening that the other has heard of.
// A full one that has no stream is told of an end too, because it may be asking nobody.
func (p *Player) shareEnding(now unit.Instant, full *Player) {
	switch {
	case p.knowsOfReopening(now, full) || p.knowsBetter(now, full) && full.Lateness(now) > giveUpAfter:
		full.announced = p.announced
	case full.knowsOfReopening(now, p):
		p.announced = full.announced
	}
}

func (p *Player) knowsOfReopening(now unit.Instant, other *Player) bool {
	return other.state == Ended && !p.announced.ended && !p.ended(now) && p.knowsBetter(now, other)
}

// knowsBetter reports whether p has a newer bulletin than another player. Two clocks cannot be compared, so then the one that came last counts.
func (p *Player) knowsBetter(now unit.Instant, other *Player) bool {
	if p.announced.run == other.announced.run {
		return p.announced.at > other.announced.at
	}
	return p.announced.run != 0 && (p.heardLast || p.Lateness(now) <= idleMarkValid)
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
