package media

import "cmp"

// Bytes returns the chunk that has this content, in one fragment.
func (c Content) Bytes() ([]byte, error) {
	var init []byte
	if c.Settings != nil {
		var err error
		init, err = c.Settings.Init()
		if err != nil {
			return nil, err
		}
	}
	return append(WithFollows(WithCounts(Head(init, c.Break), c.Stretch, c.Sequence), cmp.Or(c.Follows, c.Preceded)), Fragment(1, c.Video, c.Audio)...), nil
}

// ParseFile takes apart a fragmented MP4 file that has a chunk's tracks. The times stay in the file's own units.
func ParseFile(file []byte) (Content, error) {
	init, fragments := cutInit(file)
	return Parse(append(Head(init, false), fragments...))
}
