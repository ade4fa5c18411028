package archive_test

import (
	"slices"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
)

func TestEachRecordHasItsNumberInItsLog(t *testing.T) {
	s := newSwarm(t, 3)
	first, second := noise(10), noise(11)
	s.add(map[string][]byte{"first": first, "second": second})
	s.withdrawBytes(first)
	s.withdrawBytes(second)
	caller, err := archive.Dial(t.Context(), s.link, nil, "")
	must(t, err)
	defer caller.Close()
	var numbers []int64
	s.await("a search finds both records", func() bool {
		numbers = nil
		caller.Remote.Search(t.Context(), catalogue.Filter{NoStream: true, Records: true}, func(_ catalogue.Signed, items []catalogue.Item) {
			if items[0].Entry.IsRecord() {
				numbers = append(numbers, items[0].Entry.Added)
			}
		})
		return len(numbers) >= 2
	})
	if slices.Sort(numbers); !slices.Equal(numbers, []int64{1, 2}) {
		t.Errorf("the records have the numbers %v", numbers)
	}
}
