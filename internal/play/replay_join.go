package play

import (
	"context"
	"slices"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// This file has how a Replay passes from one run to another between keyframes. Each origin has timestamps of its own, so
// the pictures stay on the timeline of their keyframe. The next keyframe begins a new stretch.

// countsOn reports whether entry i is the next of the same origin. One that goes on in a new epoch keeps its places and its timestamps.
func (rp Replay) countsOn(i int) bool {
	last, next := rp.Entries[i-1].Seq, rp.Entries[i].Seq
	return next == last+1 || chunk.Follows(last, next) && chunk.SameOrigin(last, next) && !rp.Entries[i].Keyframe
}

func (rp Replay) changesRun(i int) bool {
	return i < len(rp.Entries) && chunk.EpochOf(rp.Entries[i].Seq) != chunk.EpochOf(rp.Entries[i-1].Seq)
}

// maxStrays is how many of a run's first chunks are read in search of one that joins.
const maxStrays = 3

// withoutStrays leaves out the first chunks of a run if a later one is the first that can be decoded, and a lone chunk that adds nothing between two others.
// It looks at the runs that begin between two entries.
func (rp Replay) withoutStrays(from, to int) Replay {
	for i := min(to, len(rp.Entries)-1); i > from; i-- {
		if !rp.changesRun(i) || rp.Entries[i].Keyframe {
			continue
		}
		if rp.follows(i) {
			if rp.addsNothing(i) {
				rp.Entries = slices.Concat(rp.Entries[:i], rp.Entries[i+1:])
			}
			continue
		}
		later := rp.Entries[i+1 : min(i+1+maxStrays, len(rp.Entries))]
		strays := 1 + slices.IndexFunc(later, func(e Entry) bool { return e.Keyframe || rp.joined(rp.Entries[i-1].Seq, e.Seq) })
		if inner := slices.IndexFunc(rp.Entries[i:i+strays], rp.hasKeyframeBeyond(rp.Entries[i-1])); inner >= 0 && rp.Entries[i+strays].Keyframe {
			strays = inner // withInnerKeyframes goes on there
		}
		rp.Entries = slices.Concat(rp.Entries[:i], rp.Entries[i+strays:])
	}
	return rp
}

// hasKeyframeBeyond returns a test of whether an entry that has been read has a keyframe inside it which the last one lacks.
func (rp Replay) hasKeyframeBeyond(last Entry) func(Entry) bool {
	return func(e Entry) bool {
		c := rp.read[e.Seq]
		return c.FirstKeyframe() > 0 && c.FromKeyframe(nil).BeginsWithin(rp.read[last.Seq].Video) == 0
	}
}

// addsNothing reports whether entry i is a lone chunk of its run, whose pictures are all in the entries beside it.
func (rp Replay) addsNothing(i int) bool {
	if i == 0 || !rp.changesRun(i) || !rp.changesRun(i+1) {
		return false
	}
	last, own, next := rp.Entries[i-1], rp.Entries[i], rp.Entries[i+1]
	return !own.Keyframe && next.Keyframe && rp.meet(last.Seq, own.Seq, next.Seq)
}

// around returns the replay without the strays that a chunk's segment would meet, and that chunk's index.
func (rp Replay) around(seq uint64) (_ Replay, i int, found bool) {
	isChunk := func(e Entry) bool { return e.Seq == seq }
	i = slices.IndexFunc(rp.Entries, isChunk)
	key := max(0, i)
	for key > 0 && !rp.Entries[key].Keyframe {
		key--
	}
	rp = rp.withoutStrays(max(0, key-2), i+1)
	i = slices.IndexFunc(rp.Entries, isChunk)
	return rp, max(0, i), i >= 0
}

// hasOwnKeyframe reports whether entry i can be decoded from a keyframe with the same timestamps.
func (rp Replay) hasOwnKeyframe(i int) bool {
	for i > 0 && !rp.Entries[i].Keyframe && rp.countsOn(i) {
		i--
	}
	return rp.Entries[i].Keyframe
}

// reading prepares the replay for one request.
func (rp Replay) reading(ctx context.Context) Replay {
	rp.read = map[uint64]media.Content{}
	rp.joined = rp.joinFinder(ctx)
	rp.meet = func(last, between, next uint64) bool {
		if !rp.joined(last, between) {
			return false
		}
		c := rp.read[between]
		if rest, _, _ := goOnFrom(rp.read[last], c); rest.Video[0].IDR {
			after, err := rp.content(ctx, next)
			return err == nil && len(rest.Video) < len(c.Video) && after.BeginsWithin(c.Video) == len(c.Video)-len(rest.Video)
		}
		return false
	}
	return rp
}

// joinFinder returns Replay.joined. A chunk that cannot be fetched is tried only once, and joins nothing.
func (rp Replay) joinFinder(ctx context.Context) func(last, next uint64) bool {
	found := map[[2]uint64]bool{}
	return func(last, next uint64) bool {
		joined, tried := found[[2]uint64{last, next}]
		if tried {
			return joined
		}
		before, errBefore := rp.content(ctx, last)
		after, errAfter := rp.content(ctx, next)
		if errBefore == nil && errAfter == nil {
			_, _, joined = goOnFrom(before, after)
		}
		found[[2]uint64{last, next}] = joined
		return joined
	}
}

// goOnFrom returns what a chunk has beyond another run's, and by how much it must be moved to follow that.
func goOnFrom(before, c media.Content) (rest media.Content, shift media.Ticks, joined bool) {
	rest, joined = c.Beyond(before.Follows.After(before.Video...))
	had := media.Segment{Video: before.Video}
	shift = had.Video[0].DTS + had.Length() - rest.Video[0].DTS
	if n := len(before.Audio); n > 0 {
		heard := before.Audio[n-1].DTS + before.Audio[n-1].Length/2
		rest.Audio = slices.DeleteFunc(slices.Clone(rest.Audio), func(f media.Frame) bool { return f.DTS+shift <= heard })
	}
	return rest, shift, joined
}

// aligned returns what entry i adds to the show, on the timeline of its keyframe in entry key.
func (rp Replay) aligned(ctx context.Context, i, key int) (media.Content, error) {
	content, err := rp.content(ctx, rp.Entries[i].Seq)
	if err != nil {
		return content, err
	}
	var shift media.Ticks
	for j := key + 1; j <= i; j++ {
		if rp.countsOn(j) {
			continue
		}
		rest, step, _ := goOnFrom(rp.read[rp.Entries[j-1].Seq], rp.read[rp.Entries[j].Seq]) // keyframeOf has read both
		shift += step
		if j == i {
			content = rest
		}
	}
	content.Video, content.Audio = media.Shifted(content.Video, shift), media.Shifted(content.Audio, shift)
	return content, nil
}

// upToNextRun ends entry i at a keyframe within it, if the next run begins with that one.
func (rp Replay) upToNextRun(ctx context.Context, i int, c media.Content) media.Content {
	isKeyframe := func(f media.Frame) bool { return f.IDR }
	if !rp.changesRun(i+1) || !rp.Entries[i+1].Keyframe || !slices.ContainsFunc(c.Video[1:], isKeyframe) {
		return c
	}
	next, err := rp.content(ctx, rp.Entries[i+1].Seq)
	if err != nil {
		return c
	}
	if count := next.BeginsWithin(c.Video); count > 0 {
		end := c.Video[count].DTS
		c.Video, c.Audio = c.Video[:count], slices.DeleteFunc(c.Audio, func(f media.Frame) bool { return f.DTS >= end })
	}
	return c
}

// decodable says for each entry whether it has a keyframe, or follows one with no picture missing.
func (rp Replay) decodable() []bool {
	can := make([]bool, len(rp.Entries))
	for i, e := range rp.Entries {
		can[i] = e.Keyframe || i > 0 && can[i-1] && rp.follows(i)
	}
	return can
}

// Playable returns the numbers of the chunks whose pictures the playlist has. It leaves out the other listed ones for want of a keyframe.
func (rp Replay) Playable(ctx context.Context) map[uint64]bool {
	rp = rp.reading(ctx)
	playable := map[uint64]bool{}
	for i, e := range rp.Entries {
		playable[e.Seq] = rp.addsNothing(i)
	}
	rp = rp.withoutStrays(0, len(rp.Entries)).listed("").withInnerKeyframes(ctx)
	for i, can := range rp.decodable() {
		playable[rp.Entries[i].Seq] = can
	}
	return playable
}
