package replay

import (
	"testing"

	"pgregory.net/rapid"
)

func TestReplayFilterMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var filter Filter
		seen, highest := map[uint64]bool{}, 0
		steps := rapid.OneOf(rapid.IntRange(-3, 3), rapid.IntRange(-window-2, -window+2), rapid.IntRange(-3000, 5000))
		for _, step := range rapid.SliceOfN(steps, 1, 300).Draw(t, "steps") {
			n := max(highest+step, 0)
			want := !seen[uint64(n)] && highest-n < window
			if got := filter.Fresh(uint64(n)); got != want {
				t.Fatalf("Fresh(%d) = %v after %d", n, got, highest)
			}
			if want {
				filter.Accept(uint64(n))
				seen[uint64(n)], highest = true, max(highest, n)
			}
		}
	})
}
