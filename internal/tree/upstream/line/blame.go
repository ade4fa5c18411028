package line

import (
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Cause is why a stream comes too slowly.
type Cause uint8

// Causes.
const (
	// OwnLine is what remains when the sender had upload to spare, and the viewer read all that came at once.
	OwnLine Cause = iota
	// OwnComputer was late in reading every datagram of an interval.
	OwnComputer
	// Unknown stands while the sender may be short of upload, because that looks the same as a slow line.
	Unknown
)

// Blame keeps the cause that a viewer may name. It changes nothing that the viewer does, and outlasts the parent.
type Blame struct {
	Cause  Cause
	prompt bool // a datagram of this interval was read without delay
}

// Judge takes a packet that the Shortfall has just taken. late says that it had waited for the processor, and quick that its sender has upload to spare.
func (l *Line) Judge(now unit.Instant, late, quick bool) {
	b, s := &l.Blame, &l.Shortfall
	if b.prompt = b.prompt || !late; s.intervalAt != now || s.bytes != 0 { // the interval goes on
		return
	}
	// A sender that has fed the viewer well needs seconds to notice that its own line has slowed down.
	mayHaveSagged := s.Carried > 2*tuning.LevelFor && s.ChokedAgain == 0
	switch {
	case s.enoughAt == now:
	case !b.prompt:
		b.Cause = OwnComputer
	case quick && !mayHaveSagged || len(s.senders) == tuning.SlowLineSenders:
		b.Cause = OwnLine
	default:
		b.Cause = Unknown
	}
	b.prompt = false
}
