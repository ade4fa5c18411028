package ingest

// Some encoders stamp their pictures in the order of coding, though B-frames are shown sooner than pictures that came before them.
// Each picture's header has its place in the order of showing, so the stamps are dealt out again in that order.

import (
	"cmp"
	"slices"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// usualOrderStep is what most encoders add to the picture order count from one frame to the next that is shown.
const usualOrderStep = 2

// showingOrder holds a picture that leaves room for B-frames before it, until they have come. It holds none once the encoder has shown
// that its stamps follow the order of showing, and none of a stream without B-frames.
type showingOrder struct {
	begun   bool
	trusted bool
	// reorders says that B-frames have come.
	reorders bool
	step     int32

	last  codedPicture // without its units
	order int32        // of last, counted on from its IDR frame
	shown int32        // the highest of the pictures that have been let go
	group []orderedPicture
}

type orderedPicture struct {
	codedPicture
	order int32
}

// add returns the pictures whose times are now known. It fails if their order cannot be read.
func (o *showingOrder) add(p codedPicture) (ready []codedPicture, err error) {
	if o.trusted {
		return []codedPicture{p}, nil
	}
	last, order := o.last, o.order+orderSince(o.last.slice.Order, p.slice)
	if p.slice.IDR || !o.begun {
		order = 0
	}
	stamped := o.begun && p.stamp.Known && last.stamp.Known
	goesBack := stamped && p.stamp.PTS < last.stamp.PTS && (order < o.order && !p.slice.IDR || p.slice.Bipredicted)
	o.trusted = goesBack || stamped && offsetOf(p.stamp) != offsetOf(last.stamp)
	starts := p.slice.IDR || !o.begun
	o.begun, o.order, o.last = true, order, codedPicture{stamp: p.stamp, slice: p.slice}

	switch {
	case o.trusted:
		return append(o.release(), p), nil
	case stamped && p.slice.Bipredicted && p.slice.SPS.PicOrderCntType == 1:
		return nil, framesOutOfOrder()
	case starts || !p.stamp.Known || p.slice.OrderBits == 0:
		ready, o.shown = append(o.flush(), p), order
		return ready, nil
	case len(o.group) > 0 && len(o.group) <= mostReordered && order > o.shown && order < o.group[0].order:
		o.group, o.reorders = append(o.group, orderedPicture{p, order}), true
		return nil, nil
	}
	if len(o.group) == 1 && !o.reorders {
		o.step = o.group[0].order - o.shown // it left room for nothing
	}
	ready = o.flush()
	if leap := order - o.shown; leap > cmp.Or(o.step, usualOrderStep) || leap > 0 && o.reorders {
		o.group = []orderedPicture{{p, order}}
		return ready, nil
	}
	o.reorders = o.reorders || order < o.shown && p.slice.Bipredicted
	if order > o.shown || !p.slice.Bipredicted {
		o.shown = order
	}
	return append(ready, p), nil
}

// flush lets the held pictures go, with their times in the order of showing.
func (o *showingOrder) flush() []codedPicture {
	if len(o.group) == 0 {
		return nil
	}
	o.shown = o.group[0].order
	var times []media.Ticks
	var orders []int32
	for _, p := range o.group {
		times, orders = append(times, p.stamp.PTS), append(orders, p.order)
	}
	slices.Sort(orders)
	for i, p := range o.group {
		stamp := &o.group[i].stamp
		if stamp.PTS = times[slices.Index(orders, p.order)]; offsetOf(p.stamp) == 0 {
			stamp.DTS = stamp.PTS // decodingTimes makes one up
		}
	}
	return o.release()
}

// release lets the held pictures go as they came.
func (o *showingOrder) release() (pictures []codedPicture) {
	for _, p := range o.group {
		pictures = append(pictures, p.codedPicture)
	}
	o.group = nil
	return pictures
}

func offsetOf(stamp elementary.Stamp) media.Ticks { return stamp.PTS - stamp.DTS }

// orderSince returns by how much a picture's order count is above an earlier one. It counts fields, two to a frame.
func orderSince(earlier uint32, slice elementary.Slice) int32 {
	if slice.OrderBits == 0 {
		return 0
	}
	unused := 32 - slice.OrderBits
	return int32((slice.Order-earlier)<<unused) >> unused
}
