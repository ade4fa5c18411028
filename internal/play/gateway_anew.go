package play

// A playlist that begins anew takes away the segments that players have yet to fetch, so it waits for them.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"umbra/internal/base/wait"
)

const lookForPlayersEvery = 50 * time.Millisecond

func (v *gatewayView) noteFetch(r *http.Request, name string) {
	name = withoutFirstMark.Replace(name)
	if i := slices.IndexFunc(v.files, func(f *gatewayFile) bool { return f.name == name }); i >= 0 {
		v.files[i].fetched.Store(true)
		v.files[i].fetchers.note(r)
	}
}

// awaitPlayers returns once the view's playlist may be replaced. Each player reloads it within the target duration.
// One that is late, or a cache, may take until holdBack to fetch the last segment.
func (v *gatewayView) awaitPlayers(ctx context.Context) {
	files, _ := v.run()
	files = files[max(0, len(files)-playlistLength):]
	if !slices.ContainsFunc(files, func(f *gatewayFile) bool { return f.fetched.Load() }) {
		return
	}
	wait.For(ctx, liveTarget-time.Since(v.added))
	for !files[len(files)-1].fetched.Load() && time.Since(v.added) < holdBack && wait.For(ctx, lookForPlayersEvery) {
	}
}
