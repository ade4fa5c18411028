package play

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// A name stands for the same bytes for ever. A playlist changes each second, which is the least that a cache can count.
	// Players quit at an error, so a cache that no gateway answers should go on with the playlist that it has.
	fileCaching, playlistCaching = "public, max-age=86400, immutable", "public, max-age=1, stale-if-error=300"
	// gatewayFiles is how many segments a gateway keeps: all that it lists, and those that a slow player has yet to ask for.
	gatewayFiles = 60
	// Another gateway may list a segment that has not come here yet. A request for it waits this long.
	earlyWait = 2 * time.Second
	// stoppedWait is how long a request for the playlist waits for a segment while the show has stopped. It is longer than
	// the documented web server waits, so that one tries the other gateway all the same.
	stoppedWait = 4 * time.Second
	// stoppedFor is how long the show counts as stopped after the last sign of it. Viewers play again within that.
	stoppedFor = 15 * time.Second
	// currentFor is how long the gateway counts as current after the last sign of it, and its newest file as new.
	currentFor = 3 * time.Second
)

// Gateway serves the live stream as HLS that a web server or CDN can cache. A segment's name, number and bytes
// follow from its chunk alone, so all gateways of a broadcast agree, whenever they started and whatever they missed.
// The hub's own playlist cannot do that, because it closes up the gaps that this viewer has had.
type Gateway struct {
	// Fetch, if it is set before Run, gives the full seconds of a bridge.
	Fetch Fetch

	hub     *Hub
	name    string   // of the playlist, without its ending, and of the segments' folder
	full    *Gateway // the full picture's, if this is the small one's
	current atomic.Pointer[gatewayView]
	mux     http.ServeMux
	stopped atomic.Pointer[time.Time] // when the show last seemed to have stopped
	inTime  atomic.Pointer[period]    // the latest in which the origin's slices came in time
	bridged atomic.Uint64             // the newest second that has come over a bridge
	crossed chan struct{}             // has a token when that has changed

	firstBridged atomic.Uint64 // the oldest such second of that one's run

	// Only Run uses these.
	maker   fileMaker
	played  *chunk.Chunk // the last, or nil once the next could not be fetched
	fetched uint64       // the number after the last that was fetched
}

type period struct{ from, to time.Time }

// gatewayView is the gateway at one moment. It is immutable.
type gatewayView struct {
	files    []*gatewayFile // oldest first
	unbroken int            // how many of the newest can stand in one playlist
	state    playout.State
	// catchingUp says that the gateway came in part-way, and lists fewer segments than the others do.
	catchingUp bool
	added      time.Time // when the newest file came
	awaited    int       // chunks since then whose counts were below its own
	problem    error
	owed       owedFiles
	former     *gatewayView  // as it was before the playlist last began anew
	linger     bool          // this is such a one
	replaced   chan struct{} // closed when there is a newer view
}

// NewGateway returns a gateway to the hub's stream. It serves nothing until Run is called.
func NewGateway(hub *Hub) *Gateway { return newGateway(hub, fullVariant) }

func newGateway(hub *Hub, name string) *Gateway {
	g := &Gateway{hub: hub, name: name, crossed: make(chan struct{}, 1)}
	g.current.Store(&gatewayView{state: playout.Joining, replaced: make(chan struct{})})
	g.mux.HandleFunc("GET /"+name+".m3u8", g.servePlaylist)
	g.mux.HandleFunc("GET /"+name+unbrokenEnding, g.servePlaylist)
	// A page names a segment's place in its decoder by a folder, because many caches ignore a query.
	for _, place := range []string{"", "first", "next", movingUp} {
		g.mux.HandleFunc("GET "+path.Join("/", name, place, "{file}"), func(w http.ResponseWriter, r *http.Request) { g.serveFile(w, r, place) })
	}
	g.mux.HandleFunc("OPTIONS /", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
	g.mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "This is an umbra gateway. The stream is at /live.m3u8, and with a choice of pictures at "+masterName+".", http.StatusNotFound)
	})
	return g
}

// Run makes a segment of each chunk, until ctx ends.
func (g *Gateway) Run(ctx context.Context) error {
	for at := beginning; g.hub.waitOr(ctx, at, g.crossed) == nil; {
		e, isEvent := g.hub.read(&at)
		c := e.whole().chunk
		switch {
		case !isEvent:
			g.fetchBridged(ctx, nil)
			continue
		case c == nil || e.picture != chunk.Full || c.Seq < g.fetched:
			c = nil
		default:
			g.fetchBridged(ctx, c)
		}
		g.update(ctx, at.state[chunk.Full], c)
	}
	return nil
}

// update makes the next view. c may be nil.
func (g *Gateway) update(ctx context.Context, state playout.State, c *chunk.Chunk) {
	old := g.current.Load()
	next := *old
	next.state, next.replaced = state, make(chan struct{})
	if c != nil {
		g.played = c
		g.add(ctx, &next, c)
	}
	cameIn := next.state == playout.Live && old.state != playout.Live && old.state != playout.SourceIdle && !(old.state == playout.Behind && g.isCurrent())
	next.catchingUp = (next.catchingUp || cameIn) && !(next.listsAll() && time.Since(next.added) < currentFor)
	g.current.Store(&next)
	close(old.replaced)
}

func (g *Gateway) add(ctx context.Context, v *gatewayView, c *chunk.Chunk) {
	f, sameList, err := g.maker.next(c)
	if v.problem, v.awaited = err, g.maker.awaited; f == nil {
		return
	}
	v.noteReturn()
	// A playlist's numbers can have no hole. So after a gap or a takeover it begins anew, once players have fetched all of the old one.
	if !sameList {
		v.beginAnew(ctx)
	}
	v.unbroken = min(v.unbroken+1, gatewayFiles)
	v.added = time.Now()
	v.files = append(slices.Clone(v.files[max(0, len(v.files)+1-gatewayFiles):]), f)
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.mux.ServeHTTP(forAnyPage(w), r)
}

// forAnyPage lets any web page read the answer, since the stream is public and nothing here can be changed.
func forAnyPage(w http.ResponseWriter) http.ResponseWriter {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "*")
	return errorsUncached{w}
}

// errorsUncached keeps a cache from holding on to a refusal, which the next second or the other gateway may not give.
type errorsUncached struct{ http.ResponseWriter }

func (w errorsUncached) WriteHeader(code int) {
	if code >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", noCaching)
	}
	w.ResponseWriter.WriteHeader(code)
}

func (w errorsUncached) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// NoteStopped tells the gateway that the show seems to have stopped for everybody, so that no other gateway has more.
func (g *Gateway) NoteStopped() { g.stopped.Store(new(time.Now())) }

func (g *Gateway) showHasStopped() bool {
	at := g.stopped.Load()
	return at != nil && time.Since(*at) < stoppedFor
}

// NoteCurrent tells the gateway that the origin's newest slices are here. If it is behind all the same, so is every other: the source is late.
func (g *Gateway) NoteCurrent() {
	p := period{time.Now(), time.Now()}
	if last := g.inTime.Load(); last != nil && time.Since(last.to) < currentFor {
		p.from = last.from
	}
	g.inTime.Store(&p)
}

// AboveStream returns the header of the gateway's last chunk while the stream's counts are below it, and otherwise nil. The origin must be shown it.
func (g *Gateway) AboveStream() chunk.SignedHeader {
	if v := g.current.Load(); v.awaited > 0 {
		return v.files[len(v.files)-1].header
	}
	return nil
}

// isCurrent reports whether that has been so for as long as a playlist reaches back.
func (g *Gateway) isCurrent() bool {
	p := g.inTime.Load()
	return p != nil && time.Since(p.to) < currentFor && time.Since(p.from) >= holdBack
}

// run is the newest files that can stand in one playlist.
func (v *gatewayView) run() (files []*gatewayFile, all liveList) {
	files = v.files[len(v.files)-v.unbroken:]
	for _, f := range files {
		all = append(all, &f.liveFile)
	}
	return files, all
}

// listsAll reports whether the playlist reaches as far back as any player reads, or to where the stream began anew.
func (v *gatewayView) listsAll() bool {
	files, all := v.run()
	return len(files) > 0 && (files[0].isBreak || files[0].goesOn || len(files) >= playlistLength || all.fromEnd(0) >= holdBack)
}

// whyRefused is empty unless another gateway may have a better playlist.
func (v *gatewayView) whyRefused(current bool) string {
	last := v.files[len(v.files)-1]
	exposing := last.length > holdBack && time.Since(v.added) < last.length+liveTarget // a slow camera's next picture is not due yet
	switch {
	case v.state == playout.Ended:
	case v.state == playout.Behind && !exposing && !(current && time.Since(v.added) < currentFor):
		return "This gateway is cut off from the stream."
	case v.awaited > awaitedChunks:
		return "This gateway has listed higher numbers than the origin now gives, and cannot tell it so."
	case v.catchingUp:
		return "This gateway has only just joined the stream."
	}
	return ""
}

// servePlaylist refuses while this gateway has less than others may have, so that the web server in front turns
// to another. If the show itself has stopped, a refusal would only end every player, so they get a slow answer.
func (g *Gateway) servePlaylist(w http.ResponseWriter, r *http.Request) {
	v, unbroken := g.current.Load(), strings.HasSuffix(r.URL.Path, unbrokenEnding)
	if !unbroken && needsUnbroken(r.UserAgent()) {
		g.redirectToUnbroken(w)
		return
	}
	if len(v.files) == 0 {
		unavailable(w, whyEmpty(v.problem, v.state))
		return
	}
	if reason := g.refusal(v); reason != "" {
		unavailable(w, reason)
		return
	}
	seen := v.seenBy(r)
	if last := seen.last(); !unbroken && seen.state != playout.Ended && last.fetchers.waitsForNext(r, seen.added) {
		// The old playlist may save the last segments of a player that is behind. One that a wrong guess about that would end never gets it.
		if impatient := mayBeImpatient(r); impatient || seen.allHaveLast(r) {
			needsLast := !impatient && last.fetchers.mayNotHaveBegun(r)
			holdPlayer(w, r, func(ctx context.Context) []byte { return g.playlistAfter(ctx, last, needsLast, r) })
			return
		}
	}
	if v.whyRefused(g.isCurrent()) != "" && v.state != playout.SourceIdle {
		select {
		case <-v.replaced:
		case <-time.After(stoppedWait):
		case <-r.Context().Done():
		}
		v = g.current.Load()
	}
	if unbroken {
		serveBytes(w, r, playlistType, playlistCaching, g.unbrokenPlaylist(v))
		return
	}
	text, varies, caching := g.playlist(v.seenBy(r), r)
	if varies {
		w.Header().Set("Vary", "User-Agent")
	}
	serveBytes(w, r, playlistType, caching, text)
}

// refusal is whyRefused, unless the show itself has stopped.
func (g *Gateway) refusal(v *gatewayView) string {
	if v.state == playout.SourceIdle || g.showHasStopped() || v.state == playout.Behind && g.isCurrent() {
		return ""
	}
	return v.whyRefused(g.isCurrent())
}

// playlistAfter waits until the playlist has more than last, or has ended, or would be refused. It returns nil if ctx ends first.
// If the playlist begins anew within pacedLag, a player that still needs last gets the old one.
func (g *Gateway) playlistAfter(ctx context.Context, last *gatewayFile, needsLast bool, r *http.Request) []byte {
	for v := g.current.Load(); ; v = g.current.Load() {
		if needsLast && v.lingers() && v.former.last() == last {
			text, _, _ := g.playlist(v.former, r)
			return text
		}
		if v.lingers() && v.former.last() == last {
			select {
			case <-v.replaced:
			case <-time.After(pacedLag - time.Since(v.former.added)):
			case <-ctx.Done():
				return nil
			}
			continue
		}
		if v.files[len(v.files)-1] != last || v.state == playout.Ended || g.refusal(v) != "" {
			text, _, _ := g.playlist(v.seenBy(r), r)
			return text
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

// playlist returns the view's playlist for a player, whether others get another, and how it may be cached.
func (g *Gateway) playlist(v *gatewayView, r *http.Request) (text []byte, varies bool, caching string) {
	userAgent := r.UserAgent()
	files, all := v.run()
	listed, owes := all.window(), time.Now().Before(v.owed.until)
	if owes && usesFFmpeg(userAgent) {
		listed = v.owed.of(all)
	}
	list := listed.playlist(false, func(i int) (uri, initURI string) {
		f := files[len(files)-len(listed)+i]
		return g.name + "/" + f.listedName(), g.name + "/" + f.initName
	})
	for i, f := range files[len(files)-len(listed):] {
		if g.full != nil && g.full.hasKeyframe(f.seq) {
			list.items[i].title = moveUpTitle
		}
	}
	first, startsRun := &list.items[0], len(listed) == len(files) && list.breaks > 0
	ownGap := startsRun && v.beginsAfterOwnGap()
	// VLC would wait out a leap of the timeline that is not marked. The item keeps its count of breaks.
	if startsRun && files[0].leaps || ownGap && isVLC(userAgent) {
		first.isBreak, first.uri, list.breaks = true, g.name+"/"+files[0].markedName(), list.breaks-1
	}
	list.ended, list.blocking = v.state == playout.Ended, false
	list.late = !list.ended && time.Since(v.added) >= overdue && usesFFmpeg(userAgent) // it does no harm if a cache gives it to others
	outage := !list.ended && v.outageTarget() > liveTarget
	if outage && usesFFmpeg(userAgent) {
		list.leastTarget = v.outageTarget()
	}
	caching = playlistCaching
	if ownGap && isVLC(userAgent) || (outage || owes || v.linger) && usesFFmpeg(userAgent) {
		caching = noCaching // a cache that ignores Vary would pass it to other players
	}
	return list.text(), ownGap || outage || owes || v.linger, caching
}

func (g *Gateway) serveFile(w http.ResponseWriter, r *http.Request, place string) {
	name, timeout := r.PathValue("file"), time.After(earlyWait)
	for v := g.current.Load(); ; v = g.current.Load() {
		v.noteFetch(r, name)
		if f := v.varying(name); f != nil && place == "" {
			serveFitted(w, r, f, name)
			return
		}
		if data, err := v.find(name, place); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		} else if data != nil {
			serveBytes(w, r, "video/mp4", fileCaching, data)
			return
		}
		if v.awaits(name) {
			select {
			case <-v.replaced:
				continue
			case <-timeout:
			case <-r.Context().Done():
			}
		}
		http.Error(w, "No such segment: only the last minute is kept.", http.StatusNotFound)
		return
	}
}

// varying returns the file with that name, if some players need it otherwise than the rest.
func (v *gatewayView) varying(name string) *gatewayFile {
	i := slices.IndexFunc(v.files, func(f *gatewayFile) bool {
		return (f.newSound > 0 || f.segment.Hole >= leastHole || f.spaced != nil) && f.name == withoutFirstMark.Replace(name)
	})
	if i < 0 {
		return nil
	}
	return v.files[i]
}

// serveFitted may give a player bytes of its own. No cache may keep those, so one that ignores Vary cannot pass them to another player.
func serveFitted(w http.ResponseWriter, r *http.Request, f *gatewayFile, name string) {
	seg, spaced := *f.segment, f.spaced != nil && isVLC(r.UserAgent())
	if spaced {
		seg.Video = f.spaced
	}
	seg, differs := fitted(seg, r.UserAgent(), f.newSound > 0)
	seg.Break = seg.Break || name != f.name
	caching := fileCaching
	if differs || spaced {
		caching = noCaching
	}
	data, err := seg.MP4(uint32(f.seq))
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Vary", "User-Agent")
	serveBytes(w, r, "video/mp4", caching, data)
}

func (v *gatewayView) find(name, place string) ([]byte, error) {
	for i, f := range slices.Backward(v.files) {
		switch {
		case place == movingUp && f.name == withoutFirstMark.Replace(name):
			return withKeyframeBefore(v.files[:i+1])
		case f.name == name && place == "":
			return f.data, nil
		case f.name == withoutFirstMark.Replace(name):
			seg := *f.segment
			seg.Break = seg.Break || name != f.name
			return browserMP4(seg, f.seq, place)
		case f.initName == name:
			return f.initData, nil
		}
	}
	return nil, nil
}

// awaits reports whether the name is that of one of the next few segments.
func (v *gatewayView) awaits(name string) bool {
	_, file, _ := strings.Cut(withoutFirstMark.Replace(name), "-")
	number, isInit, ok := parseFileName(file)
	return ok && !isInit && len(v.files) > 0 && number-v.files[len(v.files)-1].seq-1 < furthestAhead
}
