package director

// What the console says when the two origins have decided differently, or still may.

import (
	"fmt"
	"strings"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// subjects names the kinds of decision that controls make.
var subjects = map[decision.Key]string{
	titleKey: "the title", startsKey: "the countdown", announcementKey: "the announcement", cutKey: "the cut",
	decision.Rate: "the rate", decision.End: "the end", markerKind: "a marker", telescopeKind: "a telescope", phonesKey: "phones that relay",
	decision.Expected: "the expected audience",
}

func (d *Director) showDisagreements(now unit.Instant) {
	d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { d.endUntold.Store(node.EndUntold()) })
	var names []string
	for _, kind := range d.Decisions().Conflicts(now) {
		if name := subjects[decision.Key(kind)]; name != "" {
			names = append(names, name)
		}
	}
	d.cfg.Health.RaiseIf(len(names) > 0, health.Warning{
		Code: "decided-twice", Severity: health.Notice,
		Text:   fmt.Sprintf("The two origins were given different decisions about %s. The one with the later date now holds at both.", strings.Join(names, " and ")),
		Advice: "Check that it is the one you want.",
	})
}
