package invariant

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

const (
	// A question that goes unanswered stands for openLasts. It is repeated ever more seldom, up to LastRetry.
	openLasts = tuning.LastRetry + tuning.OrphanRetry
	// After an answer, or the parent's last word, the next request is due within answeredLasts.
	answeredLasts = 2 * tuning.OrphanRetry
	// maxQuestions is how many of the newest are remembered.
	maxQuestions = 4
)

// asking is what a Watch knows of the node's own search for a parent.
type asking struct {
	node      Node // as of the last step
	steppedAt unit.Instant
	until     unit.Instant // the node need not ask before this
	open      []question   // for a place, with no answer yet

	attach   *wire.Attach // a request for the stream that it has sent in this step
	asViewer bool         // it has asked as one who has been watching
}

type question struct {
	nonce uint64
	at    unit.Instant
}

func (a *asking) excuse(until unit.Instant) { a.until = max(a.until, until) }

// heard takes a packet that the node is about to get.
func (a *asking) heard(now unit.Instant, p *wire.Packet) {
	switch m := p.Msg.(type) {
	case nil, *wire.Heartbeat:
		a.until = now.Add(answeredLasts)
	case *wire.Welcome:
		if i := slices.IndexFunc(a.open, func(q question) bool { return q.nonce == m.Nonce }); i >= 0 {
			a.open = slices.Delete(a.open, i, i+1)
			a.excuse(now.Add(m.Retry + answeredLasts))
		}
		if len(m.Servers) > 0 { // it now spares the origin, and asks its servers ever more seldom
			a.excuse(now.Add(openLasts))
		}
	}
}

// said takes a packet that the node has sent.
func (a *asking) said(now unit.Instant, p *wire.Packet) {
	switch m := p.Msg.(type) {
	case *wire.Ask:
		if m.Purpose == wire.ToReattach || m.Purpose == wire.ToJoin {
			a.open = bounded.Push(a.open, question{m.Nonce, now}, maxQuestions)
		}
	case *wire.Attach:
		if m.Intent.Feeds() {
			a.attach = m
			a.excuse(now.Add(answeredLasts))
		}
	case *wire.Indoors: // its building finds it a parent
		a.excuse(now.Add(answeredLasts))
	}
}

// expires returns when the last of the node's requests does.
func (a *asking) expires() unit.Instant {
	if len(a.open) == 0 {
		return a.until
	}
	return max(a.until, a.open[len(a.open)-1].at.Add(openLasts))
}

// judgeAsking holds that an orphan which hears no parent has a request out. While the small picture's node has a parent or looks
// for one, that tree's waitlist asks for the full one. A large audience is not judged, because its orphans hold their questions back on purpose.
func (w *Watch) judgeAsking(now unit.Instant, node Node) {
	a := &w.asking
	if now.Sub(a.steppedAt) > time.Second { // the process was paused, or is new
		a.excuse(now.Add(openLasts))
	}
	if a.node, a.steppedAt = node, now; now <= a.expires() || w.quitting || !w.small && w.counterpart != nil && now <= w.counterpart.asking.expires() {
		return
	}
	if s := node.Status(now); s.Place == state.Orphaned && !s.Outdated && s.Audience < tuning.SmallAudience && !w.keptOffLine(now) {
		w.breach(OrphanIdle, "it hears no parent, and its last request for one has expired")
	}
	a.excuse(now.Add(openLasts))
}

// keptOffLine reports whether the screen shares a copy with others, or has found their line full. Its building then says when it may ask.
func (w *Watch) keptOffLine(now unit.Instant) bool {
	full := w
	if w.small {
		full = w.counterpart
	}
	indoors := full.asking.node.Status(now).Indoors
	return indoors.Crowded || indoors.Screens > 1
}

// judgeStanding holds that a viewer's standing never falls. A node that has asked as a viewer does not ask as a joiner
// again, and nor does the small picture's node of a process that has played the full one.
func (w *Watch) judgeStanding(now unit.Instant, m *wire.Attach) {
	switch a := &w.asking; {
	case !m.Newcomer:
		a.asViewer = true
	case a.asViewer:
		if a.asViewer = false; a.node.Status(now).Origin.Pair == nil { // an origin is a new viewer each time that it stands by
			w.breach(StandingFell, "it asked as a joiner, after it had asked as a viewer")
		}
	case w.small && w.counterpart.asking.node != nil:
		if full := w.counterpart.asking.node.Status(now); full.Counters.Chunks > 0 {
			w.breach(StandingFell, "it asked for the small picture as a joiner, after it had played the full one")
		}
	}
}
