package chain

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

// picturesFrom returns a chunk that has the source's pictures from one to before another. There are ten a second.
func picturesFrom(seq uint64, from, to int) *chunk.Chunk {
	var frames []media.Frame
	for i := from; i < to; i++ {
		frames = append(frames, media.Frame{DTS: media.Ticks(i) * media.Second / 10, Length: media.Second / 10, Data: []byte{byte(i)}})
	}
	header := chunk.Header{Run: 7, Seq: seq, Time: unit.Instant(time.Duration(from) * time.Second / 10)}
	return &chunk.Chunk{Header: header, Parts: [][]byte{media.Head(nil, false), media.Fragment(1, frames, nil)}}
}

func TestAViewerDropsTheRestOfASecondThatTheOtherOriginCutInTwo(t *testing.T) {
	var played Played
	played.Add(picturesFrom(chunk.Number(1, 22), 10, 20))
	for _, c := range []struct {
		from, to int
		covered  bool
	}{{16, 20, true}, {19, 20, true}, {18, 30, true}, {20, 30, false}} {
		if got := played.Covers(picturesFrom(chunk.Number(2, 23), c.from, c.to), 0); got != c.covered {
			t.Errorf("after pictures 10 to 19, those from %d to %d are dropped: %v", c.from, c.to-1, got)
		}
	}
}

func TestAViewerDropsASecondThatTheNewRunGoesBackTo(t *testing.T) {
	for _, fromSender := range []bool{false, true} {
		second := func(seq uint64, number, pictures int) *chunk.Chunk {
			c := picturesFrom(seq, 10*number, 10*number+pictures)
			if fromSender {
				c.Link = Record{Tape: TapeFor(seq, sent.ID{Tape: 1, Number: uint32(number)}, 0)}.Link()
			}
			return c
		}
		var played Played
		played.Add(second(chunk.Number(1, 21), 1, 10))
		played.Add(second(chunk.Number(1, 22), 2, 6))
		played.Add(picturesFrom(chunk.Number(2, 23), 126, 130)) // of another telescope
		for number, covered := range map[int]bool{1: true, 2: true, 3: false} {
			if got := played.Covers(second(chunk.Number(2, 24), number, 10), 0); got != covered {
				t.Errorf("from a sender: %v. Second %d is dropped: %v", fromSender, number, got)
			}
		}
	}
}

// An origin that counts one place further begins its run with a part of a second that the viewer has had.
func TestAViewerDropsAnyPartOfASecondThatItHasHad(t *testing.T) {
	name := func(c *chunk.Chunk, number int) {
		c.Link = Record{Tape: TapeFor(c.Seq, sent.ID{Tape: 1, Number: uint32(number)}, 0)}.Link()
	}
	for title, c := range map[string]struct {
		from, to                    int
		late                        time.Duration
		fromSender, ownClock, small bool
	}{
		"its start":                      {from: 20, to: 21},
		"its start, from a late sender":  {from: 20, to: 21, late: 2 * time.Second, fromSender: true},
		"its start, on another clock":    {from: 20, to: 21, fromSender: true, ownClock: true},
		"the rest of the one before":     {from: 16, to: 20},
		"its rest, in the small picture": {from: 26, to: 30, small: true},
		"the next second's start":        {from: 30, to: 31},
		"that, from a sender":            {from: 30, to: 31, fromSender: true, ownClock: true},
		"that, in the small picture":     {from: 30, to: 33, small: true},
	} {
		played, next := Played{Small: c.small}, picturesFrom(chunk.Number(2, 23), c.from, c.to)
		for n := 1; n <= 2; n++ {
			played.Add(picturesFrom(chunk.Number(1, uint32(20+n)), 10*n, 10*n+10))
			if c.fromSender {
				name(played.Newest(), n)
				name(next, c.from/10)
			}
		}
		if next.Time = next.Time.Add(c.late); c.ownClock {
			next.Run++
		}
		if c.from%10 == 0 || c.small {
			next.Flags = chunk.Keyframe
		}
		if c.small {
			next.Parts = picturesFrom(0, 100+c.from, 100+c.to).Parts
		}
		if got := played.Covers(next, time.Second); got != (c.from < 30) {
			t.Errorf("%s is dropped: %v", title, got)
		}
	}
}

func TestAViewerTakesTheWholeOfASecondThatItHasJustBegun(t *testing.T) {
	begun, whole := picturesFrom(chunk.Number(1, 22), 20, 23), picturesFrom(chunk.Number(2, 23), 20, 30)
	for _, c := range []*chunk.Chunk{begun, whole} {
		c.Link = Record{Tape: TapeFor(c.Seq, sent.ID{Tape: 1, Number: 2}, 0)}.Link()
	}
	var played Played
	if played.Add(begun); played.Covers(whole, 0) {
		t.Error("it is dropped, so the pictures after it cannot be decoded")
	}
}
