package play

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

const (
	// firstWait is how long a request waits for the first picture. ffmpeg, mpv and VLC give up on an
	// empty playlist, and wait for a slow one.
	firstWait = 15 * time.Second
	// blockingWait is how long a blocking reload waits for the segment that it names, before it gets 503.
	blockingWait = 3 * liveTarget
	// outageWait is how long other requests wait for a new segment, before they get the playlist as it is.
	outageWait = 3 * time.Second
	// After an outage of longOutage, players that would soon give up are kept waiting instead.
	longOutage = time.Minute
	// furthestAhead is how far beyond the last segment a blocking reload may ask.
	furthestAhead = 2
)

// playlistRequest is the query of a request for the live playlist.
type playlistRequest struct {
	blocking bool
	wanted   uint64
	// forPage marks the viewer's own page, which keeps its own distance from live and outlasts any
	// outage. It starts nearer the end than the standard advises, and never gets 503 for a late segment.
	forPage bool
}

func parsePlaylistRequest(query url.Values) (playlistRequest, error) {
	req := playlistRequest{blocking: query.Has("_HLS_msn"), forPage: query.Get("player") == "page"}
	var err error
	if req.blocking {
		if req.wanted, err = strconv.ParseUint(query.Get("_HLS_msn"), 10, 64); err != nil {
			return req, errors.New("_HLS_msn must be a segment's number")
		}
	} else if query.Has("_HLS_part") {
		return req, errors.New("_HLS_part needs _HLS_msn")
	}
	return req, nil
}

// servePlaylist supports HLS's blocking reload: with _HLS_msn=N it answers the moment that segment
// N exists, which saves a polling player half a second on average.
func (h *Hub) servePlaylist(w http.ResponseWriter, r *http.Request) {
	req, err := parsePlaylistRequest(r.URL.Query())
	cache := h.hlsCacheFor(r)
	if req.forPage {
		cache = &h.pageCache
	}
	view := cache.view()
	if onlyWarms(r) {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if err == nil && len(view.files) > 0 && !view.ended() && req.wanted > view.files.last().number+furthestAhead {
		err = fmt.Errorf("_HLS_msn is too far ahead: the last segment is %d", view.files.last().number)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	strict, limit := req.blocking && !req.forPage, outageWait
	switch {
	case strict:
		limit = blockingWait
	case len(view.files) == 0:
		limit = firstWait
	case view.at.playerState() != playout.Live:
		// ffmpeg and mpv give up after 100 reloads with nothing new. Slow answers make that five minutes.
		req.wanted = view.files.last().number + 1
	}
	ctx, cancel := context.WithTimeout(r.Context(), limit)
	defer cancel()
	for !view.files.reaches(req.wanted) && !view.ended() && (strict || view.problem == nil) && h.wait(ctx, view.at) == nil {
		view = cache.view()
	}
	if isOpenedByMPV(r) {
		view = h.awaitMargin(r.Context(), cache)
	}
	switch {
	case !req.blocking && !req.forPage && view.wouldEndPlayer(r):
		h.holdForPicture(w, r, view)
	case len(view.files) == 0:
		unavailable(w, whyEmpty(view.problem, view.at.playerState()))
	case strict && !view.files.reaches(req.wanted) && !view.ended():
		unavailable(w, fmt.Sprintf("Segment %d has not come. The viewer's state is %s.", req.wanted, view.at.playerState()))
	default:
		view.playlist(req.forPage).serve(w, r)
	}
}

// wouldEndPlayer reports whether a player would give up for want of pictures that may yet come.
func (v view) wouldEndPlayer(r *http.Request) bool {
	userAgent := r.UserAgent()
	if v.ended() || v.problem != nil {
		return false
	} else if len(v.files) == 0 {
		return usesFFmpeg(userAgent) || isVLC(userAgent)
	}
	last := v.files.last()
	return usesFFmpeg(userAgent) && time.Since(last.came) > longOutage || last.fetchers.waitsForNext(r, last.came)
}

// holdForPicture answers when there is a newer picture than the view has.
func (h *Hub) holdForPicture(w http.ResponseWriter, r *http.Request, v view) {
	var wanted uint64
	if len(v.files) > 0 {
		wanted = v.files.last().number + 1
	}
	holdPlayer(w, r, func(ctx context.Context) []byte {
		for ; !v.files.reaches(wanted) && !v.ended() && v.problem == nil; v = h.hlsCacheFor(r).view() {
			if err := h.wait(ctx, v.at); err == errClosed {
				break
			} else if err != nil {
				return nil
			}
		}
		if isOpenedByMPV(r) {
			v = h.awaitMargin(r.Context(), h.hlsCacheFor(r))
		}
		if len(v.files) == 0 {
			return []byte(playlistStart)
		}
		return v.playlist(false).text()
	})
}

func (v view) playlist(forPage bool) playlist {
	listed, folder := v.files.window(), "live"
	if forPage {
		folder = "live/page"
	}
	list := listed.playlist(forPage, func(i int) (uri, initURI string) {
		return fmt.Sprintf("%s/%d.m4s", folder, listed[i].number), fmt.Sprintf("%s/%d.mp4", folder, listed[i].init)
	})
	list.ended = v.ended()
	return list
}

// playlist lists all these files, under the addresses that names gives.
func (l liveList) playlist(forPage bool, names func(i int) (uri, initURI string)) playlist {
	start := l.start(forPage)
	list := playlist{number: l[0].number, breaks: l[0].breaks, live: true, blocking: true}
	for i, f := range l {
		uri, initURI := names(i)
		list.items = append(list.items, item{
			uri:     uri,
			initURI: initURI,
			isBreak: i > 0 && f.breaks != l[i-1].breaks,
			time:    f.time,
			length:  f.length,
			isStart: i == start,
		})
	}
	return list
}

func (c *segmentCache) serveFile(w http.ResponseWriter, r *http.Request) {
	if number, isInit, ok := parseFileName(r.PathValue("file")); ok {
		view := c.view()
		for _, f := range slices.Concat(view.files, view.lapsed) {
			if isInit && f.init == number {
				serveMP4(w, r, f.settings.Init)
				return
			} else if !isInit && f.number == number {
				f.fetchers.note(r)
				serveSegment(w, r, f.partFor(r.UserAgent()), f.number)
				return
			}
		}
	}
	http.Error(w, "No such segment: only the last half minute is kept.", http.StatusNotFound)
}

// partFor returns the file as a player needs it.
func (f *liveFile) partFor(userAgent string) media.Segment {
	part, _ := fitted(*f.part, userAgent, f.soundChanged)
	return part
}
