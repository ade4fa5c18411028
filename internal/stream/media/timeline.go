package media

import (
	"bytes"
	"encoding/binary"
	"time"
)

const (
	// longestUsual is the most that a chunk lasts, unless it is one long exposure.
	longestUsual = Second + Second/4
	// Timeline.Reached is renewed after reachedEvery, and when the pictures have gained reachedSlack on it, which is less than a restart takes.
	reachedEvery, reachedSlack = 15 * time.Second, Second / 4
	// reachedFor is how long the pictures are taken to have gone on after it. That is over any encoder's queue.
	reachedFor = 10 * time.Minute
)

// Timeline keeps timestamps from going back at a takeover or a restart. Each origin's encoder connection has an offset of its own,
// and ffmpeg drops an HLS segment that begins before the last one ended, even after a discontinuity.
// The origin moves the timestamps before it signs them, so every gateway and the replay get the same.
//
// The zero value is ready.
type Timeline struct {
	// Reached is about how far the pictures have got, at either origin. An origin stores it when it changes, and starts with it.
	Reached Reading

	begun    bool       // this origin has written a picture
	other    []followed // the other origin's newest chunks, until this one has written a picture
	shift    Ticks      // from this origin's own timeline; never negative
	newest   Ticks      // the last picture's timestamp, as it was moved
	least    Ticks      // the next picture's is no lower
	encoders bool       // the open chunk is an encoder's
}

// A Reading is a timestamp, and the time by the origin's clock at which it came.
type Reading struct {
	DTS Ticks     `json:"dts"`
	At  time.Time `json:"at"`
}

// by returns how far the pictures would have got, if they had gone on.
func (r Reading) by(now time.Time) Ticks {
	since := now.Sub(r.At)
	if since < 0 { // the clock was set back
		since = 2 * reachedEvery
	}
	return r.DTS + TicksOf(min(since, reachedFor))
}

func (t *Timeline) reach(dts Ticks, now time.Time) {
	if since := now.Sub(t.Reached.At); since < 0 || since > reachedEvery || dts > t.Reached.by(now)+reachedSlack {
		t.Reached = Reading{dts, now.UTC()}
	}
}

type followed struct {
	end, length Ticks
	place       uint32
}

// Follow takes a chunk that the other origin has signed at the given place.
func (t *Timeline) Follow(chunk []byte, place uint32, now time.Time) {
	if c, err := Parse(chunk); err == nil {
		seg := Segment{Video: c.Video}
		t.other = append(t.other[max(0, len(t.other)+1-placesApart):], followed{end: seg.end(), length: seg.Length(), place: place})
		t.reach(seg.end(), now)
	}
}

// earliest returns when a run's first chunk may begin, if it has the given place.
func (t *Timeline) earliest(place uint32) Ticks {
	newest := t.other[len(t.other)-1]
	if missed := place - newest.place - 1; missed < placesApart { // gateways may have chunks that did not come here
		return newest.end + Ticks(missed)*max(newest.length, longestUsual)
	}
	start := newest.end
	for _, f := range t.other {
		if f.place-place < placesApart { // the run signs it again, for the archive
			start -= f.length
		}
	}
	return start
}

// Retime returns the next bytes of the chunk at the given place, with their timestamps moved. first says that they begin the chunk.
// An encoder writes whole fragments. Anything but an encoder's chunk that has no Sequence yet is returned as it is.
func (t *Timeline) Retime(part []byte, first bool, place uint32, now time.Time) []byte {
	fragments := part
	if first {
		head, source, rest := cutCounts(part)
		_, fragments = cutCount(rest, followsMark)
		t.encoders = head != nil && source.sequence == 0
	}
	var c Content
	if t.encoders = t.encoders && c.addFragments(fragments) == nil; !t.encoders {
		return part
	}
	if len(c.Video) > 0 {
		if t.other != nil {
			t.shift = max(0, t.earliest(place)-c.Video[0].DTS)
		} else if !t.begun && t.Reached.DTS != 0 {
			t.shift = max(0, t.Reached.by(now)-c.Video[0].DTS)
		}
		t.shift = max(t.shift, t.least-c.Video[0].DTS)
		t.other, t.begun, t.least, t.newest = nil, true, 0, c.Video[len(c.Video)-1].DTS+t.shift
		t.reach(t.newest, now)
	}
	if t.shift == 0 {
		return part
	}
	part = bytes.Clone(part)
	shiftFragments(part[len(part)-len(fragments):], t.shift)
	return part
}

// shiftFragments moves the frames of what Fragment wrote, in place.
func shiftFragments(fragments []byte, by Ticks) {
	all := &reader{rest: fragments}
	for moof := all.find("moof"); moof.err == nil; moof = all.find("moof") {
		for traf := moof.find("traf"); traf.err == nil; traf = moof.find("traf") {
			start := traf.find("tfdt")
			if start.take(4); len(start.rest) == 8 {
				binary.BigEndian.PutUint64(start.rest, binary.BigEndian.Uint64(start.rest)+uint64(by))
			}
		}
	}
}
