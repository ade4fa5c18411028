package slicer

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestVideoThatWaitsAtAnEndIsSetAside(t *testing.T) {
	var seconds []int
	r := heldThroughAReopening(0)
	for _, data := range r.setAside {
		seconds = append(seconds, int(data[0]))
	}
	if !slices.Equal(seconds, span(5, 17)) || !slices.Contains(r.asideLost, true) {
		t.Errorf("%v are set aside, and these count as lost: %v", seconds, r.asideLost)
	}
}

func TestTheChunkThatAnEndFallsIntoIsSetAside(t *testing.T) {
	for _, why := range []Delay{InTransit, AtSource} {
		r := start(began, 1, usedNumber{}).feedSeconds(1)
		r.Begin(r.now, Start{Made: r.now, After: time.Second, Delay: why})
		r.Write(r.now, []byte("wh"))
		r.wait(time.Second / 2)
		r.End(r.now)
		r.Write(r.now, []byte("ole"))
		r.EndChunk(r.now)
		if len(r.setAside) != 1 || string(r.setAside[0]) != "whole" || r.asideLost[0] || len(r.unshown) > 0 {
			t.Errorf("with delay %v, %q are set aside, and %d archived", why, r.setAside, len(r.unshown))
		}
	}
}

func TestEveryChunkOverTheBudgetGoesToTheArchive(t *testing.T) {
	r := start(began, 1, usedNumber{})
	var fed, kept [][]byte
	for range 12 {
		fed = append(fed, r.feed(2*int(rate.Bytes(time.Second)), time.Second))
	}
	for _, c := range slices.Concat(r.chunks, r.unshown) {
		kept = append(kept, c.Bytes())
	}
	slices.SortFunc(fed, bytes.Compare)
	slices.SortFunc(kept, bytes.Compare)
	if !slices.EqualFunc(fed, kept, bytes.Equal) || r.Dropped == 0 || len(r.setAside) > 0 {
		t.Errorf("%d are shown, %d only archived and %d set aside", len(r.chunks), len(r.unshown), len(r.setAside))
	}
}

func TestATakeoverSetsAsideWhatMayBeAQueueFromOffAir(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	r.End(r.now)
	r.wait(20 * time.Second)
	r.Reopen()
	r.wait(2 * time.Second)
	buffer := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}
	for i, unread := range []time.Duration{time.Minute, time.Minute, 0} {
		buffer.Begin(r.now, Start{Keyframe: true, Made: r.now, Unread: unread})
		buffer.Write([]byte{byte(i)})
		buffer.End()
		r.wait(time.Second)
	}
	r.chunks = nil
	r.CatchUp(r.now, buffer.Takes())
	if lost, _ := r.TakeLost(); len(r.chunks)+len(r.unshown) != 1 || len(r.setAside) != 2 || lost != 2 {
		t.Errorf("%d are shown, %d only archived, %d set aside and %d counted", len(r.chunks), len(r.unshown), len(r.setAside), lost)
	}
}
