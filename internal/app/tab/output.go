//go:build js

package main

import (
	"syscall/js"
	"time"

	"umbra/internal/play/feed"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// output sends the page the video, in whichever picture each second comes.
type output struct {
	chooser mixer.Chooser
	feed    feed.Feed
	changed bool // the page has not had a status since a state changed
	last    [chunk.Pictures]*chunk.Chunk

	recent  []mixer.Pick // from a keyframe on, for a page that returns to live
	shownAt time.Time    // when the last of those came
	past    feed.Seeking // for the decoder that looks back
}

// A page that returns to live starts at a keyframe that is at least inHand chunks old, so that it has some video in hand.
// Where keyframes are over mostRecent chunks apart, it waits for the next.
const inHand, mostRecent = 2, 12

// sink is one picture's playout.Sink. It also sends the page the records of a program's /played.
type sink struct {
	*output
	picture chunk.Picture
}

func (s sink) State(state playout.State) {
	s.changed = true
	s.show(s.chooser.State(s.picture, state))
	s.record(object{"event": "state", "state": string(state)}, nil)
}

func (s sink) Gap(from, to uint64) { s.record(object{"event": "gap", "from": from, "to": to}, nil) }

func (s sink) Play(c *chunk.Chunk) {
	s.show(s.chooser.Chunk(s.picture, c))
	line := object{"event": "chunk", "seq": c.Seq}
	// A small chunk may go on from a full one.
	for _, last := range [...]*chunk.Chunk{s.last[chunk.Full], s.last[s.picture]} {
		if last != nil && c.Seq > last.Seq && chain.Seamless(last, c) {
			line["follows"] = last.Seq
		}
	}
	s.last[s.picture] = c
	s.record(line, c.Bytes())
}

func (s sink) record(line object, data []byte) {
	line["picture"] = s.picture.String()
	post("played", line, data)
}

func (o *output) show(picks []mixer.Pick) {
	for _, c := range picks {
		postChunk("keep", c, object{})
		o.showVideo(c.Picture, c.Moment(), c.Bytes())
		o.shownAt = time.Now()
		o.recent = append(o.recent, c)
		if n := len(o.recent) - inHand; n > 0 && (isKeyframe(o.recent[n]) || n > mostRecent) {
			o.recent = append([]mixer.Pick{}, o.recent[n:]...)
		}
	}
}

func isKeyframe(c mixer.Pick) bool { return c.Flags&chunk.Keyframe != 0 }

// showVideo sends a verified chunk's video. The page notices by itself if chunks come and no picture does.
func (o *output) showVideo(picture chunk.Picture, at chunk.Moment, data []byte) {
	seg, _ := o.feed.Add(picture, at.Seq, data)
	if seg != nil {
		place := placeOf(seg)
		place["timeMs"] = milliseconds(at.Time)
		post("segment", place, seg.Bytes)
	}
}

func placeOf(seg *feed.Segment) object {
	return object{"type": seg.Type, "startS": seg.Start.Duration().Seconds(), "endS": seg.End.Duration().Seconds()}
}

// showPast answers with the segment of a chunk that was verified earlier, if it gives one.
func (o *output) showPast(message js.Value) {
	seg := o.past.Add(message.Get("seek").Int(), pictureOf(message), seqOf(message), bytesOf(message.Get("bytes")))
	if seg == nil {
		post("checked", object{}, nil)
		return
	}
	post("checked", object{"place": placeOf(seg)}, seg.Bytes)
}

// showRecent gives a new decoder the last seconds again, unless they are old because the page has lent its slot to the past.
func (o *output) showRecent(lent bool) {
	if lent && time.Since(o.shownAt) > 2*time.Second {
		o.recent = nil
	}
	for _, c := range o.recent {
		o.showVideo(c.Picture, c.Moment(), c.Bytes())
	}
}

// restart begins again for a new decoder, and tells the page that all segments from here on are for that one.
func (o *output) restart() {
	o.feed = feed.Feed{}
	post("restarted", object{}, nil)
}
