package archive_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// slowToDelete takes several surveys to delete a shelf.
type slowToDelete struct{ disk.FS }

func (d slowToDelete) Remove(name string) error {
	if strings.HasPrefix(name, "shelves/") {
		time.Sleep(4 * tick)
	}
	return d.FS.Remove(name)
}

func TestACopyThatIsBeingDeletedCostsNoAcknowledgedOne(t *testing.T) {
	s := newSwarm(t, 0)
	for range placement.FileCopies {
		s.addKeeper(func(h *host) {
			folder, err := disk.Make(filepath.Join(h.cfg.Dir, archive.Folder))
			must(t, err)
			h.cfg.Disk = slowToDelete{folder}
		})
	}
	s.awaitKeepers(placement.FileCopies)
	contents, acknowledged := map[string][]byte{}, map[string]int64{}
	s.addMebibytes(contents, "frame", 5)
	for item, content := range contents {
		s.awaitCopies(store.Describe(content).ID(), content, placement.FileCopies)
		for _, named := range s.archived(item).Holders {
			acknowledged[named.Peer] += 1 << 20
		}
	}
	share := func(h *host) int64 { return acknowledged[identity.KeyOf(h.cfg.Key).String()] }
	h := slices.MinFunc(s.keepers, func(a, b *host) int { return int(share(a) - share(b)) })
	pledge := share(h) + 1<<20
	h.peer.SetKeep(pledge)
	s.await("the keeper is within its pledge", func() bool { return h.peer.Status().Keeper.UsedBytes < pledge })
	time.Sleep(8 * tick) // for any further deletion to end
	s.expectOnAcknowledgers(contents)
}
