//go:build unix

package e2e

// Going back plays every second that somebody has, and calls one missing only once every holder has said so.

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"umbra/lab/clockstream"
	"umbra/lab/knownbug"
)

// playsFromFakes is a script that has the page's player go back to a second, with holders that have only the given seconds.
// It gives the seconds that the player gets, and what it said meanwhile. The keepers fail at their first few lists and segments.
const playsFromFakes = `import("/past/seconds.js").then(async ({Past}) => {
	const {own, kept, from, live, failedLists, failedSegments, unknownAtFirst} = %s, said = new Set();
	const secondsOf = (numbers) => numbers.map((seq) => ({seq, picture: "full", timeMs: seq * 1000, keyframe: true}));
	let [lists, segments] = [0, 0];
	const fail = () => { throw new Error("No keeper answers."); };
	const past = new Past({
		played: {seconds: async () => secondsOf(own), segment: async () => ({})},
		archived: {seconds: async () => (lists++ < failedLists ? fail() : secondsOf(kept)), segment: async () => (segments++ < failedSegments ? fail() : {})},
		peers: {fetch: async () => ({busy: false}), lookBack() {}},
	}, () => (unknownAtFirst && !lists ? undefined : kept.length > 0));
	const player = {inHandMs: () => 0, liveMs: () => (live ? own.at(-1) * 1000 : NaN), isOver: () => false}, played = [];
	const listening = setInterval(() => past.delay && said.add(past.delay), 20);
	for (let done, next; (next = await (done ? past.after(done, player) : past.startFor(from * 1000, player))); ) {
		if (await past.load(next, 1)) played.push((done = next).seq);
	}
	clearInterval(listening);
	return {played, said: [...said].join()};
})`

func TestThePlayerWaitsForTheKeepersAndSkipsOnlyWhatTheyLack(t *testing.T) {
	t.Parallel()
	p := openPage(t, serve(t, http.FileServer(http.Dir("../internal/app/web/assets")))+"/tab/")
	const all = "kept: [1, 2, 3, 4, 5, 6, 7, 8]"
	for holders, want := range map[string][]int{
		"own: [1, 2, 7, 8], from: 1, live: true, " + all:                   {1, 2, 3, 4, 5, 6, 7, 8},
		"own: [1, 2, 7, 8], from: 1, live: true, failedLists: 1, " + all:   {1, 2, 3, 4, 5, 6, 7, 8},
		"own: [1, 2], from: 6, " + all:                                     {6, 7, 8},
		"own: [1, 2], from: 1, " + all:                                     {1, 2, 3, 4, 5, 6, 7, 8},
		"own: [8], from: 5, live: true, unknownAtFirst: true, " + all:      {5, 6, 7, 8},
		"own: [8], from: 5, live: true, failedLists: 1, " + all:            {5, 6, 7, 8},
		"own: [8], from: 5, live: true, failedSegments: 4, " + all:         {5, 6, 7, 8},
		"own: [1, 2, 7, 8], from: 1, live: true, kept: [1, 2, 3, 6, 7, 8]": {1, 2, 3, 6, 7, 8},
		"own: [1, 2, 7, 8], from: 1, live: true, kept: []":                 {1, 2, 7, 8},
		"own: [7, 8], from: 1, live: true, kept: [], unknownAtFirst: true": {7, 8},
	} {
		got := eval[struct {
			Played []int
			Said   string
		}](p, playsFromFakes, "{"+holders+"}")
		if !slices.Equal(got.Played, want) || strings.Contains(holders, "failed") != (got.Said == "No keeper answers.") {
			t.Errorf("with %s, it played %v and said %q", holders, got.Played, got.Said)
		}
	}
}

func TestAStepBackCrossesABreak(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publishClock(t, origin.RTMPURL)
	p := openPrepared(t, startViewer(t, origin.Link).HTTP, noteLanding)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")?.min < -4`)
	encoder.kill()
	broke := time.Now()
	time.Sleep(20 * time.Second)
	publishClock(t, origin.RTMPURL)
	p.waitFresh("the break")
	eventually(t, "steps back to get to before the break", func() bool {
		eval[bool](p, `(delete self.landed, !document.getElementById("go-back").click())`)
		p.waitUntil("self.landed")
		return time.UnixMilli(eval[int64](p, "self.landed")).Before(broke)
	})
}

func TestAViewerThatMissedTheEndGetsItFromTheKeepers(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link, "--max-upload", "100kbps")
	p := openPrepared(t, viewer.HTTP, noteLanding)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")?.min < -2`)
	viewer.signal(syscall.SIGSTOP)
	time.Sleep(8 * time.Second)
	moment := time.Now()
	time.Sleep(6 * time.Second)
	origin.control("end", "", http.StatusNoContent)
	time.Sleep(12 * time.Second) // by now nobody sends it the last seconds as live ones
	viewer.signal(syscall.SIGCONT)
	p.waitText("state", "Ended")
	eval[string](p, `location.hash = "#at=%d"`, moment.Add(5*time.Second).UnixMilli())
	p.waitPast("a moment that it slept through", moment)
}

func TestAPageWhoseStorageIsClearedGetsItsPastFromTheKeepers(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	address := serveSite(t, origin.Link).HTTP
	p := openPrepared(t, address, noteLanding)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")?.min < -3`)
	moment := time.Now()
	p.waitUntil(`document.getElementById("timeline").min < -13`)
	_, err := chromedp.Call(p.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: address, StorageTypes: "indexeddb"})
	must(t, err)
	eval[string](p, `location.hash = "#at=%d"`, moment.Add(5*time.Second).UnixMilli())
	p.waitPast("a moment that was in the storage", moment)
}

func TestAViewerOfTheSmallPictureGoesBackToBeforeItJoined(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	waitArchived(t, origin, 2)
	moment := time.Now()
	waitArchived(t, origin, 10)
	viewer := startViewer(t, origin.Link, "--save-data")
	p := openPrepared(t, viewer.HTTP, noteLanding)
	p.waitFresh("opening the page")
	eventually(t, "the viewer to know of keepers", func() bool {
		var s struct{ Archive struct{ Link string } }
		viewer.getJSON("/status", &s)
		return strings.Contains(s.Archive.Link, "/keepers/")
	})
	// A program gets only the full picture from the keepers, and says so until it comes to its own seconds.
	eval[bool](p, `!!setInterval(() => (self.warned ||= document.getElementById("quality-notice").textContent.includes("saves no data")), 50)`)
	eval[string](p, `location.hash = "#at=%d"`, moment.Add(5*time.Second).UnixMilli())
	p.waitPast("a moment before it joined", moment)
	p.waitUntil("self.warned")
}

// inBursts is a script that dates the page's chunks as if each four had reached the origin together.
const inBursts = `self.Worker = class extends Worker {
	constructor(...args) {
		super(...args);
		const dates = new Map();
		let firstMs;
		this.addEventListener("message", ({data}) => {
			if (data.kind !== "keep" && data.kind !== "segment") return;
			const place = dates.size % 4;
			if (!dates.has(data.timeMs)) dates.set(data.timeMs, (firstMs = place ? firstMs : data.timeMs) + place);
			data.timeMs = dates.get(data.timeMs);
			self.burstDates = [...dates.values()];
		});
	}
};`

func TestAPauseHoldsItsFrameThoughChunksCameInABurst(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL, "-g", "150")
	p := openPrepared(t, serveSite(t, origin.Link).HTTP, inBursts+noteLanding)
	p.waitUntil(`document.getElementById("timeline") && self.burstDates.length > 8`)
	p.waitUntil(`burstDates.length % 4 === 1`) // the picture is about two chunks behind, so it is in the midst of a burst
	eval[bool](p, `!document.querySelector("video").pause()`)
	time.Sleep(300 * time.Millisecond)
	stopped := eval[int64](p, `(delete self.landed, Date.now() - %s)`, clockstream.LagScript)
	p.waitUntil(`self.landed`)
	if moved := time.Duration(eval[int64](p, "self.landed")-stopped) * time.Millisecond; moved.Abs() > 500*time.Millisecond {
		t.Errorf("the pause moved by %v", moved)
	}
}

func TestAPauseInAHiddenTabGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")?.min < -2`)
	eval[bool](p, `(Object.defineProperty(document, "hidden", {get: () => !self.seen}), !document.querySelector("video").pause())`)
	time.Sleep(4 * time.Second)
	eval[bool](p, `(self.seen = true, !document.querySelector("video").play())`)
	var seen error
	eventually(t, "the picture to go on", func() bool {
		state := p.text("state")
		if strings.HasPrefix(state, "Live") {
			seen = errors.New("it went on at live")
		}
		return seen != nil || state == "Not live"
	})
	knownbug.Open(t, "A pause that begins while the tab is hidden, as by a media key, ends at the live picture.", seen)
}
