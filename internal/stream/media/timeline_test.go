package media

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// writesAt returns an encoder's writes for a chunk of one second: its head, and two fragments. The sound leads the pictures.
func writesAt(start Ticks, sequence uint32) [][]byte {
	half := func(n uint32, at Ticks) []byte {
		return Fragment(n, []Frame{{DTS: at, Length: Second / 2, Data: []byte("tfdt")}}, []Frame{{DTS: at - 900, Length: Second / 2, Data: []byte("moof")}})
	}
	return [][]byte{WithFollows(WithCounts(Head(nil, false), 1, sequence), 7), half(1, start), half(2, start+Second/2)}
}

func chunkAt(start Ticks) []byte { return slices.Concat(writesAt(start, 0)...) }

func retimed(timeline *Timeline, place uint32, writes ...[]byte) (whole []byte) {
	for i, part := range writes {
		whole = append(whole, timeline.Retime(part, i == 0, place, time.Time{})...)
	}
	return whole
}

func TestTimestampsDoNotGoBackAtATakeover(t *testing.T) {
	const ended = 1000 * Second // the other origin's chunk at place 100
	for name, c := range map[string]struct {
		place     uint32
		own, want Ticks
	}{
		"a lower offset":            {101, ended - 8*Second, ended},
		"a slightly lower one":      {101, ended - Second/10, ended},
		"a higher one":              {101, ended + 8*Second, ended + 8*Second},
		"two chunks did not come":   {103, ended - 6*Second, ended + 2*longestUsual},
		"places are signed again":   {99, ended - 10*Second, ended - 2*Second},
		"and the offsets are equal": {99, ended - 2*Second, ended - 2*Second},
		"another source's places":   {5000, ended - 8*Second, ended},
		"a clock that is far back":  {101, 10 * Second, ended},
	} {
		var timeline Timeline
		timeline.Follow(chunkAt(ended-2*Second), 99, time.Time{})
		timeline.Follow(chunkAt(ended-Second), 100, time.Time{})
		buffered := chunkAt(c.own) // it is written at once, and the next as it is made
		first, second := retimed(&timeline, c.place, buffered), retimed(&timeline, c.place+1, writesAt(c.own+Second, 0)...)
		if !bytes.Equal(first, chunkAt(c.want)) || !bytes.Equal(second, chunkAt(c.want+Second)) {
			t.Errorf("%s: the chunks are not those of %v s on", name, c.want/Second)
		}
		if !bytes.Equal(buffered, chunkAt(c.own)) {
			t.Errorf("%s: the source's own bytes were changed", name)
		}
	}
}

func TestEachTakeoverMovesTimestampsOnlyAsFarAsItMust(t *testing.T) {
	var timelines [2]Timeline
	offsets := [2]Ticks{100 * Second, 108 * Second}
	for place := range uint32(12) {
		acting, want := place/2%2, offsets[1]
		if place < 2 {
			want = offsets[0]
		}
		signed := retimed(&timelines[acting], place, writesAt(offsets[acting]+Ticks(place)*Second, 0)...)
		if !bytes.Equal(signed, chunkAt(want+Ticks(place)*Second)) {
			t.Fatalf("chunk %d is not at the offset of %v s", place, want/Second)
		}
		timelines[1-acting].Follow(signed, place, time.Time{})
	}
}

func TestOnlyAnEncodersChunksAreRetimed(t *testing.T) {
	var timeline Timeline
	timeline.Follow(chunkAt(1000*Second), 1, time.Time{})
	retimed(&timeline, 2, chunkAt(Second))
	whole := chunkAt(Second)
	for _, writes := range [][][]byte{
		{[]byte("opaque"), writesAt(Second, 0)[1]},
		writesAt(Second, 9), // another broadcast's
		{whole[:len(whole)/2], whole[len(whole)/2:]},
	} {
		if got := retimed(&timeline, 3, writes...); !bytes.Equal(got, slices.Concat(writes...)) {
			t.Errorf("%q became %q", writes, got)
		}
	}
}

func TestTimestampsRiseAcrossARestartWithTheClockSetBack(t *testing.T) {
	noon := time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)
	var before Timeline
	const seconds = 44
	for i := range Ticks(seconds) {
		before.Retime(chunkAt((5000+i)*Second), true, uint32(i), noon.Add((i * Second).Duration()))
	}
	after := Timeline{Reached: before.Reached}
	c, err := Parse(after.Retime(chunkAt(1446*Second), true, 1, noon.Add(46*time.Second-time.Hour)))
	if err != nil || c.Video[0].DTS < (5000+seconds)*Second {
		t.Errorf("it begins at %v: %v", c.Video[0].DTS.Duration(), err)
	}
}
