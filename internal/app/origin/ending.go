package origin

import (
	"strconv"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
)

var alreadyEnded = health.Warning{
	Code: "ended", Severity: health.Notice,
	Text:   "This broadcast was ended, so it takes no stream. The archive still works.",
	Advice: "To broadcast on the same link again, press \"Go on air again\" on the console, or add --reopen at a restart.",
}

// reopenFlagKey has a value while the origin that it names has a --reopen which has been used.
func (o *origin) reopenFlagKey() decision.Key {
	return decision.KeyOf("reopen-flag", strconv.FormatBool(o.cfg.Backup != nil))
}

const flagUsed = "used"

// reopens reports whether --reopen applies, which is only at the start at which it is new. A service
// manager repeats the same command for ever, and that must not undo an end that came after it.
// A folder that does not know of the end, or is a copy, may not know of the flag's use either. Then only the other origin can tell.
func (o *origin) reopens() bool {
	last, reopen := o.record.current(), o.cfg.Reopen
	if reopen == last.ReopenUsed {
		if reopen && last.Ended {
			o.Log.Warn("the broadcast stays ended, because it was ended after --reopen was first given")
		}
		return false
	}
	o.record.update(func(s *recordState) { s.ReopenUsed = reopen })
	if reopen && !o.FreshKey && (!last.Ended || archive.Restored(o.Dir.Path)) {
		o.director.unsureReopen.Store(o.Hooks.Wall(time.Now()).UnixNano())
		o.Log.Info("this data folder cannot show that --reopen is new, so an end holds unless the other origin can; the console can reopen")
		return false
	}
	return reopen
}

// settleReopen lets a --reopen that proves to be new take back an end from before the start. It then shares that the flag is used.
func (o *origin) settleReopen(s peer.Status) {
	if started := unit.Instant(o.director.unsureReopen.Load()); started != 0 {
		if pair := s.Origin.Pair; pair == nil || pair.Other == nil || !pair.Other.Present {
			return
		}
		o.Peer.DoOrigin(func(node *tree.Broadcaster, now unit.Instant) {
			if node.Untold(now) {
				return
			}
			o.director.unsureReopen.Store(0)
			set := o.director.decisions()
			if ended, _ := set.Ended(); ended && set.Get(decision.End).At < started && set.Get(o.reopenFlagKey()).Value == "" {
				node.SetEnded(now, false)
			}
		})
		return
	}
	if set, want := o.director.decisions(), map[bool]string{true: flagUsed}[o.cfg.Reopen]; set.Get(o.reopenFlagKey()).Value != want {
		o.merge(set.Next(s.OriginNow, o.reopenFlagKey(), want))
	}
}

// setEnded carries out the operator's decision. It then waits up to slowWrite for the disk to record
// that, so that a restart does not undo it. If the disk fails, the record raises a warning.
func (o *origin) setEnded(ended bool) {
	o.Peer.DoOrigin(func(node *tree.Broadcaster, now unit.Instant) {
		o.director.endingHere = true
		node.SetEnded(now, ended)
		o.director.endingHere = false
	})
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
