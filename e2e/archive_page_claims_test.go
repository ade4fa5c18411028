//go:build unix

package e2e

import (
	"testing"
	"time"
)

const originConfirms = "The origin confirms"

func TestTheArchivePageSaysOnlyWhatItsLatestAnswerShows(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	encoder := publishClock(t, origin.RTMPURL)
	viewer.waitReplay(3)
	encoder.kill()
	p := openPage(t, viewer.HTTP+"/browse")
	p.waitText("as-of", originConfirms)
	p.click("#play")
	p.waitText("replay-end", allThereIs)

	origin.stop()
	eventually(t, "the page to stop calling the list whole", func() bool {
		return p.text("replay-end") != "" && !p.says(allThereIs) && !p.says(originConfirms)
	})
	p.waitText("show-as-of", "may have more")
	viewer.kill()
	eventually(t, "the page to say nothing of a list that it cannot get", func() bool { return p.text("as-of")+p.text("show-as-of") == "" })
}

func TestTheArchivePageHasOneWordOnItsLists(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	encoder := publishClock(t, origin.RTMPURL)
	viewer.waitReplay(3)
	encoder.kill()
	p := openPage(t, viewer.HTTP+"/browse#at=1") // as a marker's link, it asks for the show twice in a row
	p.waitText("as-of", originConfirms)
	p.waitUntil(`document.getElementById("curtain").hidden`)
	if p.says("may have more") {
		t.Error("the page says both that its list is current and that it may be short")
	}

	p.enter("at", "2027-0")
	p.waitText("found", "2027-0")
	origin.stop()
	p.waitText("show-as-of", "may have more")
	if p.says(originConfirms) {
		t.Error("the page still has the word of an origin that has stopped")
	}
}

func TestTheArchivePageWordsItsEndAndItsOfferByTheAnswer(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	addFrames(t, origin, "captures", map[string]time.Time{"a.fits": time.Now()})
	encoder := publishClock(t, origin.RTMPURL)
	viewer.waitReplay(3)
	encoder.kill()
	p := openPage(t, viewer.HTTP+"/status")
	p.prepare(`{ const real = fetch; window.fetch = async (url, ...rest) => /^.archive.(show|items)/.test(url)
		? Response.json({ ...await (await real(url, ...rest)).json(), ...window.answer }) : real(url, ...rest) }`)
	p.visit(viewer.HTTP + "/browse")
	answer := func(fields string) { eval[bool](p, "Boolean(window.answer = {%s})", fields) }
	offersAll := func() bool { return !eval[bool](p, `document.getElementById("zip-offer").hidden`) }
	eventually(t, "the offer of a ZIP file", offersAll)

	answer("chunks: 3, unavailable: 3")
	p.click("#play")
	p.waitText("show-detail", "No computer that keeps the show answers")
	answer("current: true, may_be_short: false, unavailable: 1") // the replay starts by itself
	p.waitText("replay-end", "all that can be fetched now")
	answer("current: true, may_be_short: false, unavailable: 0, closed: true")
	eventually(t, "the end of a closed archive", func() bool { return p.text("replay-end") == allThereIs+"." })
	answer("current: false, may_be_short: true")
	eventually(t, "the offer to go", func() bool { return !offersAll() })
}

// shortAtFirst is a script that has the page's lists be in doubt until the test says otherwise.
const shortAtFirst = `{ const real = fetch;
	window.fetch = async (url, ...rest) => {
		const answer = await real(url, ...rest);
		return String(url).startsWith("/archive/items") && !self.isWhole && answer.ok ? Response.json({...await answer.json(), current: false, may_be_short: true}) : answer;
	} }`

func TestTheArchivePageKeepsItsOfferOfTheReplayUpToDate(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	publishClock(t, origin.RTMPURL)
	viewer.waitReplay(3)
	p := openPrepared(t, viewer.HTTP+"/browse", shortAtFirst)
	p.waitText("show-detail", "Too few keepers answer")
	eval[bool](p, "self.isWhole = true")
	p.waitText("show-as-of", originConfirms)
	p.waitTextGone("show-detail", "Too few keepers answer")
	earlier := p.text("show-detail")
	eventually(t, "the show's length to grow", func() bool { return p.text("show-detail") != earlier })
}
