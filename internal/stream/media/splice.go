package media

import (
	"bytes"
	"slices"

	"umbra/internal/stream/chunk"
)

// Segment is a chunk made ready for players: on the splicer's timeline, and always with sound.
type Segment struct {
	Settings Settings
	// Break says that something was cut out before this segment, or that its settings are new.
	Break        bool
	Video, Audio []Frame
	// Hole is the time from the end of the last segment's pictures to this one's first, where that is known.
	Hole Ticks
}

// Keyframe reports whether a player can start here.
func (s *Segment) Keyframe() bool { return s.Video[0].IDR }

// Length is how long the picture lasts.
func (s *Segment) Length() Ticks { return s.end() - s.Video[0].DTS }

// MP4 returns the segment as a file for HLS. After a break it repeats the initialisation segment:
// VLC restarts its demuxer at a discontinuity, and stops for good if none follows.
func (s *Segment) MP4(number uint32) ([]byte, error) {
	fragment := Fragment(number, s.Video, s.Audio)
	if !s.Break {
		return fragment, nil
	}
	init, err := s.Settings.Init()
	return append(init, fragment...), err
}

// Split cuts the segment into n parts that stand for equal times. Each has its share of the sound, and
// the pictures that begin in its time. A part may have no picture, so only MP4 may be called on it.
func (s *Segment) Split(n int) []*Segment {
	parts := make([]*Segment, n)
	for i := range parts {
		parts[i] = &Segment{Settings: s.Settings, Break: s.Break && i == 0, Audio: s.Audio[i*len(s.Audio)/n : (i+1)*len(s.Audio)/n]}
	}
	parts[0].Hole = s.Hole
	for _, f := range s.Video {
		part := parts[(f.DTS-s.Video[0].DTS)*Ticks(n)/s.Length()]
		part.Video = append(part.Video, f)
	}
	return parts
}

func (s *Segment) end() Ticks {
	last := s.Video[len(s.Video)-1]
	return last.DTS + max(last.Length, 1)
}

// ShownEnd returns when the last of some pictures stops being shown.
func ShownEnd(pictures []Frame) (end Ticks) {
	for _, f := range pictures {
		end = max(end, f.DTS+f.Delay+f.Length)
	}
	return end
}

// soundWithPicture is the most of a picture's own sound that is expected in its chunk.
const soundWithPicture = Second / 10

// soundDue returns the time up to which the source's sound should have come with this segment. The sound
// of a long exposure comes only with the next picture, so silence must not take its place.
func (s *Segment) soundDue(source Audio) Ticks {
	if source == (Audio{}) {
		return s.end()
	}
	return min(s.end(), s.Video[len(s.Video)-1].DTS+soundWithPicture)
}

// Splicer joins chunks, whatever is missing between them, into one stream that players take
// without a reload. Its output starts on an IDR frame and resumes on one after each gap or break,
// its time never jumps, and its sound never stops: players that saw an audio track wait for it for
// ever, and cannot add one later.
//
// The zero value is ready.
type Splicer struct {
	started  bool
	seq      uint64   // the last chunk that was accepted
	lineage  Lineage  // after it
	pictures []Frame  // its own, with those that the one before had too
	source   Settings // as the encoder gave them
	shift    Ticks    // from the chunks' timeline to ours
	lastDTS  Ticks    // this and the next two are on our timeline
	end      Ticks
	shownEnd Ticks // when the last picture stops being shown
	sound    soundtrack
	paused   bool // sound with no picture has been laid since that chunk
}

// spliceStart is where the timeline begins. MPEG-TS needs room for a clock reference before it.
const spliceStart = 10 * Second

// Add returns the segment for chunk seq, or nil if it cannot be decoded without chunks that are
// missing. Numbers must rise.
func (sp *Splicer) Add(seq uint64, c Content) *Segment {
	seg, _ := sp.add(seq, c, false)
	return seg
}

// AddLive is Add for a viewer, which may have played the start of a second before another origin brought all of it.
func (sp *Splicer) AddLive(seq uint64, c Content) *Segment {
	if sp.started && chunk.EpochOf(seq) != chunk.EpochOf(sp.seq) && c.Follows == 0 && !c.repeatsFirst() {
		c, _ = c.Beyond(sp.lineage)
	}
	return sp.Add(seq, c)
}

// dropped counts the pictures of a chunk that its segment lacks, by the reason.
type dropped struct {
	repeated int // the last segment had them
	leading  int // see withoutLeading
}

// add is Add for a caller that may know that the chunk's pictures go on from the last one's, whatever its number and its flags say.
func (sp *Splicer) add(seq uint64, c Content, continues bool) (_ *Segment, left dropped) {
	given := c.Video
	next := sp.started && chunk.Follows(sp.seq, seq)
	// Two origins may have different pictures at one place, the same at two, or chunks that begin at different pictures.
	// One origin signs a sender's seconds again if that returns to air before its next keyframe.
	renumbered := chunk.EpochOf(seq) != chunk.EpochOf(sp.seq) || continues && !next
	if sp.started && renumbered && (c.Follows != 0 || c.BeginsWithin(sp.pictures) > 0) {
		c, next = c.Beyond(sp.lineage)
	}
	left.repeated = len(given) - len(c.Video)
	lineage := sp.lineage.After(c.Video...)
	if next && (seq != sp.seq+1 || sp.paused) {
		sp.shift = sp.end - c.Video[0].DTS // the timeline of another origin is its own, and no origin's has room for a long pause
	}
	first := c.Video[0].DTS + sp.shift
	follows := next && !c.Break && first > sp.lastDTS && first < sp.end+MaxSpan &&
		(c.Settings == nil || c.Settings.Equal(sp.source))
	if !follows {
		if c.Settings == nil {
			return nil, left
		}
		if !continues || !c.Settings.Equal(sp.source) {
			kept := withoutLeading(c.Video)
			left.leading, c.Video = len(c.Video)-len(kept), kept
		}
		sp.resume(c)
	}
	seg := &Segment{Break: sp.started && !follows, Video: Shifted(c.Video, sp.shift)}
	if follows {
		seg.Hole = first - sp.end
	}
	return sp.accept(seq, lineage, given, seg, c.Audio), left
}

// Continue is Add for pictures that the caller has made to follow the last segment's, whatever is missing between the chunks.
func (sp *Splicer) Continue(seq uint64, c Content) *Segment {
	sp.shift = sp.nextStart(c) - c.Video[0].DTS
	return sp.accept(seq, sp.lineage.After(c.Video...), c.Video, &Segment{Video: Shifted(c.Video, sp.shift)}, c.Audio)
}

// accept completes a segment that has its pictures, and goes on from it.
func (sp *Splicer) accept(seq uint64, lineage Lineage, given []Frame, seg *Segment, sound []Frame) *Segment {
	sp.started, sp.paused, sp.seq, sp.lineage, sp.pictures = true, false, seq, lineage, given
	sp.lastDTS, sp.end = seg.Video[len(seg.Video)-1].DTS, seg.end()
	sp.shownEnd = max(sp.shownEnd, ShownEnd(seg.Video))
	seg.Settings = Settings{SPS: sp.source.SPS, PPS: sp.source.PPS, Audio: sp.sound.format}
	seg.Audio = sp.sound.add(Shifted(sound, sp.shift), seg.soundDue(sp.source.Audio))
	return seg
}

// withoutLeading drops the pictures that come after a recovery point but are shown before it. They
// refer to pictures before it, which a decoder that starts there does not have.
func withoutLeading(video []Frame) []Frame {
	shown := video[0].DTS + video[0].Delay
	return slices.DeleteFunc(slices.Clone(video), func(f Frame) bool { return f.DTS+f.Delay < shown && !hasIDRSlice(video[0]) })
}

// nextStart is when c begins if it comes right after what came before, in both decoding and showing order.
func (sp *Splicer) nextStart(c Content) Ticks {
	return max(sp.end, sp.shownEnd-c.Video[0].Delay, spliceStart)
}

// resume begins anew at a keyframe chunk.
func (sp *Splicer) resume(c Content) {
	sp.source = *c.Settings
	start := sp.nextStart(c)
	sp.shift = start - c.Video[0].DTS
	switch {
	case !sp.started:
		sp.sound = newSoundtrack(sp.source.Audio, start)
	case sp.source.Audio != (Audio{}) && sp.source.Audio != sp.sound.format:
		sp.sound = newSoundtrack(sp.source.Audio, sp.sound.next())
	}
}

// Standalone makes a segment of one chunk, on the chunk's own timeline. The result depends on nothing but the
// arguments, so segments can be made in any order and on any peer. settings are those of the last keyframe chunk.
// last says that no chunk continues this one.
func Standalone(c Content, settings Settings, last bool) *Segment {
	seg := &Segment{Settings: settings, Break: c.Break, Video: c.Video}
	if settings.Audio == (Audio{}) {
		c.Audio = nil
	}
	sound := newSoundtrack(settings.Audio, 0)
	due := seg.soundDue(settings.Audio)
	var lead []Frame
	if len(c.Audio) > 0 {
		sound.start = max(c.Audio[0].DTS, 0)
		// A new encoder's sound can begin after its picture. A browser would meet that hole after the keyframe, and drop the pictures up to the next.
		for c.Break && sound.start >= c.Video[0].DTS && sound.start >= sound.format.Span(1) {
			sound.start -= sound.format.Span(1)
			lead = append(lead, Frame{DTS: sound.start, Data: silence[sound.format.Channels]})
		}
		slices.Reverse(lead)
	} else {
		// On a grid, so that the silence of one chunk ends where that of the next begins. It begins before
		// the first picture, because a browser that meets a hole in the sound drops pictures until the next keyframe.
		one := sound.format.Span(1)
		onGrid := func(t Ticks) Ticks { return max(0, (t-1)/one*one) }
		sound.start, sound.silent, due = onGrid(c.Video[0].DTS), true, max(onGrid(due), onGrid(c.Video[0].DTS)+1)
	}
	seg.Settings.Audio, seg.Audio = sound.format, sound.add(append(lead, c.Audio...), due)
	// A browser plays only what has both picture and sound, and waits for ever where the sound ends first.
	if last {
		seg.Audio = sound.pad(seg.Audio, max(seg.end(), ShownEnd(seg.Video)))
	} else if due-sound.next() > soundPatience {
		seg.Audio = sound.pad(seg.Audio, due)
	}
	return seg
}

// Follow notes the hole between the pictures of the segment before and this one's.
func (s *Segment) Follow(before *Segment) { s.Hole = s.Video[0].DTS - before.end() }

// WithoutHole has the first picture decoded that much sooner, and shown at the same time.
func (s Segment) WithoutHole() Segment {
	s.Video = slices.Clone(s.Video)
	first := &s.Video[0]
	first.DTS, first.Delay, first.Length, s.Hole = first.DTS-s.Hole, first.Delay+s.Hole, first.Length+s.Hole, 0
	return s
}

// EndSilenceAt adds silence after the segment's sound, or takes it off, so that it ends within a frame after the given time if it can.
func (s *Segment) EndSilenceAt(end Ticks) {
	last := s.Audio[len(s.Audio)-1]
	for len(s.Audio) > 1 && last.DTS >= end && bytes.Equal(last.Data, silence[s.Settings.Audio.Channels]) {
		s.Audio = s.Audio[:len(s.Audio)-1]
		last = s.Audio[len(s.Audio)-1]
	}
	sound := newSoundtrack(s.Settings.Audio, last.DTS+last.Length)
	s.Audio = sound.pad(s.Audio, end)
}

// MayFollowSilence reports whether the chunk has no sound from the time at which Standalone's silence for the chunk before would end.
func (c Content) MayFollowSilence() bool {
	return len(c.Audio) == 0 || c.Audio[0].DTS > c.Video[0].DTS-max(0, c.Video[0].Length-soundWithPicture)
}

// JoinSound puts silence before the segment's sound, back to where that of the segment before it ended.
func (s *Segment) JoinSound(before *Segment) {
	if len(s.Audio) == 0 || len(before.Audio) == 0 {
		return
	}
	last, format := before.Audio[len(before.Audio)-1], s.Settings.Audio
	sound := newSoundtrack(format, max(last.DTS+last.Length, s.Audio[0].DTS-MaxSpan))
	s.Audio = append(sound.pad(nil, s.Audio[0].DTS-format.Span(1)/2), s.Audio...)
}

// YieldToSound takes out the segment's silence wherever the chunks before and after it have sound. A browser whose sound goes
// back in time drops the pictures up to the next keyframe. If nothing is left, the last frame is repeated, since a segment needs one.
func (s *Segment) YieldToSound(before *Segment, after []Frame) {
	if len(before.Audio) == 0 || len(after) == 0 {
		return
	}
	last := before.Audio[len(before.Audio)-1]
	s.Audio = slices.DeleteFunc(s.Audio, func(f Frame) bool { return f.DTS < last.DTS+last.Length/2 || f.DTS+f.Length/2 > after[0].DTS })
	if len(s.Audio) == 0 {
		s.Audio = []Frame{last}
	}
}

// Shifted returns a copy of the frames, moved in time.
func Shifted(frames []Frame, by Ticks) []Frame {
	out := make([]Frame, len(frames))
	for i, f := range frames {
		f.DTS += by
		out[i] = f
	}
	return out
}

// Still returns an MP4 file that holds one keyframe and no sound. init is that of the keyframe's settings.
func Still(init, keyframe []byte) ([]byte, error) {
	settings, err := parseInit(init)
	if err != nil {
		return nil, err
	}
	settings.Audio = Audio{}
	seg := Segment{Settings: settings, Break: true, Video: []Frame{{Length: Second, IDR: true, Data: keyframe}}}
	return seg.MP4(1)
}
