package archive_test

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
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

func TestAViewTurnsToAnotherKeeperWhenOnesDriveFails(t *testing.T) {
	s := newSwarm(t, 0)
	var failing [3]atomic.Bool
	for i := range failing {
		s.addKeeper(watched(func(name string, flag int) error {
			if failing[i].Load() && strings.HasPrefix(name, "catalogue/") && flag == os.O_RDONLY {
				return syscall.EIO
			}
			return nil
		}))
	}
	s.awaitKeepers(3)
	s.addFrame(1000)
	for sound := range failing { // whichever keeper a view picks, it fails in two of these rounds
		caller, err := archive.Dial(t.Context(), s.link, nil, "")
		must(t, err)
		defer caller.Close()
		view, err := caller.View(t.Context())
		must(t, err)
		for i := range failing {
			failing[i].Store(i != sound)
		}
		if items, _, err := view.Page(t.Context(), catalogue.Query{Limit: 10}); err != nil || len(items) != 1 {
			t.Errorf("with only keeper %d sound, it gave %d files: %v", sound, len(items), err)
		}
		for i := range failing {
			failing[i].Store(false)
		}
	}
	failing[0].Store(true)
	if reply := s.request(s.keepers[0].peer.Handler(), "/archive/items"); reply.Code != 200 || !strings.Contains(reply.Body.String(), frame) {
		t.Errorf("the failing keeper's own page gave %d: %s", reply.Code, reply.Body)
	}
}
