package tree

import (
	"time"

	"umbra/internal/unit"
	"umbra/internal/wire"
)

// A candidate on trial sends the whole stream while the parent still does. If
// every candidate is too far behind the parent, one trial would follow another,
// and the viewer would take twice its share of the crowd's upload. So after
// maxRepeated of failed trials it waits for trialPause.
const (
	maxRepeated = 3 * trialTime
	trialPause  = 2 * time.Second
)

// trialFailed ends the trial of a candidate that is still sending.
func (n *Node) trialFailed(now unit.Instant, s *search, a *attempt) {
	if a.granted.Sub(s.repeatedAt) >= trialPause {
		s.repeated = 0
	}
	s.repeated, s.repeatedAt = s.repeated+now.Sub(a.granted), now
	// Closing the lane sends another Bye. A candidate that missed both would send on until it timed out.
	n.send(now, a.conn, &wire.Bye{})
}

// pausesTrials is false as soon as the parent stops delivering, so the pause delays no rescue.
func (n *Node) pausesTrials(now unit.Instant, s *search) bool {
	return s.repeated >= maxRepeated && now.Sub(s.repeatedAt) < trialPause &&
		n.up.parent != nil && now.Sub(n.up.progressAt) < n.tuning.Silence
}
