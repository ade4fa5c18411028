// Package feed turns verified chunks into what a browser's Media Source takes.
package feed

import (
	"fmt"

	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// Segment is one append to a SourceBuffer.
type Segment struct {
	// Type is the MIME type with its codecs. It is set when Bytes begins with new settings.
	Type       string
	Bytes      []byte
	Start, End media.Ticks // on the feed's timeline, which has no holes
}

// Feed serves one decoder from its start. The zero value is ready.
type Feed struct {
	splicer  mixer.Splicer
	settings media.Settings
	count    uint32
}

// Add returns the segment of chunk seq, or nil if the decoder must wait for a keyframe. Numbers must rise.
func (f *Feed) Add(picture chunk.Picture, seq uint64, data []byte) (*Segment, error) {
	content, err := media.Parse(data)
	if err != nil {
		return nil, err
	}
	spliced := f.splicer.Add(picture, seq, content)
	if spliced == nil {
		return nil, nil
	}
	seg := &Segment{Start: spliced.Video[0].DTS + spliced.Video[0].Delay}
	seg.End = seg.Start + spliced.Length()
	if s := spliced.Settings; !s.Equal(f.settings) {
		if seg.Bytes, err = s.Init(); err != nil {
			return nil, err
		}
		f.settings, seg.Type = s, fmt.Sprintf("video/mp4; codecs=%q", s.Codecs())
	}
	video := spliced.Video
	if f.count++; f.count == 1 {
		video = elementary.WithLeadIn(video)
	}
	seg.Bytes = append(seg.Bytes, media.Fragment(f.count, elementary.MarkComplete(video), spliced.Audio)...)
	return seg, nil
}
