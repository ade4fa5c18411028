//go:build unix

package e2e

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/site"
	"umbra/internal/archive/replays"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/lab/longshow"
)

// replayStatus is what a keeper says of the replay.
func (n *node) replayStatus() replays.Status {
	var s struct {
		Archive struct {
			Keeper struct{ Replay replays.Status }
		}
	}
	n.getJSON("/status", &s)
	return s.Archive.Keeper.Replay
}

// recordShow archives so many seconds in both pictures, ends the show, and starts a server that keeps the archive only then.
func recordShow(t *testing.T, seconds int, serverArgs ...string) (origin, server *node, keepers []*node) {
	origin = startTwoPictures(t, "encoded")
	keepers = startKeepers(t, origin, 3)
	waitArchived(t, origin, seconds)
	origin.control("end", "", http.StatusNoContent)
	server = startNode(t, nodeCommand(t, "relay", append([]string{origin.Link, "--keep", "1GB"}, serverArgs...)...))
	eventually(t, "the server to hold the whole show in both pictures", func() bool {
		held := server.replayStatus().Held
		return held != nil && held.Show >= seconds && held.Full == held.Show && held.Small >= seconds-2
	})
	return origin, server, keepers
}

// waitPicture waits until the replay moves on in a picture. It starts the replay again whenever that has ended.
func (p *page) waitPicture(picture string) {
	p.t.Helper()
	eval[bool](p, `(document.querySelector("video").onended = ({target}) => (target.currentTime = 0, target.play()), true)`)
	eventually(p.t, "the replay to play the "+picture+" picture", func() bool {
		return eval[bool](p, `(v => !v.paused && v.readyState > 2 && v.currentTime > 0.2 && (v.videoWidth > 640) == %t)(document.querySelector("video"))
			&& document.getElementById("quality").dataset.picture == %q`, picture == "full", picture)
	})
}

func TestAServerAloneOrAWebHostAloneReplaysBothPictures(t *testing.T) {
	t.Parallel()
	gateway := ownPort(t)
	origin, server, keepers := recordShow(t, 12, "--gateway", gateway)
	openPage(t, origin.HTTP).waitText("servers-summary", "They serve the replay to 0")
	var hosted site.Files
	eventually(t, "the show to be written beside the page", func() bool {
		var err error
		hosted, err = writeSite(origin.Link, "--show")
		return err == nil
	})
	for _, gone := range append(keepers, origin) {
		gone.kill()
	}
	watch := func(address string) {
		p := openPrepared(t, address+"/?replay", `localStorage["umbra-save-data"] ??= "on"`)
		// An origin whose ffmpeg gets too little of the processor thins the full picture instead, which keeps its width.
		if strings.Contains(origin.stderr.String(), "small-thinned") {
			p.waitUntil(`(v => v.currentTime > 0.2 && v.videoWidth > 0)(document.querySelector("video")) && document.getElementById("quality").dataset.picture == "small"`)
		} else {
			p.waitPicture("small")
		}
		p.waitText("quality-notice", "you chose to save data")
		p.click("#save-data")
		p.visit(address + "/?replay") // so short a show has all been fetched by now
		p.waitPicture("full")
		if strings.Contains(p.text("warnings"), "skips") {
			t.Errorf("the page warns %q", p.text("warnings"))
		}
	}
	// The first keeper in the link is dead.
	watch(serveSite(t, origin.Link+"/keepers/"+keepers[0].Listen+","+server.Listen).HTTP)
	openPage(t, server.HTTP+"/keeper").waitText("replays-held", "this server holds")

	cached := func(name string) (body string) {
		eventually(t, "the gateway to give "+name, func() bool {
			answer, err := http.Get("http://" + gateway + "/replay/" + name)
			must(t, err)
			defer answer.Body.Close()
			data, _ := io.ReadAll(answer.Body)
			if body = string(data); strings.HasPrefix(answer.Header.Get("Cache-Control"), "public") != (answer.StatusCode == http.StatusOK) {
				t.Fatalf("%s: %s with %q", name, answer.Status, answer.Header.Get("Cache-Control"))
			}
			return answer.StatusCode == http.StatusOK
		})
		return body
	}
	segments := regexp.MustCompile(`(?m)^\d+\.m4s$`).FindAllString(cached("replay.m3u8"), -1)
	if len(segments) < 12 || cached(segments[0]) != cached(segments[0]+"?browser=first") {
		t.Errorf("the gateway lists %d segments, or a query changes one", len(segments))
	}
	mediatest.FFmpeg(t, nil, "-xerror -i http://"+gateway+"/replay/replay.m3u8 -f null -")

	// The web host has one second spoilt, which the page must name and not play. It plays the rest.
	server.kill()
	watch(serve(t, hosted))
	for name, data := range hosted {
		if strings.HasPrefix(path.Base(name), strings.TrimSuffix(segments[0], ".m4s")+"-") {
			data[len(data)-1] ^= 1
		}
	}
	p := openPage(t, serve(t, hosted)+"/?replay")
	p.waitText("warnings", "skips 1 second,")
	p.waitUntil(`document.querySelector("video").readyState > 2`)
	if eval[bool](p, `document.querySelector("video").buffered.start(0) < 0.5`) {
		t.Error("the page has played a spoilt second")
	}
}

// serveRecording starts servers that have a show of so many seconds, whose full picture is 704 pixels wide. It returns the site's link.
func serveRecording(t *testing.T, seconds, servers int) (link string, began time.Time, started []*node) {
	return serveRecordingOf(t, "-crf 45 -s 704x16", seconds, servers)
}

func serveRecordingOf(t *testing.T, fullEncoding string, seconds, servers int, args ...string) (link string, began time.Time, started []*node) {
	show, link := makeRecording(t, fullEncoding, seconds)
	var addresses []string
	for range servers {
		server := startServerWith(t, show, seconds, append([]string{link}, args...)...)
		started, addresses = append(started, server), append(addresses, server.Listen)
	}
	return link + "/keepers/" + strings.Join(addresses, ","), show.Began, started
}

// startServerWith waits until the server holds so many of the show's seconds. The arguments begin with its link.
func startServerWith(t *testing.T, show longshow.Show, seconds int, args ...string) *node {
	cmd := nodeCommand(t, "relay", append(args, "--keep", "1GB")...)
	must(t, show.Write(cmd.Args[slices.Index(cmd.Args, "--data")+1]))
	server := startNode(t, cmd)
	eventually(t, "the server to read the show", func() bool { held := server.replayStatus().Held; return held != nil && held.Full == seconds })
	return server
}

// makeRecording returns a show, and a link to an origin that is off.
func makeRecording(t *testing.T, fullEncoding string, seconds int) (_ longshow.Show, link string) {
	var pictures [chunk.Pictures]media.Content
	for picture, encoding := range [...]string{fullEncoding, "-s 128x72"} {
		var err error
		pictures[picture], err = media.Parse(mediatest.Encoded(t, "-an -t 1 -bf 0 "+encoding))
		must(t, err)
	}
	public, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	show := longshow.Show{Key: key, Began: time.Date(2026, 8, 12, 15, 3, 20, 0, time.UTC), Seconds: seconds, Video: func(second int, picture chunk.Picture) []byte {
		if picture == chunk.Small && seconds > 1000 {
			return nil
		}
		c := pictures[picture]
		c.Break, c.Video = false, slices.Clone(c.Video)
		for i := range c.Video {
			c.Video[i].DTS += media.Ticks(second) * media.Second
		}
		return mediatest.Chunk(t, c)
	}}
	return show, invite.Link{Key: public, Origins: []invite.Address{invite.AddressOf(netip.MustParseAddrPort(ownPort(t)))}}.String()
}

// watchRequests notes what the page asks keepers for. meddle, if the test sets it, may answer in a keeper's place.
const watchRequests = `{
	const send = RTCDataChannel.prototype.send;
	self.asked = [];
	RTCDataChannel.prototype.send = function (bytes) {
		const request = new TextDecoder().decode(bytes).trim();
		asked.push(request);
		send.call(this, self.meddle?.(request, this) ?? bytes);
	};
	addEventListener("playing", () => (self.playedAt = performance.now()), true);
	self.v = { get currentTime() { return 0 } };
	addEventListener("DOMContentLoaded", () => (self.v = document.querySelector("video")));
}`

// With -v, it says how long the start and the seeks took.
func TestAPagePlaysAnySecondOfFiveHoursWithoutTheWholeList(t *testing.T) {
	t.Parallel()
	const length = 5 * 3600
	link, began, _ := serveRecording(t, length, 1)
	address := serveSite(t, link).HTTP
	p := openPage(t, address+"/status")
	p.prepare(watchRequests)
	p.visit(fmt.Sprintf("%s/?replay#at=%d", address, began.Add(10000*time.Second).UnixMilli()))
	playsAt := func(second int) {
		t.Helper()
		p.waitUntil(fmt.Sprintf("v.currentTime > %d + 0.3 && v.currentTime < %[1]d + 60 && v.readyState > 2", second))
		eventually(t, "the clock to agree", func() bool {
			return p.hasShown(began.Add(time.Duration(second)*time.Second)) && !p.hasShown(began.Add(time.Duration(second+120)*time.Second))
		})
	}
	playsAt(10000)
	t.Logf("the first picture came %.0f ms after the page was opened", eval[float64](p, "playedAt"))
	for _, second := range []int{17000, 30, 9396, length - 8} { // the third is 4 s before a block's end
		sought := eval[float64](p, "(v.currentTime = %d, performance.now())", second)
		playsAt(second)
		t.Logf("a seek to %d s took %.0f ms", second, eval[float64](p, "playedAt")-sought)
		if second == 9396 {
			playsAt(second + 6)
		}
	}
	p.waitUntil("v.ended")
	lists := eval[[]string](p, `[...new Set(asked.filter((request) => request.startsWith("list")))]`)
	if duration := eval[float64](p, "v.duration"); slices.Contains(lists, "list") || len(lists) > 7 || math.Abs(duration-length) > 2 || strings.Contains(p.text("warnings"), "skips") {
		t.Errorf("the page asked for %q, has %.0f s, and warns %q", lists, duration, p.text("warnings"))
	}
}

// The keeper tells of three blocks, and answers for the second with the first, as one does that lacks it or as a web host's files do.
func TestAPageNamesTenMinutesThatNobodyListsAndPlaysTheRest(t *testing.T) {
	t.Parallel()
	const length, lost = 1300, 400 // the show's second block begins with that second
	link, began, _ := serveRecording(t, length, 1)
	second := func(number int) time.Time { return began.Add(time.Duration(number) * time.Second) }
	address := serveSite(t, link).HTTP
	p := openPage(t, address+"/status")
	p.prepare(watchRequests + fmt.Sprintf(`self.meddle = (request) => (request === "list %d" ? new TextEncoder().encode("list 0\n") : undefined)`, second(lost).Unix()/600))
	p.visit(fmt.Sprintf("%s/?replay#at=%d", address, second(lost-2).UnixMilli()))
	// The lists on either side reach a minute into it, and the later one is asked for only near that minute's end.
	p.waitUntil(`/skips (540|480) seconds/.test(document.getElementById("warnings").textContent)`)
	eventually(t, "the replay to go on", func() bool { return p.hasShown(second(lost + 1)) })
}

// Two keepers have not heard of an end. The third has, and comes on when the page already shows a second from off air.
func TestAnOpenReplayLeavesOutWhatOneKeeperKnowsToBeFromOffAir(t *testing.T) {
	t.Parallel()
	const length, ended, reopened = 90, 5, 45
	show, link := makeRecording(t, "-crf 45 -s 704x16", length)
	informed := startServerWith(t, show.OffAir(ended, reopened), length-(reopened-ended), link, "--listen", ownPort(t))
	informed.kill()
	one := startServerWith(t, show, length, link)
	two := startServerWith(t, show, length, link+"/keepers/"+one.Listen)
	address := serveSite(t, link+"/keepers/"+one.Listen+","+two.Listen+","+informed.Listen).HTTP
	second := func(number int) time.Time { return show.Began.Add(time.Duration(number) * time.Second) }
	p := openPage(t, address+"/status")
	p.prepare(watchRequests + `{
		const now = performance.now.bind(performance);
		self.skippedMs = 0;
		performance.now = () => now() + skippedMs;
		addEventListener("timeupdate", () => v.played.length && v.pause(), true);
	}`)
	p.visit(fmt.Sprintf("%s/?replay#at=%d", address, second(ended+10).UnixMilli()))
	// A page that doubts its list asks again anyway, so this one must have no doubt.
	eventually(t, "the page to stand at one of those seconds, with no warning", func() bool {
		return p.hasShown(second(ended)) && eval[bool](p, "v.paused") && p.text("as-of") != "" && p.text("warnings") == ""
	})
	informed.startAgain()
	var skipped time.Time
	eventually(t, "the page to say that it has only one keeper's word", func() bool {
		if time.Since(skipped) > 12*time.Second { // which lets a round end that a keeper has missed
			skipped = time.Now()
			eval[int](p, "skippedMs += 120000")
		}
		return strings.Contains(p.text("warnings"), "Too few keepers")
	})
	showsOnly := func(number int) {
		t.Helper()
		eventually(t, fmt.Sprint("the page to show second ", number), func() bool { return p.hasShown(second(number)) && !p.hasShown(second(number+1)) })
	}
	showsOnly(ended - 1)
	eval[float64](p, "v.currentTime = %d.5", ended)
	showsOnly(reopened)
}

// Keyframes are 6 s apart, and the second before each has no small picture. The full one can only begin at the keyframe.
func TestSavingDataSkipsNoSecondThatHasOnlyTheFullPicture(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--small", "300kbps")
	server := startRelay(t, origin.Link, "server", "--keep", "1GB")
	startKeepers(t, origin, 2)
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast", "-g", "180")
	waitArchived(t, origin, 8)
	origin.control("end", "", http.StatusNoContent)
	eventually(t, "the server to hold the small picture", func() bool { held := server.replayStatus().Held; return held != nil && held.Small >= 6 })
	p := openPrepared(t, serveSite(t, origin.Link).HTTP+"/?replay", watchRequests+`localStorage["umbra-save-data"] = "on";
		self.meddle = (request) => (request.endsWith(".small") && parseInt(request) % 6 === 0 ? new TextEncoder().encode("nothing\n") : undefined)`)
	p.waitUntil("v.currentTime > 7")
	if warnings := p.text("warnings"); strings.Contains(warnings, "skips") {
		t.Errorf("the page warns %q, and asked for %q", warnings, eval[[]string](p, "asked"))
	}
}

// refusing makes keepers seem to have no seat for the pictures that self.full matches. It asks for a second that is not there, and alters the answer.
const refusing = watchRequests + `{
	self.full = /^\d/;
	const listen = Object.getOwnPropertyDescriptor(RTCDataChannel.prototype, "onmessage").set;
	self.meddle = (request) => (self.full?.test(request) ? new TextEncoder().encode("nothing\n") : undefined);
	Object.defineProperty(RTCDataChannel.prototype, "onmessage", { set(take) {
		listen.call(this, ({data}) => take({data: new Uint8Array(data).join() === "0,0,0,1,1" ? Uint8Array.of(0, 0, 0, 1, 2).buffer : data}));
	} });
}`

func TestAPageIsToldThatTheReplayIsFullAndIsLetInByItself(t *testing.T) {
	t.Parallel()
	link, _, _ := serveRecording(t, 300, 1)
	p := openPrepared(t, serveSite(t, link).HTTP+"/?replay", refusing)
	p.waitText("curtain-detail", "The replay is full")
	eval[bool](p, `(self.full = /^\d[^.]*$/, true)`)
	p.waitPicture("small")
	p.waitText("quality-notice", "no place for you in the full one")
	eval[bool](p, `(self.full = undefined, v.playbackRate = 4, true)`)
	p.waitPicture("full")
}

// The first keeper that is asked for a second never answers again, though it stays connected. The page gives a keeper up after 10 s, which the test puts off for good.
func TestASilentKeeperDelaysNobody(t *testing.T) {
	t.Parallel()
	link, _, _ := serveRecording(t, 60, 2)
	p := openPrepared(t, serveSite(t, link).HTTP+"/?replay", watchRequests+`{
		const later = setTimeout;
		self.setTimeout = (call, ms, ...rest) => later(call, ms === 10000 ? 1e9 : ms, ...rest);
		self.meddle = (request, channel) => {
			if (/^\d/.test(request) && !self.silenced) (self.silenced = channel).onmessage = null;
		};
	}`)
	p.waitUntil("self.silenced && v.currentTime > 3")
}
