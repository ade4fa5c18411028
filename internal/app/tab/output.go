//go:build js

package main

import (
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
}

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
		o.showVideo(c.Picture, c.Moment(), c.Bytes())
	}
}

// showVideo sends a verified chunk's video. The page notices by itself if chunks come and no picture does.
func (o *output) showVideo(picture chunk.Picture, at chunk.Moment, data []byte) {
	seg, _ := o.feed.Add(picture, at.Seq, data)
	if seg != nil {
		post("segment", object{
			"type": seg.Type, "startS": seg.Start.Duration().Seconds(), "endS": seg.End.Duration().Seconds(), "timeMs": milliseconds(at.Time),
		}, seg.Bytes)
	}
}

// restart begins again for a new decoder, and tells the page that all segments from here on are for that one.
func (o *output) restart() {
	o.feed = feed.Feed{}
	post("restarted", object{}, nil)
}
