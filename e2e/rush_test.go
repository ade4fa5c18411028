//go:build unix

package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"umbra/internal/app/httpapi"
)

func (n *node) expecting() (word httpapi.Expecting) {
	var s struct{ Directing httpapi.Directing }
	if n.getJSON("/status", &s); s.Directing.Expecting != nil {
		word = *s.Directing.Expecting
	}
	return word
}

func TestTheExpectedAudienceOutlastsARestartAndATakeover(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	first.stop()
	first = first.startAgain("--expect", "12,000", "--expect-at", "in 20 min")
	word := first.expecting()
	if ahead := time.Until(time.UnixMilli(word.AtMS)); word.Viewers != 12000 || ahead < 15*time.Minute || ahead > 20*time.Minute {
		t.Fatalf("the origin expects %+v", word)
	}
	first.stop()
	first = first.startAgain("--expect", "12,000", "--expect-at", "in 20 min")
	eventually(t, "both origins to keep the first time", func() bool { return first.expecting() == word && backup.expecting() == word })

	first.refuses("expect", `{"viewers":"lots"}`, http.StatusBadRequest, "not a number of viewers")
	first.refuses("expect", `{"viewers":500,"at":"teatime"}`, http.StatusBadRequest, "not a time")
	first.refuses("expect", `{"viewers":500,"at":"2001-06-21 12:00"}`, http.StatusBadRequest, "has passed")
	if backup.pair().Acting {
		first, backup = backup, first
	}
	console := openPage(t, first.ownPage())
	console.waitText("expect-state", "Room will be kept from")
	eval[any](console, `document.getElementById("expect-viewers").value = "1.5 million"`)
	console.enter("expect-at", "2127-08-02 12:05 +02:00")
	console.waitText("expect-result", "Saved")
	first.stop()
	backup.waitActing(true)
	if word := backup.expecting(); word.Viewers != 1_500_000 || word.AtMS != time.Date(2127, 8, 2, 10, 5, 0, 0, time.UTC).UnixMilli() {
		t.Errorf("the backup expects %+v", word)
	}
	backup.control("expect", `{}`, http.StatusNoContent)
	if word := backup.expecting(); word.Viewers != 0 {
		t.Errorf("the word was taken back, and the backup expects %+v", word)
	}
}

func TestAnOriginSaysThatTheTimeOfItsExpectedAudienceHasPassed(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--expect", "12k", "--expect-at", "2001-06-21 12:00")
	eventually(t, "a warning", func() bool { return strings.Contains(origin.stderr.String(), "--expect-at has passed") })
}

func TestAPageKeepsItsPlaceThroughAReloadWhileOthersWait(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	n := serveSite(t, origin.Link)
	p := openPrepared(t, n.HTTP, `localStorage.setItem("umbra-relay", "off"); addEventListener("umbra-status", (event) => (window.last = event.detail))`)
	isLive := func() bool { return eval[bool](p, `!window.old && window.last?.state === "live"`) }
	eventually(t, "the page to play", isLive)
	waiter := startViewer(t, origin.Link, "--max-upload", "100kbps")
	waiter.waitState("queued")

	eval[any](p, `window.old = true`)
	run(p, chromedp.Reload())
	eventually(t, "the page to play again", isLive)

	// A tab that is opened from this one starts with a copy of its storage, as a duplicate does.
	eval[any](p, `void (window.copy = open(location.href))`)
	eventually(t, "the second tab to start as a viewer of its own", func() bool {
		return eval[bool](p, `copy.addEventListener("umbra-status", (event) => (window.other = event.detail)), !!window.other && other.peer !== last.peer && other.state !== "joining"`)
	})
	if s := waiter.status(); s.State != "queued" || !isLive() {
		t.Errorf("the viewer that waited is %s, and the first tab is %s", s.State, eval[string](p, "last.state"))
	}
}
