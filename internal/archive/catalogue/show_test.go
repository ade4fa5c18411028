package catalogue

import (
	"fmt"
	"strings"
	"testing"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

func TestShowNeverJoinsTwoRunsWithoutAGap(t *testing.T) {
	type stretch struct{ run, from, to uint64 }
	for want, stretches := range map[string][]stretch{
		"b1 b2 a9, 0":          {{0xb, 1, 2}, {0xa, 9, 9}},
		"b1 b2 b3 a5, 3":       {{0xb, 1, 3}, {0xa, 2, 5}},
		"a1 a2 b4, 1":          {{0xa, 1, 2}, {0xb, 3, 4}},
		"a1 a2 b4 b5 a9, 2":    {{0xa, 1, 2}, {0xb, 2, 5}, {0xa, 9, 9}},
		"b1 b2 b3 b4 b5 b6, 2": {{0xb, 1, 6}, {0xa, 3, 4}},
	} {
		var chunks []Item
		for _, s := range stretches {
			for seq := s.from; seq <= s.to; seq++ {
				chunks = append(chunks, Item{File: &File{Name: ChunkName(s.run, seq), Seq: seq}, Entry: &Entry{Telescope: Stream}})
			}
		}
		show, notes := chain.Show(Order(chunks))
		var leftOut uint64
		for _, n := range notes {
			if n.Kind == chain.Rivals {
				leftOut += n.To - n.From + 1
			}
		}
		var names []string
		for _, it := range show {
			names = append(names, fmt.Sprint(strings.TrimLeft(it.Place().Run, "0"), it.Seq))
		}
		if got := fmt.Sprint(strings.Join(names, " "), ", ", leftOut); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestShowGivesEachSecondOfATakeoverOnce(t *testing.T) {
	type stretch struct{ run, epoch, from, to uint32 }
	for want, stretches := range map[string][]stretch{
		"1.1 1.2 2.3 2.4 2.5 2.6":          {{7, 1, 1, 4}, {7, 2, 3, 6}},
		"1.1 2.2 2.3 2.4 2.5 2.6":          {{7, 1, 1, 2}, {7, 1, 5, 5}, {7, 2, 2, 6}}, // the first origin woke up for a moment
		"1.1 1.2 1.3 1.4 1.5 1.6":          {{7, 1, 1, 6}, {7, 2, 2, 3}},               // the backup died before they met
		"1.1 1.2 1.3 1.4 2.5":              {{7, 1, 1, 4}, {7, 2, 2, 2}, {7, 2, 5, 5}},
		"1.1 1.2 3.3 3.4":                  {{7, 1, 1, 2}, {7, 2, 2, 3}, {7, 3, 3, 4}},
		"1.1 1.2 1.3 2.1 2.2 2.3 2.4 fork": {{7, 1, 1, 3}, {8, 2, 1, 4}}, // a restart, whose clock may be wrong
	} {
		var chunks []Item
		for _, s := range stretches {
			for place := s.from; place <= s.to; place++ {
				seq := chunk.Number(s.epoch, place)
				chunks = append(chunks, Item{File: &File{Name: ChunkName(uint64(s.run), seq), Seq: seq, Time: int64(place) * 1e9}, Entry: &Entry{Telescope: Stream}})
			}
		}
		show, notes := chain.Show(Order(chunks))
		var names []string
		for _, it := range show {
			names = append(names, fmt.Sprintf("%d.%d", chunk.EpochOf(it.Seq), chunk.PlaceOf(it.Seq)))
		}
		for _, n := range notes {
			names = append(names, string(n.Kind))
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("got %s and %v, want %s", got, notes, want)
		}
	}
}
