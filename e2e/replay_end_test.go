//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

const allThereIs = "This is all that has been archived"

// atTheEnd is what both replays say there, whether or not their list is current.
const atTheEnd = "If more comes, the replay goes on"

// lastArchived returns the date of the newest chunk.
func (n *node) lastArchived() time.Time {
	var listing struct{ Items []struct{ Time time.Time } }
	n.awaitList("/archive/items?stream=1&limit=1000", &listing)
	return listing.Items[len(listing.Items)-1].Time
}

// hasShown reports whether the replay's clock, which has whole seconds, has got to a time.
func (p *page) hasShown(at time.Time) bool {
	shown, err := time.Parse("Shown live at 2006-01-02 15:04:05 UTC", p.text("clock"))
	return err == nil && !shown.Before(at.Truncate(time.Second))
}

func (p *page) says(words string) bool {
	return eval[bool](p, "document.body.innerText.includes(%q)", words)
}

func TestAReplayThatIsOpenedDuringTheShowGoesOnWithIt(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	encoder := publishClock(t, origin.RTMPURL)
	waitArchived(t, origin, 5)
	program := openPage(t, origin.HTTP+"/browse")
	program.click("#play")
	pages := map[string]*page{"the Archive page": program, "the page that needs no install": openPage(t, serveSite(t, origin.Link).HTTP+"/?replay")}
	for _, p := range pages {
		p.waitText("clock", "Shown live at")
	}
	listed := origin.lastArchived()
	for name, p := range pages {
		eventually(t, name+" to play what was archived after it was opened", func() bool { return p.hasShown(listed.Add(8 * time.Second)) })
	}
	for round := range 2 {
		encoder.kill()
		last := origin.lastArchived()
		for name, p := range pages {
			eventually(t, name+" to say that there is no more", func() bool { return p.hasShown(last) && p.says(atTheEnd) })
		}
		if round == 0 {
			encoder = publishClock(t, origin.RTMPURL)
			again := time.Now()
			for name, p := range pages {
				eventually(t, name+" to go on with the next encoder", func() bool { return p.hasShown(again.Add(3 * time.Second)) })
			}
		}
	}
}

// endEarly ends the first video after 4 s, as if hls.js had passed over the rest.
const endEarly = `var cutShort = false;
	const end = MediaSource.prototype.endOfStream;
	MediaSource.prototype.endOfStream = function () {
		if (cutShort) return end.call(this);
		cutShort = true;
		const [buffer] = this.sourceBuffers;
		buffer.appendBuffer = () => {};
		buffer.addEventListener("updateend", () => end.call(this), { once: true });
		buffer.remove(4, Infinity);
	};`

func TestTheArchivePagePlaysTheRestIfItsVideoEndsEarly(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL, "-t", "10")
	waitArchived(t, origin, 10)
	p := openPrepared(t, origin.HTTP+"/browse", endEarly)
	p.click("#play")
	last := origin.lastArchived()
	eventually(t, "the last second", func() bool { return p.hasShown(last) && p.says(allThereIs) })
	if !eval[bool](p, "cutShort") || p.text("left-out") != "" {
		t.Errorf("the video was not cut short, or the page says %q", p.text("left-out"))
	}
}

func TestAFreshVisitorsReplayHasTheTitleAndTheMarkersThatStand(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--title", "Partial")
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL, "-t", "4")
	for _, name := range []string{"C1", "A mistake", "Baily's beads 1/2."} {
		origin.control("mark", fmt.Sprintf(`{"name":%q}`, name), http.StatusNoContent)
	}
	origin.control("unmark", `{"name":"A mistake"}`, http.StatusNoContent)
	origin.control("programme", `{"title":"Luxor / <Aswan> 100%"}`, http.StatusNoContent)
	waitArchived(t, origin, 3)
	p := openPage(t, serveSite(t, origin.Link).HTTP+"/?replay")
	p.waitText("title", "Luxor / <Aswan> 100%")
	eventually(t, "the markers", func() bool {
		return eval[string](p, `[...document.querySelectorAll("#chapters a")].map((a) => a.text).sort().join()`) == "Baily's beads 1/2.,C1"
	})
}

func TestAMarkerInTheReplayCanBeChosenAgainAndAgain(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	address := serveSite(t, origin.Link).HTTP
	waitArchived(t, origin, 12)
	origin.control("mark", `{"name":"Second contact"}`, http.StatusNoContent)
	p := openPage(t, address)
	p.waitText("chapters", "Second contact")
	p.visit(address + "/?replay")
	p.waitText("clock", "Shown live at")
	marked := time.UnixMilli(eval[int64](p, `Number(document.querySelector("#chapters a").hash.slice(4))`))
	eval[int](p, `document.getElementById("picture").addEventListener("seeked", () => seeks++), self.seeks = 0`)
	for range 2 {
		eval[int](p, "seeks = 0")
		p.click("#chapters a")
		eventually(t, "a jump to just before the marker", func() bool {
			return eval[bool](p, "seeks > 0") && p.hasShown(marked.Add(-6*time.Second)) && !p.hasShown(marked)
		})
		eventually(t, "the replay to pass the marker", func() bool { return p.hasShown(marked.Add(time.Second)) })
	}
}
