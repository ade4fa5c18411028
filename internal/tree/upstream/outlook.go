package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// driftMemory is about the time over which a viewer averages the pace at which it gains or loses time.
const driftMemory = 1500 * time.Millisecond

// outlook follows whether the viewer is falling behind or catching up.
type outlook struct {
	usual time.Duration // its lateness, averaged
	at    unit.Instant
}

// expected takes the present lateness, and returns what it will be once the viewer could have joined another tree.
func (o *outlook) expected(now unit.Instant, late time.Duration, fed bool) time.Duration {
	weight := min(1, now.Sub(o.at).Seconds()/driftMemory.Seconds())
	if !fed {
		weight = 1 // the next parent has a pace of its own
	}
	o.usual, o.at = o.usual+time.Duration(weight*float64(late-o.usual)), now
	return late + (late-o.usual)*(tuning.EnoughToJoin/driftMemory)
}

// FillsNarrowLine reports whether the viewer is fed over a downlink that has little room beside the stream, and is full.
func (u *Upstream) FillsNarrowLine(now unit.Instant) bool {
	return u.node.Narrow && u.parent.Link != nil && u.line.Downlink.Full(now)
}

// skipMargin returns playout.Player.SkipMargin. Without one, a viewer on a narrow line would lose the next second soon after each that it gave up.
func (u *Upstream) skipMargin() time.Duration {
	const ample = 50 // slices, which is nearly two seconds at the usual rate
	if u.node.Small() || !u.node.Narrow || !u.player.Admitted() || !u.parent.Ahead(ample) {
		return 0
	}
	return time.Second
}

// AtRisk reports whether a viewer that has played may well lose a second that the origin has sent.
func (u *Upstream) AtRisk(now unit.Instant) bool {
	inHand := u.player.InHand(now)
	fed := now.Sub(u.parent.ProgressAt) < tuning.StarvedAfter
	expected := playout.MostInHand - u.outlook.expected(now, u.player.Lateness(now), fed)
	switch {
	case !u.player.Admitted() || u.player.Clock.Now(now) == 0 && !u.state.Rests():
		return false
	case u.state.Rests() || u.state.Pressed() && u.state.Intent() == wire.Need:
		return true
	case u.line.Shortfall.Suspect():
		return inHand < tuning.ChokedRisk
	case u.parent.Link == nil || u.finder.CutOff():
		return inHand < tuning.CutOffRisk
	case fed && u.node.LateLikeAll(playout.MostInHand-inHand): // the small picture would take the upload with which all catch up
		return false
	case fed && u.FillsNarrowLine(now): // the small picture would take the little that the line has to catch up with
		return inHand < tuning.NarrowRisk
	case fed:
		return inHand < tuning.CutOffRisk && expected < tuning.Spent
	case u.streamGoesOn(now):
		return inHand < tuning.EnoughToJoin
	}
	// The origin may have stopped, and then the whole audience is as late. So it is spread out, as its questions are.
	share := float64(u.node.ID.Tag()%1024) / 1024
	return inHand < tuning.EnoughToJoin-time.Duration(share*float64(u.node.Position.Audience)/tuning.CrowdRate*float64(time.Second))
}

// streamGoesOn reports whether there is any sign that the origin has signed slices which the viewer lacks.
func (u *Upstream) streamGoesOn(now unit.Instant) bool {
	bulletin, tip := &u.node.Bulletins.Newest, u.node.Store.Tip()
	return now.Sub(u.parent.NewSliceAt) < tuning.StarvedAfter || u.finder.Outpaced() ||
		tip != nil && bulletin.Run == tip.Run && bulletin.Time.Sub(tip.Time) > time.Second
}
