package origin

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

const (
	// In a large audience somebody always has trouble. From these shares on, a warning is degraded and critical.
	someShare, manyShare = 0.01, 0.1
	// A crowd that arrives at once waits for a moment, and the count shows that for 5 s more.
	// So a queue beside spare slots is reported only once it has stood for this many seconds.
	standingQueue = 9
	// A queue that the spare slots could not take is reported sooner.
	fullQueue = 2
	// A second that the origin did not send shows in the viewers' figures for this many seconds: until they give it up, count it, and it leaves the recent ones.
	unsentShowsFor = int(playout.MaxLag/time.Second) + tuning.CountSeconds + census.RecentSeconds
)

// audienceWatch raises the warnings about the audience. It takes one look a second.
type audienceWatch struct {
	health          *health.Set
	queued, tooFull int // how many looks in a row saw a queue, and one longer than the spare slots
	dropped         int // the chunks that the origin had dropped at the last look
	wasLive         bool
	unsentFor       int // for how many more looks the viewers' trouble may be that the origin had nothing to send
}

// noteSource takes whether the origin has a picture now, and how many chunks it has dropped.
func (w *audienceWatch) noteSource(live bool, dropped int) {
	w.unsentFor = max(0, w.unsentFor-1)
	if w.wasLive && !live || dropped > w.dropped {
		w.unsentFor = unsentShowsFor
	}
	w.wasLive, w.dropped = w.wasLive || live, dropped
}

func (w *audienceWatch) look(a httpapi.Audience, spare int) {
	needRoom := a.Queue - a.QueueTooSlow
	w.queued, w.tooFull = streak(w.queued, a.Queue > 0), streak(w.tooFull, needRoom > spare)
	queue := health.Warning{
		Code: "viewers-queued", Severity: health.Degraded,
		Text:   fmt.Sprintf("People waiting in the queue: %d. There is no room for them yet.", needRoom),
		Advice: a.Capacity.Text + " Volunteers with fast connections also make room, by watching.",
	}
	if needRoom <= spare {
		queue.Text = fmt.Sprintf("People waiting for their first picture: %d, though there are %d spare slots.", a.Queue, spare)
		queue.Advice = "They may be unable to reach those slots, or their connections may be too slow. A volunteer's server with 'umbra relay' can be reached by everyone."
	}
	if a.Small > 0 {
		queue = darkQueue(a)
	}
	waiting := w.queued >= standingQueue || w.tooFull >= fullQueue
	w.health.RaiseIf(waiting, queue)

	admitted := a.Watching + a.Small + a.Behind
	w.health.RaiseIf(a.Behind > 0, w.troubleWarning("viewers-behind", float64(a.Behind)/float64(max(admitted, 1)),
		fmt.Sprintf("Viewers who are behind or cut off: %d of %d.", a.Behind, admitted)))
	w.health.RaiseIf(a.GapShare >= someShare, w.troubleWarning("viewers-losing", a.GapShare,
		fmt.Sprintf("Viewers of the full picture lost %.0f%% of the last %d seconds.", 100*a.GapShare, census.RecentSeconds)))
}

// darkQueue is about those who have no picture while others have the small one. Waiting on the small picture is normal, and raises no warning.
func darkQueue(a httpapi.Audience) health.Warning {
	everybody := a.Watching + a.Small + a.Behind + a.Queue
	w := health.Warning{
		Code: "viewers-queued", Severity: severityOf(float64(a.Queue) / float64(everybody)),
		Text:   fmt.Sprintf("People waiting in the queue with no picture, not even the small one: %d of %d.", a.Queue, everybody),
		Advice: "If it lasts, run 'umbra relay' on more servers, which everybody can reach, or lower the stream's rate.",
	}
	if w.Severity == health.Notice {
		w.Advice = "So few have usually just come. There is nothing to do."
	}
	return w
}

// severityOf returns that of a trouble which a share of the audience has.
func severityOf(share float64) health.Severity {
	switch {
	case share < someShare:
		return health.Notice
	case share < manyShare:
		return health.Degraded
	}
	return health.Critical
}

func streak(count int, holds bool) int {
	if holds {
		return count + 1
	}
	return 0
}

// troubleWarning is about a share of the viewers who have been admitted.
func (w *audienceWatch) troubleWarning(code string, share float64, text string) health.Warning {
	warning := health.Warning{
		Code: code, Severity: severityOf(share), Text: text,
		Advice: "If it lasts, check the origin's internet connection and stop other uploads on it. " +
			"If there are no spare slots, have volunteers with fast connections start watching.",
	}
	switch {
	case warning.Severity == health.Notice:
		warning.Advice = "So few usually have trouble with their own connections. There is nothing to do."
	case w.unsentFor > 0:
		warning.Advice = "The origin has lately had no picture that it could send. Look at the encoder first."
	}
	return warning
}

func outdatedPrograms(addrs []netip.AddrPort) health.Warning {
	var list []string
	for _, addr := range addrs {
		list = append(list, addr.String())
	}
	return health.Warning{
		Code: "outdated-programs", Severity: health.Degraded,
		Text:   fmt.Sprintf("Viewers or keepers with another version of umbra are turned away, and are not counted. The latest are at %s.", strings.Join(list, ", ")),
		Advice: "Ask their owners to install the version that this origin runs. Their data folders keep working.",
	}
}
