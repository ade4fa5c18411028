package ingest

import (
	"slices"

	"umbra/internal/stream/media"
)

// mostReordered is how many pictures H.264 allows to come before one that is shown sooner.
const mostReordered = 16

// decodingTimes makes up times of decoding for an encoder that sends only times of showing. They are the same
// until a B-frame comes. From then on they are the times of showing in their order, as many pictures late as the B-frames need.
type decodingTimes struct {
	shown []media.Ticks // the latest, in order
	depth int           // the most pictures that have come before one that is shown sooner
	last  media.Ticks
}

// of takes each picture. isEarlier says that its header has it shown before the last one, which tells a B-frame from a jump of the clock.
func (d *decodingTimes) of(pts, lastPTS media.Ticks, isEarlier bool) (dts media.Ticks) {
	at, _ := slices.BinarySearch(d.shown, pts+1)
	if pts < lastPTS && !isEarlier || len(d.shown)-at > mostReordered {
		d.shown, at = nil, 0
	}
	d.depth = max(d.depth, len(d.shown)-at)
	d.shown = slices.Insert(d.shown, at, pts)
	d.shown = d.shown[max(0, len(d.shown)-mostReordered-1):]
	if due := len(d.shown) - 1 - d.depth; due >= 0 {
		dts = d.shown[due]
	} else {
		dts = d.shown[0] + media.Ticks(due)*usualInterval
	}
	if d.depth > 0 && len(d.shown) > 1 {
		dts = max(dts, d.last+1) // the picture before the first B-frame was taken to be decoded when it is shown
	}
	d.last = dts
	return dts
}
