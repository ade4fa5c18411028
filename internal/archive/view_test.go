package archive_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk/fakedisk"
)

func TestAViewHasAllFilesEvenIfItsCatalogueIsBehind(t *testing.T) {
	s := newSwarm(t, 3)
	files := map[string][]byte{}
	for i := range 2*catalogue.MaxPageRows + 1 {
		files[fmt.Sprintf("%d/%d", i%3, i)] = noise(10)
	}
	s.add(files)
	caller, err := archive.Dial(t.Context(), s.link, nil, "")
	must(t, err)
	defer caller.Close()
	want, err := client.List(t.Context(), caller, catalogue.Filter{})
	must(t, err)
	empty, err := catalogue.Open(fakedisk.New(), caller.Endpoint.Broadcast, func() int64 { return math.MaxInt64 })
	must(t, err)
	behind, err := caller.OwnView(t.Context(), empty, rpc.SyncState{})
	must(t, err)
	keepers, err := caller.View(t.Context())
	must(t, err)
	for _, view := range []*client.View{behind, keepers} {
		var got []catalogue.Item
		for it, err := range view.All(t.Context(), catalogue.Query{}) {
			must(t, err)
			got = append(got, it)
		}
		last, page, err := view.Page(t.Context(), catalogue.Query{Start: catalogue.Cursor{Offset: 1990}, Limit: 50, Count: true})
		if must(t, err); len(want) != len(files) || !slices.Equal(paths(got), paths(want)) || page.Files != int64(len(files)) || !slices.Equal(paths(last), paths(want[1990:])) {
			t.Errorf("of %d files it gave %d, counted %d, and had %d on the last page", len(want), len(got), page.Files, len(last))
		}
	}
}
