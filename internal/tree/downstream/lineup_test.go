package downstream

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
)

func TestALineupGivesEachChildsNewestSpotInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l lineup
		children, newest := make([]child, 20), map[int32]spot{}
		for _, i := range rapid.SliceOf(rapid.Int32Range(0, 19)).Draw(t, "children") {
			ch := &children[i]
			ch.link, ch.ticket = &link{child: ch}, ch.ticket+1
			newest[i] = spot{at: unit.Instant(rapid.IntRange(0, 9).Draw(t, "at")), child: ch, order: i, ticket: ch.ticket}
			l.push(newest[i])
		}
		var got []spot
		for s := l.first(); s != nil; s = l.first() {
			got = append(got, *s)
			l.dropFirst()
		}
		inOrder := slices.IsSortedFunc(got, func(a, b spot) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.order, b.order)) })
		if !inOrder || len(got) != len(newest) || slices.ContainsFunc(got, func(s spot) bool { return s != newest[s.order] }) {
			t.Fatalf("got %v", got)
		}
	})
}
