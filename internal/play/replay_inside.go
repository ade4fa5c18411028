package play

import (
	"context"
	"slices"
	"time"

	"umbra/internal/stream/media"
)

// This file has how a Replay goes on after a gap at a keyframe inside a chunk, as an export does. The catalogue does not tell of those, so
// the chunks are read. One that has such a keyframe is cut there, and for the rest of the request counts as a chunk that begins with it.

// seekKeyframesFor is how long a playlist may spend on that. A stretch that it has not read begins at a later keyframe.
const seekKeyframesFor = 10 * time.Second

// withInnerKeyframes cuts the first chunk that has a keyframe in each stretch that begins with none.
func (rp Replay) withInnerKeyframes(ctx context.Context) Replay {
	ctx, cancel := context.WithTimeout(ctx, seekKeyframesFor)
	defer cancel()
	rp.Entries = slices.Clone(rp.Entries)
	for i, e := range rp.Entries {
		if !e.Keyframe && !rp.follows(i) {
			rp.cutFirst(ctx, i, len(rp.Entries))
		}
	}
	return rp
}

// withInnerKeyframeFor does so for the stretch of entry i, if that entry has no other keyframe that can be fetched.
// first says that the playlist has begun a stretch with it.
func (rp Replay) withInnerKeyframeFor(ctx context.Context, i int, first bool) Replay {
	from := i
	for !first && !rp.Entries[from].Keyframe && rp.follows(from) {
		from--
	}
	if rp.Entries[from].Keyframe {
		if from == i {
			return rp
		}
		if _, err := rp.content(ctx, rp.Entries[from].Seq); err == nil {
			return rp
		}
		from++
	}
	rp.Entries = slices.Clone(rp.Entries)
	rp.cutFirst(ctx, from, i)
	return rp
}

// cutFirst cuts the first of the entries from one to another that has a keyframe inside, and whose settings a later entry brings.
func (rp Replay) cutFirst(ctx context.Context, from, to int) {
	next := from + 1
	for next < len(rp.Entries) && !rp.Entries[next].Keyframe && rp.follows(next) {
		next++
	}
	if next == len(rp.Entries) || rp.Entries[next].Break || !rp.follows(next) && !rp.Entries[next].Rejoins {
		return
	}
	for i := max(from, next-media.SettingsReach); i < next && i <= to; i++ {
		e := &rp.Entries[i]
		whole, err := rp.content(ctx, e.Seq)
		if err != nil || whole.FirstKeyframe() < 0 {
			continue
		}
		if later, err := rp.content(ctx, rp.Entries[next].Seq); err == nil && later.Settings != nil {
			rest := whole.FromKeyframe(later.Settings)
			e.Time = e.Time.Add((rest.Video[0].DTS - whole.Video[0].DTS).Duration())
			rp.read[e.Seq], e.Keyframe, e.Break, e.cut = rest, true, true, true
		}
		return
	}
}
