package pictures

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// recorder writes down what one picture plays: "s4" for its chunk 4, "s4-6" for a gap, and "s:live" for a state.
type recorder struct {
	picture string
	events  *[]string
}

func (r recorder) note(format string, args ...any) {
	*r.events = append(*r.events, r.picture+fmt.Sprintf(format, args...))
}

func (r recorder) State(s playout.State) { r.note(":%s", s) }
func (r recorder) Gap(from, to uint64)   { r.note("%d-%d", from, to) }
func (r recorder) Play(c *chunk.Chunk)   { r.note("%d", c.Seq) }

func TestTheScreenAccountsForEveryNumberOnce(t *testing.T) {
	for _, c := range []struct{ name, nodes, want string }{
		{"the full picture waits for the small one", "s:live s4 f7 f:live s5 f8 s6 s7", "s:live s4 s5 s6 f7 s:unused f:live f8"},
		{"but not for long", "s:live s4 f7 wait s5", "s:live s4 s5-6 f7 s:unused"},
		{"nor if that has lost the seconds", "s:live s4 f7 s7", "s:live s4 s5-6 f7 s:unused"},
		{"nor if that is behind", "s:live s4 s:behind f20", "s:live s4 s:behind s5-19 f20 s:unused"},
		{"and no report of trouble waits", "s:live s4 f7 f:live f:behind", "s:live s4 s5-6 f7 s:unused f:live f:behind"},
		{"nor does a full picture that has played before", "f2 s:live s4 f7", "f2 s:live s3-3 s4 s5-6 f7 s:unused"},
		{"a full picture that trails is still whole", "s:live s4 s5 f4 f5 f6", "s:live s4 s5 f4 f5 f6 s:unused"},
		{"a relay of the small picture shows only what the full one lacks", "f4 s:live s4 s5 f5-5 f6 s6", "f4 s:live s5 f5-5 f6 s:unused"},
		{"the way down reports what neither had", "f4 f:behind s:joining s:live s12 s14", "f4 f:behind s:live s5-11 s12 s13-13 s14"},
	} {
		var got []string
		s := &screen{full: recorder{"f", &got}, small: recorder{"s", &got}, told: Unused}
		now := unit.Instant(1)
		for event := range strings.FieldsSeq(c.nodes) {
			sink := map[byte]playout.Sink{'f': fullSink{s}, 's': smallSink{s}}[event[0]]
			number, _, isGap := strings.Cut(event[1:], "-")
			seq, _ := strconv.ParseUint(number, 10, 64)
			switch {
			case event == "wait":
				now = now.Add(tuning.AwaitSmallFor)
			case event[1] == ':':
				sink.State(playout.State(event[2:]))
			case isGap:
				sink.Gap(seq, seq)
			default:
				sink.Play(&chunk.Chunk{Header: chunk.Header{Seq: seq}})
			}
			s.advance(now)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}
