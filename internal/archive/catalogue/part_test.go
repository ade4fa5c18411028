package catalogue_test

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

func entryOfSizes(shelves, files, saved []int64) *catalogue.Entry {
	e := &catalogue.Entry{Telescope: "east", Saved: saved}
	for _, size := range shelves {
		e.Shelves = append(e.Shelves, catalogue.Shelf{Size: size})
	}
	for _, size := range files {
		e.Files = append(e.Files, catalogue.File{Name: "a", Size: size})
	}
	return e
}

func TestAnEntrySavingsMustAddUp(t *testing.T) {
	const most = store.MaxBytes
	for _, c := range []struct {
		shelves, files, saved []int64
		valid                 bool
	}{
		{[]int64{30}, []int64{100, 0, 20}, []int64{90, 0, 0}, true},
		{[]int64{10, most, 5}, []int64{2*most + 9}, []int64{most - 10, 0, 4}, true},
		{[]int64{30}, []int64{100, 20}, []int64{90}, false},
		{[]int64{30}, []int64{100, 20}, []int64{0, 90}, false},
		{[]int64{30}, []int64{10, 20}, []int64{-5, 5}, false},
		{[]int64{30}, []int64{100}, []int64{71}, false},
		{[]int64{30}, []int64{most + 1}, []int64{most - 29}, false},
		{[]int64{30}, []int64{most, most}, []int64{most - 15, most - 15}, false},
		{[]int64{1, 1}, []int64{0}, []int64{math.MaxInt64, math.MaxInt64}, false},
	} {
		if err := entryOfSizes(c.shelves, c.files, c.saved).Validate(); (err == nil) != c.valid {
			t.Errorf("%v gave %v", c, err)
		}
	}
}

// The format of an entry orders versions up to 3. A correction that does not shrink must still be the newest.
func TestWhetherAVersionIsPackedDoesNotOrderIt(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	var items []catalogue.Item
	for i, saved := range [][]int64{nil, {70}, nil} {
		e := entryOfSizes([]int64{100 - 70*int64(len(saved))}, []int64{100}, saved)
		e.Added, e.Files[0].Hash[0] = int64(i+1), byte(i)
		opened, err := catalogue.Sign(key, catalogue.Position{Run: 1, Index: uint32(i)}, e).Open(identity.KeyOf(key))
		if err != nil || !slices.Equal(opened.Saved, saved) {
			t.Fatalf("entry %d came back as %+v: %v", i, opened, err)
		}
		items = append(items, opened.Items()...)
		if newest := catalogue.Order(slices.Clone(items))[0]; newest.Entry != opened || newest.OrderUnknown {
			t.Errorf("entry %d is not the newest", i)
		}
	}
}
