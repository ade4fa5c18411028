package slicer

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestWhatAFrozenOriginCannotShowGoesToTheArchive(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	r.BeginChunk(r.now, true)
	r.Write(r.now, make([]byte, 2*sliceSize))
	r.wait(500 * time.Millisecond)
	r.now = r.now.Add(9500 * time.Millisecond)
	r.Write(r.now, []byte("the rest"))
	r.EndChunk(r.now)
	sent := [][]byte{append(make([]byte, 2*sliceSize), "the rest"...)}
	for range 9 {
		sent = append(sent, r.feed(usual, 0))
	}
	sent = append(sent, r.feed(usual, time.Second))
	if r.feedSeconds(1); !slices.Equal(r.seqs(), []uint64{1, 13}) || len(r.unshown) != len(sent) {
		t.Fatalf("%v were shown, and %d kept", r.seqs(), len(r.unshown))
	}
	for i, c := range r.unshown {
		if c.Seq != uint64(2+i) || c.Time != began.Add(time.Duration(1+i)*time.Second) || !bytes.Equal(c.Bytes(), sent[i]) {
			t.Errorf("chunk %d is kept as %+v", 2+i, c.Header)
		}
	}
}

func TestWhatComesWhileARestartedOriginListensGoesToTheArchive(t *testing.T) {
	before := start(began, 1, usedNumber{}).feedSeconds(1)
	r := start(before.now, 2, before.disk)
	sent := [][]byte{r.feed(usual, time.Second), r.feed(usual, time.Second)}
	if r.feedSeconds(1); len(r.chunks) != 1 || len(r.unshown) != 2 {
		t.Fatalf("%d were shown, and %d kept", len(r.chunks), len(r.unshown))
	}
	for i, c := range r.unshown {
		if c.Seq != r.chunks[0].Seq-2+uint64(i) || c.Seq <= before.disk.seq || c.Seq > r.disk.seq || !bytes.Equal(c.Bytes(), sent[i]) {
			t.Errorf("kept %+v before chunk %d", c.Header, r.chunks[0].Seq)
		}
	}
	if r.slices[0].Seq != r.chunks[0].Seq {
		t.Error("viewers were led to wait for a chunk that is not shown")
	}
}

func TestAFloodAfterAFreezeIsNotKept(t *testing.T) {
	for _, size := range []int{0, usual} {
		r := start(began, 1, usedNumber{}).feedSeconds(1)
		r.now = r.now.Add(time.Hour)
		for range 2000 {
			r.feed(size, 0)
		}
		if kept := len(r.unshown) * max(size, 8<<10); kept == 0 || kept > 70*usual {
			t.Errorf("%d chunks of %d bytes were kept", len(r.unshown), size)
		}
	}
}
