package slicer

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestVideoThatWaitsAtAnEndIsSetAside(t *testing.T) {
	var seconds []int
	for _, data := range heldThroughAReopening(0).setAside {
		seconds = append(seconds, int(data[0]))
	}
	if !slices.Equal(seconds, span(5, 17)) {
		t.Errorf("%v are set aside", seconds)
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
		if len(r.setAside) != 1 || string(r.setAside[0]) != "whole" || len(r.unshown) > 0 {
			t.Errorf("with delay %v, %q are set aside, and %d archived", why, r.setAside, len(r.unshown))
		}
	}
}

func TestNoChunkOverTheBudgetIsDeleted(t *testing.T) {
	for _, mayLackRate := range []bool{false, true} {
		r := start(began, 1, usedNumber{})
		r.cfg.MayLackRate = func() bool { return mayLackRate }
		var fed [][]byte
		for range 12 {
			fed = append(fed, r.feed(2*int(rate.Bytes(time.Second)), time.Second))
		}
		kept := r.setAside
		for _, c := range slices.Concat(r.chunks, r.unshown) {
			kept = append(kept, c.Bytes())
		}
		slices.SortFunc(fed, bytes.Compare)
		slices.SortFunc(kept, bytes.Compare)
		if !slices.EqualFunc(fed, kept, bytes.Equal) || r.Dropped == 0 || mayLackRate != (len(r.setAside) == 0) {
			t.Errorf("with a doubtful rate %v, %d are shown, %d only archived and %d set aside", mayLackRate, len(r.chunks), len(r.unshown), len(r.setAside))
		}
	}
}
