package play

// A playlist that begins anew takes away the segments that players have yet to fetch, so it waits for them.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"umbra/internal/base/wait"
)

const (
	lookForPlayersEvery = 50 * time.Millisecond
	// An ffmpeg that reads at playing speed fetches a segment up to pacedLag after it came. Behind a cache, nothing shows that there is one.
	pacedLag = 5 * time.Second
)

// seenBy returns the view that a player gets. For ffmpeg and mpv, which a cache keeps together, the old playlist stays for pacedLag.
// For a patient one that asks directly, and lacks its end, it stays up to twice as long.
func (v *gatewayView) seenBy(r *http.Request) *gatewayView {
	if v.former == nil || !usesFFmpeg(r.UserAgent()) {
		return v
	}
	if v.lingers() || isDirect(r) && !mayBeImpatient(r) && time.Since(v.former.added) < 2*pacedLag && (!v.former.allHaveLast(r) || v.former.last().fetchers.mayNotHaveBegun(r)) {
		return v.former
	}
	return v
}

func (v *gatewayView) last() *gatewayFile { return v.files[len(v.files)-1] }

func (v *gatewayView) lingers() bool { return v.former != nil && time.Since(v.former.added) < pacedLag }

// beginAnew comes just before a file that cannot follow the last in one playlist.
// The playlist that ends takes the place of any that still lingers, or those players would never see it.
func (v *gatewayView) beginAnew(ctx context.Context) {
	hasPlayers := v.awaitPlayers(ctx)
	if v.former = nil; hasPlayers {
		former := *v
		former.former, former.linger = nil, true
		v.former = &former
		if until := v.added.Add(2*pacedLag + holdBack); until.After(v.owed.until) && until.After(time.Now()) {
			v.owed = owedFiles{until: until} // all of the new playlist
		}
	}
	v.unbroken = 0
}

// allHaveLast reports whether each player that looks like the one that asks has fetched the last file.
func (v *gatewayView) allHaveLast(r *http.Request) bool {
	recent := v.files[max(0, len(v.files)-playlistLength):]
	last := recent[len(recent)-1].fetchers.like(r)
	return !slices.ContainsFunc(recent, func(f *gatewayFile) bool { return f.fetchers.like(r) > last })
}

func (v *gatewayView) noteFetch(r *http.Request, name string) {
	name = withoutFirstMark.Replace(name)
	if i := slices.IndexFunc(v.files, func(f *gatewayFile) bool { return f.name == name }); i >= 0 {
		v.files[i].fetched.Store(true)
		v.files[i].fetchers.note(r)
	}
}

// awaitPlayers returns once the view's playlists may be replaced, and reports whether it has players. Each player reloads within the target duration.
// One that is late, or a cache, may take until holdBack to fetch the last segment.
func (v *gatewayView) awaitPlayers(ctx context.Context) bool {
	recent := playlistLength
	if v.former != nil { // some players have been kept from the newest
		recent += min(v.unbroken, playlistLength)
	}
	if !anyFetched(v.files, recent) {
		return false
	}
	wait.For(ctx, liveTarget-time.Since(v.added))
	for (v.isBeingFetched() || v.lingers() && v.former.isBeingFetched()) && time.Since(v.added) < holdBack && wait.For(ctx, lookForPlayersEvery) {
	}
	return true
}

// isBeingFetched reports whether the playlist has players, none of whom has come to its end.
func (v *gatewayView) isBeingFetched() bool {
	return anyFetched(v.files, min(v.unbroken, playlistLength)) && !v.last().fetched.Load()
}

// anyFetched looks at so many of the newest files.
func anyFetched(files []*gatewayFile, newest int) bool {
	return slices.ContainsFunc(files[max(0, len(files)-newest):], func(f *gatewayFile) bool { return f.fetched.Load() })
}
