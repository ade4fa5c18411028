package feed

import "umbra/internal/stream/chunk"

// Seeking is the Feed of a player that starts a new decoder at each seek. The zero value is ready.
type Seeking struct {
	seek int
	feed Feed
}

// Add is Feed.Add for the decoder of a seek. The player counts its seeks, and a chunk that comes late for an earlier one gives nil.
// So does one that holds no video.
func (s *Seeking) Add(seek int, picture chunk.Picture, seq uint64, data []byte) *Segment {
	if seek < s.seek {
		return nil
	}
	if seek > s.seek {
		*s = Seeking{seek: seek}
	}
	seg, _ := s.feed.Add(picture, seq, data)
	return seg
}
