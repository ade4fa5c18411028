package media

import "time"

// Span returns the time from a chunk's first picture to its last. It is not known for an opaque chunk.
func Span(chunk []byte) (span time.Duration, known bool) {
	content, err := Parse(chunk)
	if err != nil {
		return 0, false
	}
	return (content.Video[len(content.Video)-1].DTS - content.Video[0].DTS).Duration(), true
}
