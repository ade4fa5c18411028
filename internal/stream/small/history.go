package small

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// frameRate is about how many pictures the small picture has in a second.
	frameRate = 15
	// maxHistoryBytes bounds the pictures that are kept since a keyframe.
	maxHistoryBytes = 4 * chunk.MaxSize
	// soundOverlap is how many AAC frames at each end of a run come out differently than in one long run.
	soundOverlap = 2
)

// second is a full chunk, with all that is needed to decode it by itself. It is never changed.
type second struct {
	media.Content
	// rate is what its small chunk may take.
	rate unit.Rate
	// continues says that it follows the last one with no gap or break.
	continues bool
	// settings and keyframe are the newest. They are zero until a keyframe has come.
	settings media.Settings
	keyframe media.Frame
	// pictures run from a keyframe to the chunk's end. They are nil if some are missing, or there are too many.
	pictures []media.Frame
	// soundBefore is the last few frames before the chunk's own.
	soundBefore []media.Frame
}

func (s second) start() media.Ticks { return s.Video[0].DTS }

// length is never zero, even for a posted chunk whose one picture has no length.
func (s second) length() media.Ticks { return max(1, (&media.Segment{Video: s.Video}).Length()) }

// smallFrames returns the times of the small chunk's pictures. It takes every nth of the full ones, so that motion stays even.
// They are shown as long after their decoding as the full picture's are, which keeps both in step with the sound.
func (s second) smallFrames() []media.Frame {
	count, length := media.Ticks(len(s.Video)), s.length()
	nth := max(1, (count*media.Second+length*frameRate/2)/(length*frameRate))
	count = (count + nth - 1) / nth
	frames := make([]media.Frame, count)
	for i := range count {
		from, to := length*i/count, length*(i+1)/count
		frames[i] = media.Frame{DTS: s.start() + from, Length: to - from, Delay: s.keyframe.Delay}
	}
	return frames
}

// history is what the next full chunk may depend on. The zero value is ready.
type history struct {
	last       second
	seq        uint64
	lineage    media.Lineage
	keyframeAt int // in last.pictures
}

// add takes the next full chunk.
func (h *history) add(seq uint64, c media.Content) second {
	s := second{Content: c, settings: h.last.settings, keyframe: h.last.keyframe, continues: h.continuedBy(seq, c)}
	sound := slices.Concat(h.last.soundBefore, h.last.Audio)
	sound = sound[max(0, len(sound)-2*soundOverlap):]
	if s.continues {
		// Another origin has the same pictures on a timeline of its own.
		var shift media.Ticks
		if seq != h.seq+1 {
			shift = s.start() - h.last.start() - h.last.length()
		}
		s.soundBefore, s.pictures = media.Shifted(sound, shift), media.Shifted(h.last.pictures, shift)
	} else if seq == h.seq+1 && c.Settings != nil && c.Settings.Audio == s.settings.Audio && runsInto(sound, c.Audio) {
		s.soundBefore = sound // only the picture begins anew
	}
	if c.Settings != nil {
		s.settings, s.keyframe = *c.Settings, c.Video[0]
		// A recovery point is whole only for a decoder that began at the one before it.
		if _, isIDR := elementary.NewStill(s.keyframe); isIDR || len(s.pictures) == 0 {
			s.pictures = nil
		} else {
			s.pictures = s.pictures[h.keyframeAt:]
		}
		h.keyframeAt = len(s.pictures)
	}
	s.pictures = append(s.pictures, c.Video...)
	if c.Settings == nil && len(s.pictures) == len(c.Video) || bytesIn(s.pictures) > maxHistoryBytes {
		s.pictures = nil
	}
	h.last, h.seq, h.lineage = s, seq, h.lineage.After(c.Video...)
	return s
}

func (h *history) continuedBy(seq uint64, c media.Content) bool {
	if h.last.Video == nil || c.Break || c.Settings != nil && !c.Settings.Equal(h.last.settings) {
		return false
	}
	if step := c.Video[0].DTS - h.last.Video[len(h.last.Video)-1].DTS; seq == h.seq+1 {
		return step > 0 && step < media.MaxSpan
	}
	return c.Follows != 0 && c.Follows == h.lineage
}

// runsInto reports whether sound goes on with no frame missing.
func runsInto(before, after []media.Frame) bool {
	if len(before) == 0 || len(after) == 0 {
		return false
	}
	last := before[len(before)-1]
	return after[0].DTS > last.DTS && after[0].DTS < last.DTS+last.Length*3/2
}

func bytesIn(frames []media.Frame) (size int) {
	for _, f := range frames {
		size += len(f.Data)
	}
	return size
}
