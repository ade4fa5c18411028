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

// reopens reports whether --reopen applies, which is only at the start at which it is new. A service
// manager repeats the same command for ever, and that must not undo an end that came after it.
func (o *origin) reopens() bool {
	last, reopen := o.record.current(), o.cfg.Reopen
	if reopen != last.ReopenUsed {
		o.record.update(func(s *recordState) { s.ReopenUsed = reopen })
		return reopen
	}
	if reopen && last.Ended {
		o.Log.Warn("the broadcast stays ended, because it was ended after --reopen was first given")
	}
	return false
}

// setEnded carries out the operator's decision. It then waits up to slowWrite for the disk to record
// that, so that a restart does not undo it. If the disk fails, the record raises a warning.
func (o *origin) setEnded(ended bool) {
	o.Peer.DoOrigin(func(node *tree.Broadcaster, now unit.Instant) { node.SetEnded(now, ended) })
	o.Log.Info(map[bool]string{true: "the operator ended the broadcast", false: "the operator reopened the broadcast"}[ended])
	select {
	case <-o.record.update(func(*recordState) {}):
	case <-time.After(slowWrite):
	}
	o.awaitOtherOrigin()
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
