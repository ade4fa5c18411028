package play

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"umbra/internal/stream/media"
)

// hls.js begins a stretch where the sound before it ends. With B-frames, its first picture is shown some time after that.
// This file ends the sound so that the pictures of two stretches neither overlap nor leave a hole.

// thenQuery is how the Archive page names the chunk that it will play after a stretch's last.
const thenQuery = "then"

// mostReordered is the most B-frames that encoders put in a row.
const mostReordered = 16

// endSound does that for entry i, which is the last of its stretch.
func (rp Replay) endSound(r *http.Request, seg *media.Segment, i, key int) {
	end := media.ShownEnd(rp.lastShown(r.Context(), seg.Video, i, key))
	then, err := strconv.ParseUint(r.URL.Query().Get(thenQuery), 10, 64)
	if err != nil {
		seg.EndSilenceAt(end)
		return
	}
	next := end - rp.soundLead(r.Context(), then)
	seg.EndSilenceAt(next)
	// Firefox waits for good unless the next picture follows the last that it has decoded, in either decoding or showing.
	seg.Video = slices.Clone(seg.Video)
	if last := &seg.Video[len(seg.Video)-1]; next-last.DTS-last.Length >= leastHole {
		last.Length = end - last.DTS - last.Delay
	}
}

// lastShown returns entry i's pictures. If they are all B-frames, it adds those back to the one that is shown after them.
func (rp Replay) lastShown(ctx context.Context, pictures []media.Frame, i, key int) []media.Frame {
	delay := rp.read[rp.Entries[key].Seq].Video[0].Delay
	overtakes := func(f media.Frame) bool { return f.Delay > delay+f.Length/2 || f.IDR }
	for ; delay > 0 && i > key && len(pictures) <= mostReordered && !slices.ContainsFunc(pictures, overtakes); i-- {
		before, err := rp.aligned(ctx, i-1, key)
		if err != nil {
			break
		}
		pictures = slices.Concat(before.Video, pictures)
	}
	return pictures
}

// soundLead returns how long the sound of a stretch's first chunk plays before its first picture is shown, or zero if it cannot be fetched.
func (rp Replay) soundLead(ctx context.Context, seq uint64) media.Ticks {
	content, err := rp.content(ctx, seq)
	if err != nil || content.Settings == nil {
		return 0
	}
	content.Break = true
	seg := media.Standalone(content, *content.Settings, false)
	return seg.Video[0].DTS + seg.Video[0].Delay - min(seg.Audio[0].DTS, seg.Video[0].DTS)
}
