package play

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"umbra/internal/stream/media"
)

// ffmpeg and mpv ignore a discontinuity, and drop pictures whose timestamps they have passed. Each run has a timeline
// of its own, and so have seconds that fill a hole. If a replay has several, its playlist tells each segment where its stretch begins.

// stretchQuery gives the stretch's first chunk, and the timestamp that this is to have.
const stretchQuery, stretchFormat = "stretch", "%d-%d"

const (
	// stretchSlack is for sound that ends after a stretch's pictures, or begins before them.
	stretchSlack = 100 * time.Millisecond
	// measureFor is how long a playlist may spend on reading the stretches' ends. The dates give their lengths only roughly.
	measureFor = 5 * time.Second
	// unmeasuredSlack follows a stretch that was not read. It is so long that players leap over it.
	unmeasuredSlack = 30 * time.Second
)

// timestampsMayFall reports whether the replay has late seconds, several runs, or a chunk after a later one of the same run.
func (rp Replay) timestampsMayFall() bool {
	for i, e := range rp.Entries {
		if e.Late || i > 0 && (rp.changesRun(i) || e.Seq < rp.Entries[i-1].Seq) {
			return true
		}
	}
	return false
}

// placeStretches adds stretchQuery to a playlist's items, which are of the entries with the given indexes.
func (rp Replay) placeStretches(ctx context.Context, items []item, entries []int) {
	ctx, cancel := context.WithTimeout(ctx, measureFor)
	defer cancel()
	start := media.MaxSpan.Duration() // a long exposure's sound begins before its picture
	first, listed := entries[0], time.Duration(0)
	for i := range items {
		it, separator := &items[i], "?"
		if strings.Contains(it.uri, "?") {
			separator = "&"
		}
		it.uri += separator + stretchQuery + "=" + fmt.Sprintf(stretchFormat, rp.Entries[first].Seq, media.TicksOf(start))
		listed += it.length
		if i+1 < len(items) && items[i+1].isBreak {
			start += rp.roomFor(ctx, first, entries[i], listed)
			first, listed = entries[i+1], 0
		}
	}
}

// roomFor returns the time that the stretch from one entry to another needs.
func (rp Replay) roomFor(ctx context.Context, first, last int, listed time.Duration) time.Duration {
	head, errHead := rp.content(ctx, rp.Entries[first].Seq)
	tail, errTail := rp.aligned(ctx, last, rp.keyframeOf(last))
	if errHead != nil || errTail != nil {
		return listed + unmeasuredSlack
	}
	measured := tail.Video[0].DTS + (&media.Segment{Video: tail.Video}).Length() - head.Video[0].DTS
	return max(0, measured.Duration()) + stretchSlack
}

// moveAsAsked carries out that query. If the stretch's first chunk cannot be fetched, the segment keeps its own times.
func (rp Replay) moveAsAsked(r *http.Request, seg *media.Segment) {
	var first uint64
	var start media.Ticks
	_, err := fmt.Sscanf(r.URL.Query().Get(stretchQuery), stretchFormat, &first, &start)
	if err != nil {
		return
	}
	content, err := rp.content(r.Context(), first)
	if err == nil {
		shift := start - content.Video[0].DTS
		seg.Video, seg.Audio = media.Shifted(seg.Video, shift), media.Shifted(seg.Audio, shift)
	}
}
