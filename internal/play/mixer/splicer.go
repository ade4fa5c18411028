package mixer

import (
	"slices"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// Splicer is a media.Splicer for a Chooser's picks.
//
// A thinned small picture has a keyframe only every few seconds.
// So after a change down or a gap, the last picture is held until the next keyframe comes, and the sound goes on meanwhile.
//
// The zero value is ready, and a copy goes on by itself.
type Splicer struct {
	// ForVLC makes a change of picture no break. Its keyframe alone then tells of the new settings, because VLC
	// would start its demuxer again and wait to fill its buffer. Each Segment has the settings of the last break.
	ForVLC bool

	settings media.Settings // of the last segment's pictures
	declared media.Settings // at the last break
	splicer  media.Splicer
	decoding chunk.Picture // whose keyframe the decoder had last
	keyframe media.Frame
	holding  bool          // it has had repeated pictures since
	last     []media.Frame // the last segment's pictures
	stretch  uint32        // and its count of breaks
}

// Add returns the chunk's segment, or nil if a decoder must wait for a keyframe.
func (s *Splicer) Add(picture chunk.Picture, seq uint64, c media.Content) *media.Segment {
	var seg *media.Segment
	if c.Settings != nil || picture == s.decoding && !s.holding {
		seg = s.splicer.AddLive(seq, c)
	}
	if seg == nil && picture == chunk.Small {
		seg = s.hold(seq, c)
	}
	if seg == nil {
		return nil
	}
	before := *s
	if seg.Keyframe() {
		s.decoding, s.keyframe, s.holding = picture, seg.Video[0], false
	}
	s.last, s.stretch = seg.Video, c.Stretch
	if s.ForVLC {
		s.fitToVLC(seg, before, c.Break)
	}
	return seg
}

func (s *Splicer) fitToVLC(seg *media.Segment, before Splicer, sourceBreaks bool) {
	newSettings := !seg.Settings.Equal(before.settings)
	s.settings = seg.Settings
	if seg.Break && newSettings && !sourceBreaks && seg.Settings.Audio == s.declared.Audio {
		video, ok := WithSpacers(before.keyframe, before.last, seg)
		if ok {
			seg.Video, seg.Break = video, false
		}
	}
	if seg.Break || before.last == nil {
		s.declared = seg.Settings
	}
	seg.Settings = s.declared
}

// hold returns a segment that repeats the last picture with the chunk's sound, unless the source has had a break since.
func (s *Splicer) hold(seq uint64, c media.Content) *media.Segment {
	if s.last == nil || c.Stretch != s.stretch {
		return nil
	}
	still, ok := elementary.StillAfter(s.keyframe, s.last)
	if !ok {
		return nil
	}
	c.Video, s.holding = slices.Clone(c.Video), true
	for i := range c.Video {
		c.Video[i].IDR, c.Video[i].Data = false, still.Next()
	}
	return s.splicer.Continue(seq, c)
}
