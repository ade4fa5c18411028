package origin

import (
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree"
)

var alreadyEnded = health.Warning{
	Code: "ended", Severity: health.Notice,
	Text:   "This broadcast was ended, so it takes no stream. The archive still works.",
	Advice: "To broadcast on the same link again, press \"Go on air again\" on the console, or add --reopen at a restart.",
}

// resumeOrStayEnded applies --reopen, but only at the start at which it is new. A service manager
// repeats the same command for ever, and that must not undo an end that came after it.
func (o *origin) resumeOrStayEnded() {
	last, reopen := o.record.current(), o.cfg.Reopen
	o.recordLost = !o.FreshKey && last == recordState{}
	if reopen != last.ReopenUsed {
		o.record.update(func(s *recordState) { s.ReopenUsed, s.Ended = reopen, s.Ended && !reopen })
		if reopen && !o.recordLost {
			o.record.setEnded(false, o.decisionTime())
		}
	} else if reopen && last.Ended {
		o.Log.Warn("the broadcast stays ended, because it was ended after --reopen was first given")
	}
	o.showEnded(o.record.ended())
}

// endLearner returns tree.OriginConfig.LearnEnd.
func (o *origin) endLearner() func(bool) {
	if o.FreshKey || o.record.ended() || o.recordLost && o.cfg.Reopen {
		return nil
	}
	return func(ended bool) { o.followDecision(ended, 0) }
}

// followDecision takes an end or a reopening that peers or the other origin have told of.
func (o *origin) followDecision(ended bool, at unit.Instant) {
	o.record.setEnded(ended, at)
	o.showEnded(ended)
}

// decisionTime dates a new decision: now, or just after the last one if the clock is behind that.
func (o *origin) decisionTime() unit.Instant {
	return max(unit.Instant(o.Hooks.Wall(time.Now()).UnixNano()), o.record.current().Decided+1)
}

// setEnded carries out the operator's decision. It first waits up to slowWrite for the disk to record
// that, so that a restart does not undo it. If the disk fails, it raises a warning and still goes ahead.
func (o *origin) setEnded(ended bool) {
	at := o.decisionTime()
	select {
	case <-o.record.setEnded(ended, at):
	case <-time.After(slowWrite):
	}
	o.Peer.DoOrigin(func(node *tree.Broadcaster, _ unit.Instant) { node.SetEnded(ended, at) })
	o.showEnded(ended)
	o.Log.Info(map[bool]string{true: "the operator ended the broadcast", false: "the operator reopened the broadcast"}[ended])
}

// showEnded puts a notice in place of the warnings about the source and the audience, whose advice does not apply after the end.
func (o *origin) showEnded(ended bool) {
	for _, prefix := range []string{"encoder-", "viewers-", "origin-unreached", dropWarning, twoSources.Code} {
		if o.Health.Unmute(prefix); ended {
			o.Health.Mute(prefix)
		}
	}
	o.Health.RaiseIf(ended, alreadyEnded)
}
