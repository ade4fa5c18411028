//go:build js

package main

import (
	"syscall/js"

	"umbra/internal/play/feed"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// output sends the page the video, in whichever picture each second comes.
type output struct {
	chooser mixer.Chooser
	feed    feed.Feed
	changed bool // the page has not had a status since a state changed

	recent []mixer.Pick // from a keyframe on, for a page that returns to live
	past   feed.Seeking // for the decoder that looks back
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
	s.record(object{"event": "chunk", "seq": c.Seq}, c.Bytes())
}

func (s sink) record(line object, data []byte) {
	line["picture"] = s.picture.String()
	post("played", line, data)
}

func (o *output) show(picks []mixer.Pick) {
	for _, c := range picks {
		data := c.Bytes()
		post("keep", object{
			"seq": c.Seq, "picture": c.Picture.String(), "timeMs": milliseconds(c.Time), "keyframe": isKeyframe(c), "signed": arrayOf(c.SignedHeader()),
		}, data)
		o.showVideo(c.Picture, c.Moment(), data)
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
	picture := chunk.Full
	if message.Get("picture").String() == chunk.Small.String() {
		picture = chunk.Small
	}
	seg := o.past.Add(message.Get("seek").Int(), picture, uint64(message.Get("seq").Float()), bytesOf(message.Get("bytes")))
	if seg == nil {
		post("checked", object{}, nil)
		return
	}
	post("checked", object{"place": placeOf(seg)}, seg.Bytes)
}

// showRecent gives a new decoder the last seconds again.
func (o *output) showRecent() {
	for _, c := range o.recent {
		o.showVideo(c.Picture, c.Moment(), c.Bytes())
	}
}

// restart begins again for a new decoder, and tells the page that all segments from here on are for that one.
func (o *output) restart() {
	o.feed = feed.Feed{}
	post("restarted", object{}, nil)
}
