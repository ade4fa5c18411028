package admission

import (
	"time"

	"umbra/internal/tuning"
)

// served follows whether an origin can leave its crowd to the servers. It then spends less on messages, since all that they take beyond
// its reserve makes the whole tree late. After a restart or an outage everybody calls at once, and servers have yet to enlist.
// So it counts on those in its link until others have been asking for longer than enlisting takes.
type served struct {
	alone time.Duration // for which it has had questions since a server last enlisted
	asked bool          // in this round
	crowd bool          // the audience has been large enough to be assigned to servers
}

// enlisted notes a server. It takes over no questions from a small audience, which relies on the origin for its directory.
func (s *served) enlisted(audience uint32) {
	if s.crowd = s.crowd || audience >= tuning.ViewersPerServer; s.crowd {
		s.alone = 0
	}
}

// round reports whether servers can be counted on.
func (s *served) round(since time.Duration) bool {
	if s.asked {
		s.alone, s.asked = s.alone+min(since, tuning.SlowRound), false
	}
	return s.alone <= tuning.EnlistedFor
}
