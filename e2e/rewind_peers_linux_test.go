package e2e

// Going back with no keeper: the past comes from servers and from other viewers.

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/lab/browser"
)

// fromPeersWithin is how long a second from another peer may take on a quiet machine.
const fromPeersWithin = 2 * time.Second

// heavyClock fills most of a slot.
var heavyClock = strings.Fields("-preset ultrafast -vf noise=alls=30:allf=t")

type pastStatus struct {
	Peer, Parent string
	Past         httpapi.Past
	Children     []struct{ Peer string }
	Counters     struct{ Chunks int }
}

func (n *node) past() (s pastStatus) {
	n.getJSON("/status", &s)
	return s
}

// waitToPlay waits until a peer has had so many more seconds.
func (n *node) waitToPlay(more int) {
	n.t.Helper()
	from := n.past().Counters.Chunks
	eventually(n.t, "more of the show", func() bool { return n.past().Counters.Chunks >= from+more })
}

// fetchFrom follows a link to a moment that only other peers have.
func (w *watcher) fetchFrom(what string, made int64, before string) glance {
	w.t.Helper()
	w.do("%s#at=%d", before, made+5000)
	return w.within(fromPeersWithin, what, func(g glance) bool { return g.State == "Not live" && g.Made > made-2500 && g.Made < made+1000 })
}

// playsThrough fails unless the past plays in order up to a time, with nothing named as missing. It returns the notes that were shown.
func (w *watcher) playsThrough(until int64) (notes string) {
	w.t.Helper()
	w.do("1")
	var last glance
	for _, g := range w.until("the past to play through", func(g glance) bool { return g.Made > until }) {
		if g.Made != 0 && g.Made < last.Made || g.State != "Not live" || strings.Contains(g.Note, "missing") {
			w.t.Fatalf("in the past, %+v came after %+v", g, last)
		}
		if !strings.Contains(notes, g.Note) {
			notes += g.Note
		}
		if g.Made != 0 {
			last = g
		}
	}
	return notes
}

// The house is full: the origin feeds one server, whose only slot the page has. So the past fits only if that slot carries it.
func TestAPageGoesBackInAFullHouseWithNoKeeper(t *testing.T) {
	for _, program := range []string{browser.Chromium, browser.Firefox} {
		for _, page := range []string{"program", "site"} {
			t.Run(program+"/"+page, func(t *testing.T) { goBackInAFullHouse(t, program, page) })
		}
	}
}

func goBackInAFullHouse(t *testing.T, program, page string) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	server := startRelay(t, origin.Link, "server", "--upload", "2.9Mbps")
	publishClock(t, origin.RTMPURL, heavyClock...)
	server.waitState("live")
	server.waitToPlay(7)
	origin.control("mark", `{"name":"Second contact"}`, http.StatusNoContent)
	leadIn := time.Now().Add(-5 * time.Second).UnixMilli()
	server.waitToPlay(12)

	w := watch(t, program, page, origin.Link+"/entry/"+server.Listen, "--max-upload", "100kbps")
	w.until("a live picture with a timeline", func(g glance) bool { return g.isLive() && g.Ready })
	// A page that relays may change places with the server.
	tree := func() (peers []string) {
		for _, child := range slices.Concat(origin.past().Children, server.past().Children) {
			peers = append(peers, child.Peer)
		}
		return slices.DeleteFunc(peers, func(peer string) bool { return peer == server.past().Peer })
	}
	place := tree()
	w.do("marker")
	w.within(fromPeersWithin, "the marker from before it joined", func(g glance) bool { return g.State == "Not live" && g.Made > leadIn-2500 && g.Made < leadIn+1000 })
	w.playsThrough(leadIn + 8000)
	w.do("go-live")
	w.within(3*time.Second, "returning to live", glance.isLive)

	made := time.Now().Add(-30 * time.Second).UnixMilli()
	w.fetchFrom("30 s back, after quick seeks", made, "marker 50 go-live 30 marker 300 ArrowLeft 30 ")
	w.playsThrough(made + 3000)
	w.do("go-live")
	w.until("the live picture", glance.isLive)
	eventually(t, "the server to stop sending the past", func() bool { return server.past().Past.Children == 0 })
	if now := tree(); len(place) == 0 || !slices.Contains(now, place[0]) {
		t.Errorf("the tree had the viewers %v, and has %v", place, now)
	}
}

func TestThePastFromPeersCrossesATakeoverABreakAndHoldersThatFail(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	first, backup := startPair(t)
	link, servers := first.Link+"/entry/", map[string]*node{}
	for _, name := range []string{"a", "b", "c"} {
		cmd := nodeCommand(t, "relay", first.Link, "--name", name, "--upload", "20Mbps", "--listen", ownPort(t))
		cmd.Path = labPath
		server := startNode(t, cmd)
		link, servers[server.past().Peer] = link+server.Listen+",", server
	}
	toBackup, cut := cuttable(t, backup, false)
	publishToBoth(t, first.RTMPURL, toBackup, "-preset", "ultrafast")
	wait := func(chunks int) {
		for _, server := range servers {
			server.waitState("live")
		}
		slices.Collect(maps.Values(servers))[0].waitToPlay(chunks)
	}
	wait(1)
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	began := time.Now().UnixMilli()
	wait(2)
	first.kill()
	backup.waitActing(true)
	wait(2)
	backup.control("end", "", http.StatusInsufficientStorage) // it is in effect, and no other computer can save it
	cut()
	time.Sleep(4 * time.Second)
	backup.control("reopen", "", http.StatusInsufficientStorage)
	publishClock(t, backup.RTMPURL, "-preset", "ultrafast")
	reopened := time.Now().UnixMilli()
	wait(8)

	viewer := startViewer(t, strings.TrimSuffix(link, ","))
	p := openPrepared(t, viewer.HTTP, noteLanding+noteTitles)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")`)
	eval[string](p, `location.hash = "#at=%d"`, began+5000)
	p.waitPast("the first origin's seconds", time.UnixMilli(began))
	holder := func(other *node) (found *node) {
		eventually(t, "a parent for the past", func() bool {
			found = servers[viewer.past().Past.Parent]
			return found != nil && found != other
		})
		return found
	}
	liar := holder(nil)
	if code, answer := post(t, liar.HTTP+"/lab", "", strings.NewReader(`{"tamper":true}`)); code != http.StatusOK {
		t.Fatal(answer)
	}
	holder(liar).kill()
	eventually(t, "the past to play on beyond the reopening", func() bool {
		lag := p.pictureLag()
		return lag < time.Hour && time.Now().Add(-lag).UnixMilli() > reopened+5000
	})
	if state, notes := p.text("state"), eval[string](p, "self.titles"); state != "Not live" || strings.Contains(notes, "missing") || !strings.Contains(notes, "The show was off air") {
		t.Errorf("the page says %q, and has said %q", state, notes)
	}
	p.click("#go-live")
	p.waitFresh("the return")
}

func TestAPagePassesThePastOnToItsChild(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	parent := openPage(t, serveSite(t, origin.Link).HTTP)
	parent.waitFresh("opening the page")
	moment := time.Now()
	parent.waitUntil(`document.getElementById("timeline")?.min < -13`)
	child := startViewer(t, origin.Link, "--max-upload", "100kbps")
	p := openPrepared(t, child.HTTP, noteLanding)
	p.waitFresh("opening the child's page")
	p.waitUntil(`document.getElementById("timeline")`)
	p.click("#mute")
	eval[string](p, `location.hash = "#at=%d"`, moment.UnixMilli()+5000)
	p.waitPast("a moment from before the child joined", moment)
	if s := child.past(); s.Past.Parent == "" || s.Past.Parent != s.Parent {
		t.Errorf("the child's status is %+v", s)
	}
	hasSound := func() bool { return eval[float64](p, "%s", loudness) > 0.05 }
	eventually(t, "the past's sound", hasSound)
	p.click("#go-live")
	p.waitFresh("the return")
	eventually(t, "the live sound", hasSound)
}

// fullHouse is a program in the only slot of the only server, and a moment from before it joined.
func fullHouse(t *testing.T) (viewer *node, moment time.Time) {
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	server := startRelay(t, origin.Link, "server", "--upload", "2.9Mbps")
	publishClock(t, origin.RTMPURL, heavyClock...)
	server.waitState("live")
	moment = time.Now().Add(2 * time.Second)
	server.waitToPlay(15)
	return startViewer(t, origin.Link+"/entry/"+server.Listen, "--max-upload", "100kbps"), moment
}

func segmentDates(playlist string) (dates []time.Time) {
	for line := range strings.SplitSeq(playlist, "\n") {
		if date, err := time.Parse(time.RFC3339, strings.TrimPrefix(line, "#EXT-X-PROGRAM-DATE-TIME:")); err == nil {
			dates = append(dates, date)
		}
	}
	return dates
}

func (p *page) askFor(moment time.Time) {
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")`)
	eval[string](p, `location.hash = "#at=%d"`, moment.UnixMilli()+5000)
}

func TestAProgramThatLendsItsSlotLetsDownNoOtherScreen(t *testing.T) {
	t.Parallel()
	viewer, moment := fullHouse(t)
	p := openPrepared(t, viewer.HTTP, noteLanding)
	p.askFor(moment)
	p.waitPast("going back", moment)
	p.visit(viewer.HTTP)
	p.askFor(moment)
	p.waitPast("going back after a reload", moment)

	eventually(t, "the slot to be lent", func() bool { return viewer.past().Past.Lent })
	viewer.waitToPlay(10)
	_, playlist := viewer.get("/live.m3u8")
	if dates := segmentDates(playlist); len(dates) == 0 || time.Since(dates[0]) > livePromise {
		t.Errorf("at %v, a new player gets %s", time.Now(), playlist)
	}

	live := openPage(t, viewer.HTTP)
	live.waitFresh("opening a second page")
	p.click("#go-live")
	viewer.waitToPlay(11) // the player is forgotten
	p.askFor(moment)
	viewer.waitToPlay(10)
	if lag := live.pictureLag(); lag > livePromise || viewer.past().Past.Lent {
		t.Errorf("the page that stayed live lags by %v, and the program has %+v", lag, viewer.past().Past)
	}
}
