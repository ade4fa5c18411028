package pictures

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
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

// A chunk such as "f5p" has no keyframe. "b5" is a small one that comes over a bridge. "@12" is the time at which chunk 12 begins.
func TestTheScreenAccountsForEveryNumberOnce(t *testing.T) {
	for _, c := range []struct{ name, nodes, want string }{
		{"the small picture catches up with the full one", "s:live s4 f7 f:live s5 f8 s6 s7", "s:live s4 f7 f:live s5 f8 s6 s:unused"},
		{"or its seconds are reported", "s:live s4 f7 wait s5", "s:live s4 f7 s5-6 s:unused"},
		{"at once if it has lost them", "s:live s4 f7 s7", "s:live s4 f7 s5-6 s:unused"},
		{"it goes on until a keyframe", "s:live s4 f5p s5 f6p s6 f7 s7", "s:live s4 f5 s5 f6 s6 f7 s:unused"},
		{"a full picture that trails is still whole", "s:live s4 s5 f4 f5 f6", "s:live s4 s5 f4 f5 f6 s:unused"},
		{"the full picture takes over though each small chunk comes first", "s:live s4 f4 f:live s5 f5 s6 f6", "s:live s4 f4 f:live f5 s:unused f6"},
		{"also from further behind, at a keyframe", "s:live s4 s5 f4p f:live s6 f5p s7 f6p s8 f7 f8p", "s:live s4 s5 f4 f:live f5 f6 s6 f7 s:unused f8"},
		{"the small picture goes on if the full one fails again", "s:live s4 f4 f:live s5 s6 need s7", "s:live s4 f4 f:live s5 s6 s7"},
		{"or skips", "s:live s4 f4 f:live s5 s6 f7", "s:live s4 f4 f:live s5 s6 f7 s:unused"},
		{"or takes too long", "s:live s4 f4 f:live s5 wait", "s:live s4 f4 f:live s5"},
		{"the screen never grows old while a second waits", "s:live s4 f4 f:live s9 @11 f:behind @12", "s:live s4 f4 f:live f:behind s5-8 s9"},
		{"a viewer that starts in full is shown nothing older", "s:live f7 s6 s7", "s:live f7 s:unused"},
		{"a short repair changes nothing", "f4 s:live s4 s5 s6 f5 f6 need", "f4 f5 f6"},
		{"a long one loses nothing", "f4 s:live s4 s5 s6 need s7 f5 f6 f7 f8", "f4 s5 s:live s6 s7 f5 f6 f7 f8 s:unused"},
		{"a gap in the full picture is filled", "f4 s:live s4 s5 f5-5 f6 s6", "f4 f5-5 s5 s:live f6 s:unused"},
		{"even afterwards", "f4 s:live s4 f5-5 f6 s5 s6", "f4 f5-5 f6 s5 s:live s:unused"},
		{"the way down reports what neither had", "f4 f:behind need s:joining s:live s12 s14", "f4 f:behind s5-11 s12 s:live s13-13 s14"},
		{"a takeover repeats no second", "f4 need s:live s2097156 s2097157", "f4 s5-2097156 s2097157 s:live"},
		{"nor does one on another clock", "f4 need s:live s4194308 s4194309", "f4 s5-4194308 s4194309 s:live"},
		{"even if the first clock was known only roughly", "rough f4 exact need s:live s4194308 s4194309", "f4 s5-4194308 s4194309 s:live"},
		{"nor the last chunks of the run before it", "f4 f2097160 s:live s5 s8", "f4 f2097160 s5 s:live s6-2097159 s:unused"},
		{"a viewer that has played is never queued again", "s:live s4 s:joining s:queued wait s9 s:live", "s:live s4 s:behind s5-8 s9 s:live"},
		{"a bridge needs no small node", "s:joining f4 b5 b6 f5-5 f8 b7", "s:joining f4 s:unused s5 s:live s6 f5-5 f8 s7 s:unused"},
		{"and outranks one that is behind", "f4 need s:behind @6 b5 s:behind b6", "f4 s5 s:live s6"},
		{"until it stops", "f4 need s:behind @6 b5 wait", "f4 s5 s:live s:behind"},
		{"nor behind while the full picture plays", "s:live s4 s:behind f20", "s:live s4 s:behind f20 s:unused"},
	} {
		var got []string
		s := new(newScreen(recorder{"f", &got}, ViewerConfig{Small: recorder{"s", &got}}))
		now, early := unit.Instant(1), time.Duration(0)
		for event := range strings.FieldsSeq(c.nodes) {
			sink := map[byte]playout.Sink{'f': fullSink{s}, 's': smallSink{s}}[event[0]]
			number, _, isGap := strings.Cut(event[1:], "-")
			seq, _ := strconv.ParseUint(strings.TrimSuffix(number, "p"), 10, 64)
			header := chunk.Header{Seq: seq, Time: unit.Instant(chunk.PlaceOf(seq)) * unit.Instant(time.Second)}
			header.Run = uint64(chunk.EpochOf(seq) / 3)
			s.began = func(chunk.Picture) (unit.Instant, time.Duration) { return header.Time.Add(-early), early }
			if !strings.HasSuffix(number, "p") {
				header.Flags = chunk.Keyframe
			}
			switch {
			case event == "wait":
				now = now.Add(20 * time.Second)
			case event[0] == '@':
				now = unit.Instant(seq) * unit.Instant(time.Second)
			case event[0] == 'b':
				s.passBridged(playout.Bridged{Chunk: &chunk.Chunk{Header: header}, Began: header.Time})
			case event == "rough":
				early = 700 * time.Millisecond
			case event == "exact":
				early = 0
			case event == "need":
				s.need(true)
			case event[1] == ':':
				sink.State(playout.State(event[2:]))
			case isGap:
				sink.Gap(seq, seq)
			default:
				sink.Play(&chunk.Chunk{Header: header})
			}
			s.advance(now)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}
