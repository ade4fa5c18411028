package mixer

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/sent"
)

// In a script, s3 is the small picture's chunk 3, f3 the full one's, and F3 has a keyframe. A word is the small picture's state.
func TestEachSecondIsPickedOnce(t *testing.T) {
	for name, c := range map[string]struct{ script, want string }{
		"down":                           {"F1 f2 live s2 s3 s4", "f1 f2 s3 s4"},
		"a gap between full keyframes":   {"F1 f3 live s2 f4 s3 F5 s4", "f1 f3 s2 s3 s4 f5"},
		"up at a keyframe":               {"live s1 f2 s2 f3 s3 F4 f5 s4", "s1 s2 s3 f4 f5"},
		"up when the small one is there": {"live s1 F4 s2 f5 s3 f6", "s1 s2 s3 f4 f5 f6"},
		"a keyframe that has been shown": {"live s1 s2 F2 f3 s3 F4", "s1 s2 s3 f4"},
		"the small one stands still":     {"live s1 F4 f5 f6 s2", "s1 f4 f5 f6"},
		"the small one is in trouble":    {"live s1 F4 behind", "s1 f4"},
		"the small one has a gap":        {"live s1 F4 s4 f5", "s1 f4 f5"},
		"the full one stops again":       {"live s1 F4 s5 s6", "s1 f4 s5 s6"},
	} {
		var chooser Chooser
		var got []string
		for _, word := range strings.Fields(c.script) {
			var picks []Pick
			seq, err := strconv.ParseUint(word[1:], 10, 64)
			switch {
			case err != nil:
				picks = chooser.State(chunk.Small, playout.State(word))
			case word[0] == 's':
				picks = chooser.Chunk(chunk.Small, &chunk.Chunk{Header: chunk.Header{Seq: seq}})
			case word[0] == 'F':
				picks = chooser.Chunk(chunk.Full, &chunk.Chunk{Header: chunk.Header{Seq: seq, Flags: chunk.Keyframe}})
			default:
				picks = chooser.Chunk(chunk.Full, &chunk.Chunk{Header: chunk.Header{Seq: seq}})
			}
			for _, p := range picks {
				got = append(got, fmt.Sprintf("%.1s%d", p.Picture, p.Seq))
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: picked %v, want %s", name, got, c.want)
		}
	}
}

func TestAfterATakeoverTheOtherPictureRepeatsNoSecond(t *testing.T) {
	at := func(epoch, place uint32) *chunk.Chunk {
		return &chunk.Chunk{Header: chunk.Header{Seq: chunk.Number(epoch, place), Time: unit.Instant(place) * unit.Instant(time.Second), Flags: chunk.Keyframe}}
	}
	var chooser Chooser
	chooser.Chunk(chunk.Small, at(1, 7))
	chooser.Chunk(chunk.Full, at(2, 7))
	chooser.Chunk(chunk.Full, at(2, 8))
	if chooser.Chunks != 2 || chooser.Skips != 0 {
		t.Errorf("%d chunks were picked, with %d skips", chooser.Chunks, chooser.Skips)
	}
	chooser.Chunk(chunk.Small, at(2, 10))
	if chooser.Skips != 1 {
		t.Errorf("a second that came in neither picture made %d skips", chooser.Skips)
	}
}

func TestASendersSecondIsNotPickedAgainInTheOtherPicture(t *testing.T) {
	second := func(seq uint64, at time.Duration, number uint32) *chunk.Chunk {
		link := chain.Record{Tape: chain.TapeFor(seq, sent.ID{Tape: 1, Number: number}, 0)}.Link()
		return &chunk.Chunk{Header: chunk.Header{Seq: seq, Time: unit.Instant(at), Flags: chunk.Keyframe, Link: link}}
	}
	var chooser Chooser
	chooser.Chunk(chunk.Full, second(chunk.Number(1, 20), 0, 7))
	for i, want := range []int{0, 1} { // the other origin counts and dates them one second later
		if picks := chooser.Chunk(chunk.Small, second(chunk.Number(2, uint32(21+i)), time.Duration(1+i)*time.Second, uint32(7+i))); len(picks) != want {
			t.Errorf("after second 7, second %d is picked %d times", 7+i, len(picks))
		}
	}
}
