package playout

import (
	"slices"
	"testing"
)

// Two starts of one copied folder have drawn the same numbers. The viewer plays 10 and 11 of the first,
// and then gets the second's stream, from a number that it has played or from the very next one.
func TestAViewerSaysBehindRatherThanMixRunsThatShareNumbers(t *testing.T) {
	first, second := origin{run: 1, first: 10}, origin{run: 2, first: 10}
	for from := range 3 {
		v := newViewer(0).ask(first).until(1.2).get(first.chunk(0)...).until(2.2).get(first.chunk(1)...)
		v.output = nil
		v.ask(second)
		for n := from; n < 20; n++ {
			v.until(max(2.2, float64(n)+1.2)).get(second.chunk(n)...)
		}
		if !slices.Equal(v.seqs, []uint64{10, 11}) || !slices.Equal(v.output, []string{"behind@9.0"}) {
			t.Errorf("from the second run's chunk %d on, it has the numbers %v and is told %v", 10+from, v.seqs, v.output)
		}
	}
}
