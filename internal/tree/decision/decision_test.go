package decision

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"umbra/internal/base/unit"
)

func TestTheOrderOfMergesDoesNotMatter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all []Decision
	for range 60 {
		all = append(all, Decision{Key(fmt.Sprint(random.IntN(8))), []string{"", "a", "b"}[random.IntN(3)], Basis(1 + random.IntN(4)), unit.Instant(random.IntN(3))})
	}
	want := Set{}.Merge(all...)
	for range 50 {
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		var got Set
		for _, d := range all {
			got = got.Merge(d)
		}
		if got.Digest() != want.Digest() || !slices.Equal(got.All(), want.All()) {
			t.Fatalf("%v and %v", got.All(), want.All())
		}
	}
}

func TestADecisionBeatsAllThatItsAuthorKnewWhateverTheClock(t *testing.T) {
	known := Set{}.Merge(Decision{"title", "z", Decided, 1000}, Decision{End, "ended", Decided, 500}, Decision{EndShown, "ended", Decided, 2000})
	set := known.Merge(known.Next(5, "title", ""), known.NextEnd(5, false))
	if ended, _ := set.Ended(); ended || set.Get("title").Value != "" {
		t.Errorf("%v", set.All())
	}
}

func TestPagesCarryASetWhole(t *testing.T) {
	set := Set{}.Merge(Decision{End, "ended", Decided, 1}, Decision{EndShown, "", Decided, 2}, Decision{"announcement", strings.Repeat("x", 814), Decided, 50})
	for i := range 600 {
		set = set.Merge(Decision{KeyOf("marker", fmt.Sprint(i)), "", Decided, unit.Instant(i)})
	}
	set = set.Merge(Decision{KeyOf("telescope", "ship"), "", Decided, 1})
	if len(set.All()) != 604 {
		t.Fatalf("%d decisions are kept", len(set.All()))
	}
	var got Set
	for from, more := 0, true; more; more = from != 0 {
		var page []byte
		page, from = set.Page(from, 940)
		if alone := (Set{}).Merge(ReadPage(page)...); len(page) > 940 || alone.Get(End) != set.Get(End) || alone.Get(EndShown) != set.Get(EndShown) {
			t.Errorf("a page of %d bytes has %v", len(page), alone.All())
		}
		if whole, cut := ReadPage(page), ReadPage(page[:len(page)-1]); !slices.Equal(cut, whole[:len(whole)-1]) {
			t.Errorf("a page that is cut short gives %v", cut)
		}
		got = got.Merge(ReadPage(page)...)
	}
	if got.Digest() != set.Digest() {
		t.Errorf("%d of %d decisions came", len(got.All()), len(set.All()))
	}
}
