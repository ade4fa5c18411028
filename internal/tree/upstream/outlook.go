package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// A viewer whose own parent or line has failed is at risk once it is cutOffLate late. Nearly all repairs are quicker.
	cutOffLate = 2 * time.Second
	// Any other is at risk once it is fedLate late. Its oldest missing second then has 3.5 s left, which is enough to join another tree.
	fedLate = 3500 * time.Millisecond
)

// AtRisk reports whether a viewer that has played may well lose a second that the origin has sent.
func (u *Upstream) AtRisk(now unit.Instant) bool {
	late, f := u.player.Lateness(now), &u.finder
	switch {
	case !u.player.Admitted() || u.player.Clock.Now(now) == 0:
		return false
	case u.rest.resting() || f.urgent && f.intent == wire.Need:
		return true
	case u.parent.link == nil || f.cutOff() || u.shortfall.suspect():
		return late > cutOffLate
	case u.streamGoesOn(now):
		return late > fedLate
	}
	// The origin may have stopped, and then the whole audience is as late. So it is spread out, as its questions are.
	share := float64(u.node.ID.Tag()%1024) / 1024
	return late > fedLate+time.Duration(share*float64(u.node.Position.Audience)/tuning.CrowdRate*float64(time.Second))
}

// streamGoesOn reports whether there is any sign that the origin has signed slices which the viewer lacks.
func (u *Upstream) streamGoesOn(now unit.Instant) bool {
	bulletin, tip := &u.node.Bulletins.Newest, u.node.Store.Tip()
	return now.Sub(u.monitor.newSliceAt) < tuning.StarvedAfter || u.finder.active && u.finder.outpaced ||
		tip != nil && bulletin.Run == tip.Run && bulletin.Time.Sub(tip.Time) > time.Second
}
