// Package elementary finds H.264 pictures and AAC frames in their byte streams, wherever a
// container has cut those streams, and lets a browser start at a recovery point. It does no I/O and has no clock.
package elementary

import "umbra/internal/stream/media"

// Stamp is a container's time for a frame. The zero value means that it gave none.
type Stamp struct {
	DTS, PTS media.Ticks
	Known    bool
}

// maxStamps bounds the stamps that wait for a frame to begin.
const maxStamps = 1024

// stamps gives each stamp to the first frame that begins at or after its place in the stream.
type stamps struct {
	waiting []placedStamp
	last    Stamp
}

type placedStamp struct {
	Stamp
	at int64
}

func (s *stamps) add(at int64, stamp Stamp) {
	if stamp.Known && len(s.waiting) < maxStamps {
		s.waiting = append(s.waiting, placedStamp{stamp, at})
	}
}

// take returns the stamp of the frame that begins at this place. Some muxers repeat a frame's stamp
// on each of its parts, so a repeat from before the frame's first byte does not count.
func (s *stamps) take(at int64) Stamp {
	var found placedStamp
	for len(s.waiting) > 0 && s.waiting[0].at <= at {
		found, s.waiting = s.waiting[0], s.waiting[1:]
	}
	if !found.Known || found.Stamp == s.last && found.at < at {
		return Stamp{}
	}
	s.last = found.Stamp
	return found.Stamp
}
