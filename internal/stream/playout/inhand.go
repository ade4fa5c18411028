package playout

import (
	"time"

	"umbra/internal/base/unit"
)

// MostInHand is the time in hand of a peer that has each slice the moment that it is signed.
const MostInHand = giveUpAfter

// InHand returns how much longer the viewer can wait for the next slice before it gives seconds up. It is negative once it does.
func (p *Player) InHand(now unit.Instant) time.Duration { return MostInHand - p.Lateness(now) }
