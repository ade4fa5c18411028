package building

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// A late picture counts as catching up if it has gained one part in leastGain of the last paceWindow.
const (
	paceWindow = time.Second
	leastGain  = 20
)

// feed is how one picture reaches a screen.
type feed struct {
	from Receiver // nil while the process is not in that tree
	Reception
	outsideAt unit.Instant // when the picture last came well from outside

	// The present window began at pacedAt, when spentThen was spent.
	pacedAt   unit.Instant
	spentThen time.Duration
	gains     bool // in the last window
}

func (f *feed) read(now unit.Instant) {
	f.Reception = f.from.Reception(now)
	if passed := now.Sub(f.pacedAt); passed >= paceWindow {
		f.gains = f.spentThen-f.Spent > passed/leastGain
		f.pacedAt, f.spentThen = now, f.Spent
	}
}

// sound reports whether the picture arrives as it should. A weak link brings a steady trickle, which is always late and never catches up.
func (f *feed) sound() bool {
	return f.Healthy && (playout.MostInHand-f.Spent >= tuning.Low || f.gains)
}
