// Package rest takes a viewer whose line cannot carry the stream out of the tree, so that somebody else can have its slot.
// It tries again ever more seldom.
package rest

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

const (
	// Earlier rests are forgotten once the line has carried the stream for recoveredAfter.
	recoveredAfter = 30 * time.Second
	// A line that was sound for that long is likely to recover, so its rests last at most one part in sagPart of the time since it gave up.
	sagPart = 4
	// A viewer that can play the small picture rests for at least awaitWidthFor, unless that shows sooner that its line may be wide.
	awaitWidthFor = 6 * time.Second
	// While the small picture shows the line to be too narrow, the viewer tries only every narrowRest, in case that is mistaken.
	narrowRest = 5 * time.Minute
)

// restLengths are those of the first rests, and the last is that of all later ones. The first is short, because the parent may have been at fault.
var restLengths = [...]time.Duration{time.Second, 10 * time.Second, 2 * time.Minute}

// Finder starts and ends the viewer's searches.
type Finder interface {
	Rest(now unit.Instant)
	Join(now unit.Instant)
	Rescue(now unit.Instant)
	StepOut(now unit.Instant) (keeper wire.Contact)
	Return(now unit.Instant, last wire.Contact)
}

// Config is what a Rest works with.
type Config struct {
	Node   *local.Node
	Player *playout.Player
	Down   *downstream.Downstream
	State  *state.Machine
	Line   *line.Line
	Parent *parent.Parent
	Finder Finder
}

// Rest decides when a viewer rests, and for how long.
type Rest struct {
	Config
	Counterpart *Rest      // the other picture's, or nil
	HasSmall    bool       // the viewer can play the small picture meanwhile
	Width       line.Width // as that shows it
	Forgone     bool       // the user wants no place in this tree

	began, until unit.Instant // of the last rest
	taken        int          // rests so far
	saggedAt     unit.Instant // when the viewer last gave up a line that had been sound, or zero
	// keepsClaim says that the viewer had played. Its line is only thought to be slow, so it comes back as an orphan.
	keepsClaim bool
	// keeper is the parent that keeps a slot until keptUntil, in case the user wants the picture back.
	keeper    wire.Contact
	keptUntil unit.Instant

	throttle throttle
}

// small returns the Rest of the process's node in the small picture's tree, or nil if it has none.
func (r *Rest) small() *Rest {
	if r.Node.Counterpart == nil {
		return nil
	}
	return r.Counterpart
}

// Round begins or ends a rest.
func (r *Rest) Round(now unit.Instant) {
	r.judgeTCP(now)
	switch {
	case r.Forgone:
		r.until, r.keepsClaim = now, false
		if keeper := r.Finder.StepOut(now); !keeper.ID.IsZero() {
			r.keeper, r.keptUntil = keeper, now.Add(tuning.MostAway)
		}
	case r.State.Is(state.Resting):
		if now >= r.ends() && !r.awaitsSmall(now) {
			r.end(now)
		}
	case r.State.Rests():
		r.State.ForgetRest()
	case r.Node.Small(): // there is no smaller picture to turn to, and the slot costs little
	case r.Parent.Link != nil && r.due(now) || r.HasSmall && r.dueForSmall(now):
		r.begin(now)
	case r.Line.Shortfall.Carried >= recoveredAfter:
		r.taken = 0
	}
}

func (r *Rest) begin(now unit.Instant) {
	r.began, r.keepsClaim = now, r.Player.Admitted()
	if r.Line.Shortfall.Carried >= recoveredAfter || r.HasSmall && r.Player.Admitted() && r.taken == 0 {
		r.saggedAt = now
	}
	if r.suspectThrottle(now) {
		r.taken = 0
	}
	r.until = now.Add(unit.Jitter(r.Node.Rand, r.length(now)))
	r.taken++
	r.Line.Shortfall.GaveUp()
	if small := r.small(); small != nil {
		small.Line.Shortfall.Forgive()
	}
	r.Finder.Rest(now)
}

func (r *Rest) end(now unit.Instant) {
	switch {
	case r.keepsClaim:
		r.Finder.Rescue(now)
	case now < r.keptUntil:
		r.Finder.Return(now, r.keeper)
	default:
		r.Finder.Join(now)
	}
	r.State.ForgetRest()
}

// ends returns when the present rest does.
func (r *Rest) ends() unit.Instant {
	switch {
	case !r.HasSmall || r.Width == line.MayBeWide:
		return r.until
	case r.Width == line.TooNarrow:
		return r.began.Add(narrowRest)
	}
	return max(r.until, r.began.Add(awaitWidthFor))
}

// awaitsSmall reports whether the small picture has yet to make up the time that the last try cost it. Another try would leave the viewer dark.
func (r *Rest) awaitsSmall(now unit.Instant) bool {
	small := r.small()
	needed := tuning.CutOffRisk
	switch {
	case small == nil:
		return false
	case r.Node.Conns.NAT.Traits().OverTCP: // any line seems wide there, and what a try has left in the connection takes seconds to pass
		needed = tuning.ChokedRisk
	case r.Width == line.MayBeWide && !small.Line.Shortfall.Strained(): // that is late for some reason further up
		return false
	}
	return small.Parent.Link != nil && small.Player.InHand(now) < needed && now.Sub(r.began) < recoveredAfter
}

// length returns how long the next rest lasts.
func (r *Rest) length(now unit.Instant) time.Duration {
	length := restLengths[min(r.taken, len(restLengths)-1)]
	if r.saggedAt == 0 {
		return length
	}
	if r.HasSmall { // each try delays the small picture
		return min(length, max(restLengths[1], now.Sub(r.saggedAt)/sagPart))
	}
	return min(length, max(restLengths[0], now.Sub(r.saggedAt)/sagPart))
}

// due reports whether the viewer is to give its place up. One that has played has more to lose than a joiner,
// so it waits until it is behind, and until a second sender has done no better than the first. One that is only trying again needs little evidence.
func (r *Rest) due(now unit.Instant) bool {
	short, player := &r.Line.Shortfall, r.Player
	switch {
	case player.Admitted() && !short.TooSlow:
		return short.ChokedAgain >= line.ChokedFor && player.State() == playout.Behind
	case !r.Down.Children.OnlyHeld():
		return false
	case short.TooSlow:
		return short.Suspect()
	}
	return short.Choked >= line.ChokedFor && player.InHand(now) < tuning.ChokedRest
}

// dueForSmall is due for a viewer that can play the small picture. A mistake costs it little, and each second in which the full one fills its line may be dark.
func (r *Rest) dueForSmall(now unit.Instant) bool {
	short := &r.Line.Shortfall
	switch {
	case r.Parent.Link == nil && r.Down.Children.Len() == 0 && r.Width == line.TooNarrow && (r.began == 0 || now.Sub(r.began) < narrowRest):
		return true
	case r.starvesSmall(now):
		return true
	case r.Player.Admitted() && !short.TooSlow:
		return short.Suspect() && (r.Width == line.TooNarrow || short.ChokedAgain > 0 && r.Player.InHand(now) < tuning.EnoughToJoin)
	}
	return short.Swamped && r.Down.Children.OnlyHeld()
}

// starvesSmall reports whether the full picture comes too slowly to be played, and the small one does not get through beside it.
// That needs no second sender and no sample of the small picture, and a viewer on a full line may get neither.
func (r *Rest) starvesSmall(now unit.Instant) bool {
	small := r.small()
	if small == nil || r.Parent.Link == nil || r.Line.Shortfall.Choked < line.ChokedFor || r.Player.InHand(now) >= tuning.ChokedRest {
		return false
	}
	if small.Parent.Link == nil { // the line may be too full for its requests
		return r.Player.State() == playout.Behind
	}
	return small.Parent.Trouble >= parent.Slow || small.Line.Shortfall.Choked > 0 || r.Player.State() == playout.Behind
}
