package mixer

import (
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// spacers is more pictures than VLC decodes ahead.
	spacers = 40
	// spacerLength lets VLC decode each in time. After 11 late pictures it would drop the keyframe.
	spacerLength = media.Second / 250
)

// WithSpacers returns a segment's pictures after copies of the last one before them. They are sped up to end when they did.
// It returns false if such copies cannot be made.
//
// When VLC decodes a picture of another size, it throws away those that wait for the screen, which are a second of the show.
// With the copies in between, it loses only copies.
func WithSpacers(keyframe media.Frame, last []media.Frame, seg *media.Segment) (video []media.Frame, ok bool) {
	const taken = spacers * spacerLength
	first, length := seg.Video[0], seg.Length()
	still, ok := elementary.StillAfter(keyframe, last)
	if !ok || length < 2*taken {
		return nil, false
	}
	for i := range media.Ticks(spacers) {
		video = append(video, media.Frame{DTS: first.DTS + i*spacerLength, Delay: first.Delay, Length: spacerLength, Data: still.Next()})
	}
	moved := func(t media.Ticks) media.Ticks { return first.DTS + taken + (t-first.DTS)*(length-taken)/length }
	for _, f := range seg.Video {
		start, shown := moved(f.DTS), moved(f.DTS+f.Delay-first.Delay)+first.Delay
		f.DTS, f.Delay, f.Length = start, shown-start, moved(f.DTS+f.Length)-start
		video = append(video, f)
	}
	return video, true
}
