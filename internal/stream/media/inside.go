package media

import "slices"

// Unless keyframes are whole seconds apart, many lie inside a chunk. After a gap, an export and a replay go on at one of those, but
// only a chunk that begins with a keyframe has the decoder's settings. They hold for all chunks back to the last break.

// SettingsReach is how many chunks later those settings may come.
const SettingsReach = 16

// FirstKeyframe returns the index of the chunk's first keyframe, or -1.
func (c Content) FirstKeyframe() int {
	return slices.IndexFunc(c.Video, func(f Frame) bool { return f.IDR })
}

// FromKeyframe returns the chunk from its first keyframe on, as one that begins after a break. It must have a keyframe.
func (c Content) FromKeyframe(settings *Settings) Content {
	c.Video, c.Settings, c.Follows, c.Break = c.Video[c.FirstKeyframe():], settings, 0, true
	c.Audio = slices.DeleteFunc(slices.Clone(c.Audio), func(f Frame) bool { return f.DTS < c.Video[0].DTS })
	return c
}
