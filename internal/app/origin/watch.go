package origin

import (
	"context"
	"fmt"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/health"
)

const (
	alarmFor = 30 * time.Second
	// In a large audience somebody is always behind. From these shares on, the warning is degraded and critical.
	someBehind, manyBehind = 0.01, 0.1
	// settleSeconds is how long after a start returning peers may show numbers from the last run.
	settleSeconds = 15
)

var (
	alreadyEnded = health.Warning{
		Code: "ended", Severity: health.Notice,
		Text:   "This broadcast was ended, so it takes no stream. The archive still works.",
		Advice: "To broadcast on the same link again, restart with --reopen.",
	}
	twoSources = health.Warning{
		Code: "two-sources", Severity: health.Degraded,
		Text:   "Two sources were sending at once. The newest POST /source is on air.",
		Advice: "Stop the one that should not be sending.",
	}
	twoOrigins = health.Warning{
		Code: "two-origins", Severity: health.Critical,
		Text:   "Viewers hold chunks that this origin did not make: another origin is running with the same key.",
		Advice: "Stop one of them.",
	}
)

// watcher returns what looks at the figures each second, for the console and for alarms.
func (o *origin) watcher() func(context.Context, peer.Status) {
	var jumps, seconds int
	return func(_ context.Context, p peer.Status) {
		s := httpapi.StatusOf(p)
		if audience := s.Origin.Audience; audience != nil {
			o.history.add(sampleOf(s))
			warnOfAudience(o.Health, *audience)
		}
		o.source.drops.check(time.Now(), p.Origin.DroppedChunks)
		if seconds++; seconds > settleSeconds && p.Origin.Jumps > jumps {
			o.Health.RaiseFor(twoOrigins, alarmFor)
		}
		jumps = p.Origin.Jumps
	}
}

func warnOfAudience(warnings *health.Set, a httpapi.Audience) {
	admitted := a.Watching + a.Behind
	behind := health.Warning{
		Code: "viewers-behind", Severity: health.Critical,
		Text: fmt.Sprintf("Viewers who are behind or cut off: %d of %d.", a.Behind, admitted),
		Advice: "If it lasts, check the origin's internet connection and stop other uploads on it. " +
			"If there are no spare slots, have volunteers with fast connections start watching.",
	}
	if float64(a.Behind) < someBehind*float64(admitted) {
		behind.Severity, behind.Advice = health.Notice, "So few usually have trouble with their own connections. There is nothing to do."
	} else if float64(a.Behind) < manyBehind*float64(admitted) {
		behind.Severity = health.Degraded
	}
	warnings.RaiseIf(a.Behind > 0, behind)
	warnings.RaiseIf(a.Queue > 0, health.Warning{
		Code: "viewers-queued", Severity: health.Degraded,
		Text:   fmt.Sprintf("People waiting in the queue: %d. There is no room for them yet, and those watching keep their picture.", a.Queue),
		Advice: "Have volunteers with fast connections start watching. Each makes room for several more.",
	})
}

// noteEnded replaces the warnings about the source and the audience, whose advice no longer applies.
func (o *origin) noteEnded() {
	for _, prefix := range []string{"encoder-", "viewers-", dropWarning, twoSources.Code} {
		o.Health.Mute(prefix)
	}
	o.Health.Raise(alreadyEnded)
}

// countLosses tells the archive of the seconds that it never got, and keeps their count across restarts.
func (o *origin) countLosses(keep *archive.Origin) {
	earlier := o.record.current().Losses
	keep.CountLosses(earlier, 0)
	o.EachSecond(func(_ context.Context, p peer.Status) {
		if total := keep.CountLosses(earlier, p.Origin.DroppedChunks); total != o.record.current().Losses {
			o.record.update(func(s *recordState) { s.Losses = total })
		}
	})
}
