package play

import (
	"slices"
	"time"

	"umbra/internal/stream/media"
)

const (
	// liveTarget is the live playlist's target duration, which must never change. Players stop when a
	// playlist stands still for 1.5 of these, and start three behind. At 1 s a chunk that is half a
	// second late would stop them, and at 3 s they would start beyond the 8 s that counts as live.
	liveTarget = 2 * time.Second
	// holdBack is the least that RFC 8216 allows for a playlist's length, and from its start point to its end.
	holdBack = 3 * liveTarget
	// playlistLength is the fewest segments of 1 s on which VLC plays smoothly. With six it runs dry at each reload
	// and shows grey, and with more it starts further behind.
	playlistLength = 7
	// longestPlaylist reaches from holdBack to a keyframe even at OBS's default of one in 8.3 s.
	longestPlaylist = holdBack + 9*time.Second
	// keptFiles is how long a file stays: while it is listed, and then for its own length and the playlist's.
	keptFiles = 2 * (longestPlaylist + 2*liveTarget)
)

// liveFile is a media segment of the live playlist. It is immutable, but for fetchers.
type liveFile struct {
	// number has no holes, since players stick on a missing segment. So it is not the chunk's.
	number        uint64
	breaks        uint64 // its discontinuity sequence number
	init          uint64 // the number of the first file with these settings
	settings      media.Settings
	soundChanged  bool // the format of the sound has changed, here or before
	keyframe      bool
	continues     bool          // it is a later part of a long chunk
	time          time.Time     // on the origin's clock
	came          time.Time     // when its chunk reached this viewer
	start, length time.Duration // start is the sum of the lengths before it
	part          *media.Segment
	fetchers      fetchers
}

// liveList is the recent files, oldest first.
type liveList []*liveFile

// filesOf returns the files of a chunk, which come after last. There is one unless the chunk is
// longer than the target duration allows.
func filesOf(signed time.Time, seg *media.Segment, last *liveFile) (files liveList) {
	count := 1
	if length := seg.Length().Duration(); length.Round(time.Second) > liveTarget {
		count = int((length + liveTarget - 1) / liveTarget)
	}
	length := seg.Length().Duration() / time.Duration(count)
	// Both sequences start from the time, and rise more slowly than that. So they rise across restarts of this viewer.
	first := uint64(media.FirstSequence(signed))
	for i, part := range seg.Split(count) {
		f := &liveFile{number: first, breaks: uint64(media.FirstStretch(signed)), init: first, settings: seg.Settings, keyframe: i == 0 && seg.Keyframe(), continues: i > 0,
			time: signed.Add(time.Duration(i) * length), length: length, part: part}
		if last != nil {
			f.number, f.breaks, f.init, f.start = last.number+1, last.breaks, last.init, last.start+last.length
			f.soundChanged = last.soundChanged || f.settings.Audio != last.settings.Audio
			if part.Break {
				f.breaks++
			}
			if !f.settings.Equal(last.settings) {
				f.init = f.number
			}
		}
		files, last = append(files, f), f
	}
	return files
}

// with returns a new list that has more files, and lacks those that no player may still ask for.
func (l liveList) with(more liveList) liveList {
	if len(more) == 0 {
		return l
	}
	l = slices.Concat(l, more)
	// A long chunk lengthens the playlist, and with it the time for which its files are owed.
	var longest time.Duration
	for i, f := range l {
		longest = max(longest, f.start-l[l.chunkStart(i)].start)
	}
	listed := len(l.window())
	for len(l) > listed && l.fromEnd(0) > keptFiles+4*longest {
		l = l[1:]
	}
	return l
}

// chunkStart returns the first file of the chunk that file i is a part of.
func (l liveList) chunkStart(i int) int {
	for i > 0 && l[i].continues {
		i--
	}
	return i
}

func (l liveList) last() *liveFile { return l[len(l)-1] }

func (l liveList) reaches(number uint64) bool { return len(l) > 0 && l.last().number >= number }

// fromEnd is the time from the start of file i to the end of the list.
func (l liveList) fromEnd(i int) time.Duration { return l.last().start + l.last().length - l[i].start }

// keyframeBefore returns the newest keyframe that is at least distance from the end, or -1.
func (l liveList) keyframeBefore(distance time.Duration) int {
	for i := len(l) - 1; i >= 0 && (l.fromEnd(i) <= longestPlaylist || i+1 < len(l) && l[i+1].continues); i-- {
		if l[i].keyframe && l.fromEnd(i) >= distance {
			return i
		}
	}
	return -1
}

// window returns the files to list. Its first file never moves back, and begins a chunk, since a long one comes all at once.
func (l liveList) window() liveList {
	first := max(0, len(l)-playlistLength)
	for first > 0 && l.fromEnd(first) < holdBack {
		first--
	}
	if key := l.keyframeBefore(holdBack + startInside); key >= 0 && !l[first:].allKeyframes() {
		first = min(first, key)
	}
	// A long chunk may come together with the one before, as a camera's second does. Each must stay until players have reloaded.
	first = l.chunkStart(first)
	for first > 0 && (l[first-1].continues || first+1 < len(l) && l[first+1].continues) && l.last().came.Sub(l[first-1].came) < holdBack && l.fromEnd(first) < 2*media.MaxSpan.Duration() {
		first = l.chunkStart(first - 1)
	}
	return l[first:]
}

func (l liveList) allKeyframes() bool {
	return !slices.ContainsFunc(l, func(f *liveFile) bool { return !f.keyframe })
}

// start returns the file at which a new player should start, or -1 if the player may choose. hls.js
// would start anywhere, and show no picture until the next keyframe.
func (l liveList) start(forPage bool) int {
	switch {
	case l.allKeyframes():
		return -1
	case forPage: // the newest keyframe, or the one before while the newest has no file after it
		if key := l.keyframeBefore(l.last().length + 1); key >= 0 {
			return key
		}
		return l.keyframeBefore(0)
	}
	return l.keyframeBefore(holdBack + startInside)
}
