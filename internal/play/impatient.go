package play

// Some versions of ffmpeg, and mpv with them, quit as if the show had ended when two reloads in a row have nothing new.
// Not every request tells those versions from the rest. So any that has the last segment gets its next playlist only with a new one.

import (
	"context"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// overdue is when those players first reload a playlist whose last segment they have.
	overdue = time.Second
	// A player that is kept waiting gets a byte every keepWaiting, so that its own timeout does not pass.
	keepWaiting = 5 * time.Second
)

// fetchers are up to maxStreams players of that kind that have asked for a segment.
type fetchers struct {
	mu      sync.Mutex
	players map[uint64]fetches // several on one host can look alike
}

type fetches struct {
	count  int
	latest time.Time
}

var playerSeed = maphash.MakeSeed()

func playerOf(r *http.Request) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return maphash.String(playerSeed, host+" "+r.UserAgent())
}

func (f *fetchers) note(r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if usesFFmpeg(r.UserAgent()) && len(f.players) < maxStreams {
		if f.players == nil {
			f.players = map[uint64]fetches{}
		}
		f.players[playerOf(r)] = fetches{f.players[playerOf(r)].count + 1, time.Now()}
	}
}

// mayNotHaveBegun reports whether the one that asks, or one like it, has only just asked. ffmpeg asks a segment ahead, and drops that one if a reload no longer lists it.
func (f *fetchers) mayNotHaveBegun(r *http.Request) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.players[playerOf(r)].latest) < liveTarget
}

// mayBeImpatient reports whether a player is ffmpeg 6, or mpv, which does not say what it is built on.
func mayBeImpatient(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Lavf/60.") || strings.Contains(r.UserAgent(), "mpv")
}

// isDirect reports whether a request of such a player has come through no cache, which would take its Range away.
func isDirect(r *http.Request) bool { return r.Header.Get("Range") != "" }

// like returns how many of them look like the one that asks.
func (f *fetchers) like(r *http.Request) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.players[playerOf(r)].count
}

// waitsForNext reports whether a request for the playlist is a reload by one of them, and the segment, which came at the given time, is no longer new.
// They open a playlist on a connection that they close. A cache must not be kept waiting.
func (f *fetchers) waitsForNext(r *http.Request, came time.Time) bool {
	return f.like(r) > 0 && !r.Close && isDirect(r) && time.Since(came) >= overdue
}

// holdPlayer begins a playlist at once, and sends the rest when await returns one. await returns nil if its context ends first.
func holdPlayer(w http.ResponseWriter, r *http.Request, await func(context.Context) []byte) {
	setHeaders(w, playlistType, noCaching)
	control := http.NewResponseController(w)
	send := func(text string) bool {
		control.SetWriteDeadline(time.Now().Add(writeLimit))
		_, err := io.WriteString(w, text)
		return err == nil && control.Flush() == nil && r.Context().Err() == nil
	}
	for text := playlistStart; send(text); text = "\n" {
		ctx, cancel := context.WithTimeout(r.Context(), keepWaiting)
		list := await(ctx)
		if cancel(); list != nil {
			send(strings.TrimPrefix(string(list), playlistStart))
			return
		}
	}
}
