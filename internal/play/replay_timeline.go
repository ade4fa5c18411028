package play

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"umbra/internal/stream/media"
)

// ffmpeg and mpv ignore a discontinuity, and drop pictures whose timestamps they have passed. Seconds that fill a hole
// have a timeline of their own. So if a replay has some, its playlist tells each segment where its stretch begins.

// stretchQuery gives the stretch's first chunk, and the timestamp that this is to have.
const stretchQuery, stretchFormat = "stretch", "%d-%d"

// stretchSlack is the most by which a stretch's last chunk is longer than the playlist says.
const stretchSlack = 250 * time.Millisecond

// placeStretches adds that query to a playlist's items, which are of the given chunks.
func placeStretches(items []item, chunks []uint64) {
	query, position := "", media.MaxSpan.Duration() // a long exposure's sound begins before its picture
	for i := range items {
		it := &items[i]
		if i == 0 || it.isBreak {
			position += stretchSlack
			query = stretchQuery + "=" + fmt.Sprintf(stretchFormat, chunks[i], media.TicksOf(position))
		}
		separator := "?"
		if strings.Contains(it.uri, "?") {
			separator = "&"
		}
		it.uri, position = it.uri+separator+query, position+it.length
	}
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
