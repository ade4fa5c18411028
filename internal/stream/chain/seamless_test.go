package chain

import (
	"cmp"
	"testing"
	"time"

	"umbra/internal/app/demo/clip"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/internal/stream/sent"
)

// The first origin's last chunk has the place 100. Unless a case says otherwise, the next chunk names its pictures, as any of a title card may.
func TestAJoinIsSeamlessOnlyByItsPlaceInOneSource(t *testing.T) {
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	const other = "other pictures"
	for name, c := range map[string]struct {
		place, after, sentAs uint32
		hole                 time.Duration
		keyframe, otherClock bool
		names                string
		want                 bool
	}{
		"a plain takeover":                       {place: 101, after: 100, want: true},
		"at a keyframe":                          {place: 101, after: 100, keyframe: true, want: true},
		"after a stall":                          {place: 101, after: 100, hole: 30 * time.Second, want: true},
		"on another clock":                       {place: 101, after: 100, hole: time.Hour, otherClock: true, want: true},
		"by a run that counts anew":              {place: 5000, hole: 100 * time.Millisecond, want: true},
		"after a split with one source":          {place: 101, after: 94, keyframe: true, want: true},
		"and an earlier feed":                    {place: 101, after: 94, hole: -3 * time.Second, want: true},
		"from the small picture":                 {place: 101, after: 100, keyframe: true, names: other, want: true},
		"from a sender":                          {place: 5000, sentAs: 41, hole: 3 * time.Second, want: true},
		"a title card, 16 s later":               {place: 117, after: 100, hole: 16 * time.Second},
		"a title card, at a later keyframe":      {place: 117, after: 100, hole: 16 * time.Second, keyframe: true},
		"a title card, counted anew":             {place: 5000, hole: 2 * time.Second},
		"a title card, with a hole in the fork":  {place: 101, after: 94, hole: 2 * time.Second},
		"a title card, on another clock":         {place: 5000, otherClock: true},
		"a title card, from a sender":            {place: 101, after: 100, sentAs: 43},
		"another telescope after a split":        {place: 101, after: 94, keyframe: true, names: other},
		"a title card, with no place for a hole": {place: 101, after: 100, keyframe: true, hole: 2 * time.Second},
		"after pictures that are missing":        {place: 101, after: 100, names: other},
	} {
		content := seconds[1]
		content.Preceded = map[string]media.Lineage{"": media.Lineage(0).After(seconds[0].Video...), other: 1}[c.names]
		if content.Break = false; !c.keyframe {
			content.Video, content.Settings, content.Follows, content.Preceded = content.Video[1:], nil, content.Preceded, 0
		}
		last := &chunk.Chunk{Header: chunk.Header{Run: 7, Seq: chunk.Number(1, 100)}, Parts: [][]byte{mediatest.Chunk(t, seconds[0])}}
		next := &chunk.Chunk{Header: chunk.Header{Run: 7, Seq: chunk.Number(2, c.place), Time: unit.Instant(time.Second + c.hole)}, Parts: [][]byte{mediatest.Chunk(t, content)}}
		record := Record{After: chunk.Number(1, c.after)}
		if c.sentAs != 0 {
			last.Link = Record{Tape: TapeFor(last.Seq, sent.ID{Tape: 1, Number: 40}, 0)}.Link()
			record.Tape = TapeFor(next.Seq, sent.ID{Tape: 1, Number: c.sentAs}, 0)
		}
		if next.Link = record.Link(); c.otherClock {
			next.Run++
		}
		if got := Seamless(last, next); got != c.want {
			t.Errorf("%s: it is seamless: %v", name, got)
		}
	}
}

func TestOnlyANeighbourInTheSourceMayFollowAChunk(t *testing.T) {
	place := func(epoch uint32, at time.Duration, sentAs uint32, clock string) Place {
		p := Place{Moment: chunk.Moment{Seq: chunk.Number(epoch, 100), Time: unit.Instant(time.Hour + at)}, Run: cmp.Or(clock, "7")}
		if sentAs != 0 {
			p.Link = Record{Tape: TapeFor(p.Seq, sent.ID{Tape: 1, Number: sentAs}, 0)}.Link()
		}
		return p
	}
	for name, c := range map[string]struct {
		next Place
		want bool
	}{
		"the next second":            {place(1, time.Second, 0, ""), true},
		"a later one":                {place(1, 3*time.Second, 0, ""), false},
		"an earlier one":             {place(1, -time.Second, 0, ""), false},
		"from a later feed":          {place(2, 6*time.Second, 0, ""), true},
		"later than any feed":        {place(2, 17*time.Second, 0, ""), false},
		"on a clock that never met":  {place(2, time.Minute, 0, "8"), true},
		"a sender's next":            {place(3, time.Minute, 41, ""), true},
		"a sender's next but eleven": {place(1, time.Second, 52, ""), false},
	} {
		if got := (Clocks{}).MayFollow(place(1, 0, 40, ""), c.next, time.Second); got != c.want {
			t.Errorf("%s: it may follow: %v", name, got)
		}
	}
}
