package origin

import (
	"strconv"
	"time"

	"umbra/internal/app/fleet"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

var alreadyEnded = health.Warning{
	Code: "ended", Severity: health.Notice,
	Text:   "This broadcast was ended, so it takes no stream. The archive still works.",
	Advice: "To broadcast on the same link again, press \"Go on air again\" on the console, or add --reopen at a restart.",
}

// reopenFlagKey has a value while the origin that it names has a --reopen which has been used.
func (o *origin) reopenFlagKey() decision.Key {
	return decision.KeyOf("reopen-flag", strconv.FormatBool(o.isBackup))
}

const flagUsed = "used"

// otherAnswersIn is how long an origin waits for the other to say whether its --reopen is new.
const otherAnswersIn = time.Minute

// reopening is a --reopen that the data folder has not seen before. The folder may have only the key, or be a copy or a snapshot, and
// have missed its use too. So at first it gives way to any end that the folder lacks. origin.applying guards it.
type reopening struct {
	at      unit.Instant // the start, or zero once it is settled
	waitFor time.Time    // the other origin's word
	// seemsOwn says that nothing shows the folder to be old, so that the wait ends once its peers have been heard. heard says that they have.
	seemsOwn, heard bool
	stored          decision.Decision // what the data folder said of the flag
}

// reopens reports whether --reopen applies, which is only at the start at which it is new. A service
// manager repeats the same command for ever, and that must not undo an end that came after it.
func (o *origin) reopens() bool {
	last, reopen := o.record.current(), o.cfg.Reopen
	r := &o.reopening
	if last.Reopening != 0 {
		*r = reopening{at: last.Reopening, waitFor: time.Now().Add(otherAnswersIn)}
	}
	if reopen == last.ReopenUsed {
		if reopen && last.Ended {
			o.Log.Warn("the broadcast stays ended, because it was ended after --reopen was first given")
		}
		return false
	}
	if reopen && o.cfg.Backup != nil && (o.recordLost || archive.Restored(o.Dir.Path)) {
		o.Log.Warn("--reopen does nothing at a folder's first start with --backup, since the command may be that of an origin which has used it: reopen on the console")
		o.record.update(func(s *recordState) { s.ReopenUsed = true })
		return false
	}
	if reopen {
		*r = reopening{at: unit.Instant(o.Hooks.Wall(time.Now()).UnixNano()), waitFor: time.Now().Add(otherAnswersIn)}
		r.seemsOwn = !o.recordLost && !archive.Restored(o.Dir.Path)
	}
	r.stored = o.director.Decisions().Get(o.reopenFlagKey())
	o.record.update(func(s *recordState) { s.ReopenUsed, s.Reopening = reopen, r.at })
	return reopen
}

// settleReopen lets a --reopen that proves to be new take back any end from before the start. It then shares that the flag is used.
func (o *origin) settleReopen(s peer.Status) {
	r, pair := &o.reopening, s.Origin.Pair
	// While the gate is shut, the origin has yet to hear from those who would know the flag, however long that takes.
	waits := time.Now().Before(r.waitFor) || o.hold.isShut()
	// The director reads the log after this call, so the next one has what the peers have brought.
	heard := r.heard
	r.heard = r.at != 0 && r.seemsOwn && o.hold.isOpen() && o.keep.HeardKnownPeers()
	switch set, want := o.director.Decisions(), map[bool]string{true: flagUsed}[o.cfg.Reopen]; {
	case r.at == 0:
		if set.Get(o.reopenFlagKey()).Value != want {
			o.director.Merge(set.Next(s.OriginNow, o.reopenFlagKey(), want))
		}
	case waits && o.toldFlagIsOld(set):
		r.at = 0
	case !waits || heard:
		o.director.ReopenAt(r.at)
		r.at = 0
	case pair != nil && pair.Other != nil && pair.Other.Present:
		o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
			if !node.Untold(now) { // so the node has weighed the other's end
				r.at = 0
			}
		})
	}
	if r.at == 0 && o.record.current().Reopening != 0 {
		o.record.update(func(s *recordState) { s.Reopening = 0 })
	}
}

// toldFlagIsOld reports whether the keepers or the other origin have said, since the start, that --reopen was used before.
func (o *origin) toldFlagIsOld(set decision.Set) bool {
	flag := set.Get(o.reopenFlagKey())
	return flag.Value == flagUsed && flag != o.reopening.stored
}

// showEnded puts a notice in place of the warnings about the source and the audience, whose advice does not apply after the end.
func (o *origin) showEnded(ended bool) {
	for _, prefix := range []string{"encoder-", "viewers-", "small-thinned", fleet.WarningPrefix, "origin-unreached", dropWarning, twoSources.Code} {
		if o.Health.Unmute(prefix); ended {
			o.Health.Mute(prefix)
		}
	}
	o.Health.RaiseIf(ended, alreadyEnded)
}
