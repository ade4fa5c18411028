package play

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// watchers notices the players that take the live video.
type watchers struct {
	open   atomic.Int32
	leftAt atomic.Pointer[time.Time]
}

func (ws *watchers) note(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ws.open.Add(1)
		defer func() {
			ws.leftAt.Store(new(time.Now()))
			ws.open.Add(-1)
		}()
		serve(w, r)
	}
}

// onlyWarms reports whether a request for the playlist is from a page that looks back, and wants segments made for its return.
func onlyWarms(r *http.Request) bool { return r.URL.Query().Has("warm") }

// notePlaylist counts those who wait for a segment, since none comes while the slot is lent.
func (h *Hub) notePlaylist(serve http.HandlerFunc) http.HandlerFunc {
	forPage, forPlayer := h.pages.note(serve), h.players.note(serve)
	return func(w http.ResponseWriter, r *http.Request) {
		switch req, _ := parsePlaylistRequest(r.URL.Query()); {
		case onlyWarms(r):
			serve(w, r)
		case req.forPage:
			forPage(w, r)
		default:
			forPlayer(w, r)
		}
	}
}

// Unwatched reports whether no player is taking the live video. A page, which says when it looks back, must have asked for nothing since
// a given time, or for longer than it waits between playlists. Any other player must have asked for nothing for longer than a segment lasts.
func (h *Hub) Unwatched(pagesSince time.Time) bool {
	const longestSegment, pagesPause = 10 * time.Second, 3 * time.Second
	now := time.Now()
	return h.players.quietSince(now.Add(-longestSegment)) && (h.pages.quietSince(pagesSince) || h.pages.quietSince(now.Add(-pagesPause)))
}

// ForgetStale lets go of all chunks if the newest is too old to be live. A player that comes later then waits for a new one.
// It is for a viewer that has lent its slot, whose state stays "live" though no video comes.
func (h *Hub) ForgetStale() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if h.chunks == 0 || slices.ContainsFunc(h.events, func(e event) bool { return e.liveUntil.After(now) }) {
		return
	}
	for len(h.events) > 0 {
		h.dropOldest()
	}
	h.newest.index++ // so that even a reader which has had every event finds that it has missed one
	h.oldest = h.newest
}

func (ws *watchers) quietSince(t time.Time) bool {
	left := ws.leftAt.Load()
	return ws.open.Load() == 0 && (left == nil || left.Before(t))
}
