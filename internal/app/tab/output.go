//go:build js

package main

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/play/feed"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// output is the viewer's playout.Sink. It sends the page the records of a program's /played, and the video.
type output struct {
	feed     feed.Feed
	changed  bool          // the page has not had a status since the state changed
	signed   unit.Instant  // when the last chunk began, or zero if the stream has broken off since
	interval time.Duration // between the last two chunks, which is long with a slow camera
}

func (o *output) State(state playout.State) {
	if o.changed = true; state == playout.SourceIdle {
		o.signed = 0
	}
	post("played", object{"event": "state", "state": string(state)}, nil)
}

func (o *output) Gap(from, to uint64) {
	o.signed = 0
	post("played", object{"event": "gap", "from": from, "to": to}, nil)
}

func (o *output) Play(c *chunk.Chunk) {
	if o.interval = 0; o.signed != 0 {
		o.interval = c.Time.Sub(o.signed)
	}
	o.signed = c.Time
	bytes := c.Bytes()
	o.show(c.Seq, c.Time, bytes)
	post("played", object{"event": "chunk", "seq": c.Seq}, bytes)
}

// show sends a verified chunk's video. The page notices by itself if chunks come and no picture does.
func (o *output) show(seq uint64, signed unit.Instant, data []byte) {
	if seg, _ := o.feed.Add(chunk.Full, seq, data); seg != nil {
		post("segment", object{
			"type": seg.Type, "startS": seg.Start.Duration().Seconds(), "endS": seg.End.Duration().Seconds(), "timeMs": milliseconds(signed),
		}, seg.Bytes)
	}
}

// restart begins again for a new decoder, and tells the page that all segments from here on are for that one.
func (o *output) restart() {
	o.feed = feed.Feed{}
	post("restarted", object{}, nil)
}
