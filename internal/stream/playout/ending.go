package playout

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// announcement is what the origin's newest bulletin says of the end. Its run is zero if there is none.
type announcement struct {
	run   uint64
	at    unit.Instant
	ended bool
	// unsure says that the origin itself doubts the end.
	unsure bool
}

const (
	// An end is sure for endSliceValid after the newest slice that tells of it, since the stream brings ten a second.
	endSliceValid = 3 * time.Second
	// It is sure for endAnswerValid after a bulletin that came without the stream, since a viewer with no place asks every 10 s.
	endAnswerValid = 13 * time.Second
)

// Announce records whether the newest bulletin says that the broadcast has ended.
func (p *Player) Announce(run uint64, at unit.Instant, ended bool) {
	p.announced, p.heardLast = announcement{run: run, at: at, ended: ended}, true
	if p.other != nil {
		p.other.heardLast = false
	}
	if ended && p.Store.tip == nil {
		p.offAir.noteBeforeJoining(run, at)
	}
}

// DoubtEnd adds to Announce whether that bulletin calls its end unsure.
func (p *Player) DoubtEnd(unsure bool) { p.announced.unsure = unsure }

// EndUnsure reports whether the state is Ended though the show may be on air. Either the
// origin says so, or neither picture has fresh word of the end, so that a reopening may have been missed.
func (p *Player) EndUnsure(now unit.Instant) bool {
	fresh, doubted := false, false
	for _, picture := range []*Player{p, p.other} {
		if picture != nil && picture.hasFreshEnd(now) {
			fresh, doubted = true, doubted || picture.announced.unsure
		}
	}
	return p.state == Ended && (!fresh || doubted)
}

// hasFreshEnd reports whether the origin's signed word of an end is still coming at its usual pace.
func (p *Player) hasFreshEnd(now unit.Instant) bool {
	tip, a := p.Store.tip, p.announced
	inStream := tip != nil && tip.Marks&chunk.Ended != 0
	if inStream && p.Lateness(now) <= endSliceValid {
		return true
	}
	cameWithStream := inStream && tip.Run == a.run && a.at.Sub(tip.Time) < endSliceValid
	return a.ended && !cameWithStream && p.Clock.set && a.run == p.Clock.Run && p.Clock.Now(now).Sub(a.at) <= endAnswerValid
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
