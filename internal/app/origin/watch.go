package origin

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/base/health"
	"umbra/internal/stream/playout"
)

const (
	alarmFor = 30 * time.Second
	// settleSeconds is how long after a start returning peers may show numbers from the last run.
	settleSeconds = 15
	// unreachedSeconds gives the peers of an earlier run time to come back.
	unreachedSeconds = 3
)

var (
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
	crowd := audienceWatch{health: o.Health}
	pair := pairWatch{origin: o, outOfStep: time.Now()}
	return func(_ context.Context, p peer.Status) {
		s := httpapi.StatusOf(p)
		pair.look(p.Origin.Pair, p.State == playout.Live)
		standsBy := p.Origin.Pair != nil && !p.Origin.Pair.Acting
		if standsBy {
			crowd.look(httpapi.Audience{}, 0) // the other origin's console tells of the audience
		}
		o.showSwitches(!standsBy)
		crowd.noteSource(p.State == playout.Live, p.Origin.DroppedChunks)
		var onSmall int
		if audience := s.Origin.Audience; audience != nil {
			onSmall = audience.Small
			o.history.add(sampleOf(s))
			crowd.look(*audience, s.Origin.Spare)
		}
		o.small.Look(standsBy, onSmall)
		o.warnIfUnreached(!p.Origin.Reached && !o.hidden() && !standsBy && seconds >= unreachedSeconds)
		o.Health.RaiseIf(len(p.Origin.Outdated) > 0, outdatedPrograms(p.Origin.Outdated))
		o.warnOfOtherLink(p.Origin.OtherLink, p.Audience > 0)
		o.source.drops.check(time.Now(), p.Origin.DroppedChunks)
		if seconds++; seconds > settleSeconds && p.Origin.Jumps > jumps {
			o.Health.RaiseFor(twoOrigins, alarmFor)
		}
		jumps = p.Origin.Jumps
	}
}

// warnOfOtherLink tells an operator who may have started the origin in the wrong folder, and so begun a new broadcast.
func (o *origin) warnOfOtherLink(callers []netip.AddrPort, hasAudience bool) {
	const code = "other-link"
	if len(callers) == 0 {
		o.Health.Clear(code)
		return
	}
	folder, _ := filepath.Abs(o.Dir.Path) // this fails only if the folder cannot be opened either
	w := health.Warning{
		Code: code, Severity: health.Degraded,
		Text: fmt.Sprintf("Viewers or keepers are calling with the link of another broadcast, and get no picture here. This origin's link comes from the key in %s.", folder),
		Advice: "If you have published another link, stop this origin, and start it with --data and the folder that has that link's origin.key. " +
			"During a rehearsal, or just after one, nothing is wrong.",
	}
	if hasAudience {
		w.Severity = health.Notice
	}
	o.Health.Raise(w)
}

// warnIfUnreached says that the link may not work. The origin cannot try its own port from outside, so a first visitor is the only proof.
func (o *origin) warnIfUnreached(unreached bool) {
	advertised := len(o.cfg.Advertise) > 0
	w := health.Warning{
		Code: "origin-unreached", Severity: health.Notice,
		Text: fmt.Sprintf("Nobody has reached the origin at %v yet, so the link is not known to work.", o.Link.Origins[0]),
		Advice: fmt.Sprintf("Try the link from another network. If that fails, forward UDP to port %d of this computer, and open that port in its firewall.",
			o.Socket.Addr().Port()),
	}
	if advertised {
		w.Severity = health.Degraded
	}
	o.Health.RaiseIf(unreached && (advertised || !o.Socket.Addr().Addr().IsLoopback()), w)
}
