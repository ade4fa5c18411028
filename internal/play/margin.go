package play

import (
	"context"
	"net/http"
	"strings"

	"umbra/internal/stream/playout"
)

// mpv starts three files from a playlist's end, shows the first keyframe from there at once, and keeps that distance.
// At a change to the small picture it would run dry, and then pause for a second. That picture comes up to a second later,
// mpv may find it only at its next reload, and its decoder reads a second of it ahead.

// mpvStartsBack is that distance, and mpvNeeds is how many files cover a change.
const mpvStartsBack, mpvNeeds = 3, 4

// isOpenedByMPV reports whether a request is one of mpv's first. It reloads a playlist on a connection that it keeps.
func isOpenedByMPV(r *http.Request) bool {
	return strings.Contains(r.UserAgent(), "mpv") && r.Close && r.ProtoAtLeast(1, 1)
}

// awaitMargin waits up to firstWait until a keyframe has that margin. It returns a view that makes mpv start there.
func (h *Hub) awaitMargin(ctx context.Context, cache *segmentCache) view {
	ctx, cancel := context.WithTimeout(ctx, firstWait)
	defer cancel()
	v := cache.view()
	for v.at.playerState() == playout.Live && v.files.comeEachSecond() && !v.files.hasMargin() && h.wait(ctx, v.at) == nil {
		v = cache.view()
	}
	if v.files.hasMargin() && !v.ended() {
		v.files = v.files[:len(v.files)-mpvNeeds+mpvStartsBack]
	}
	return v
}

// comeEachSecond is false for a slow camera, whose next pictures are not worth waiting for.
func (l liveList) comeEachSecond() bool {
	return len(l) > 0 && !l.last().continues && l.last().length <= longestChunk
}

func (l liveList) hasMargin() bool {
	return l.comeEachSecond() && len(l) >= mpvNeeds && l[len(l)-mpvNeeds].keyframe
}
