package archive_test

import (
	"crypto/ed25519"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// veteran gives a keeper a month of service, so that its absence is waited out for 36 hours.
func veteran(h *host) {
	broadcast := identity.Key(h.cfg.Link.Key)
	saved := membership.NewRoster(broadcast, func(netip.AddrPort) bool { return true })
	saved.Add(0, membership.SignRecord(h.cfg.Key, broadcast, 1, placement.Keeper{Tenure: 30 * 24 * time.Hour}, nil), 0)
	folder := filepath.Join(h.cfg.Dir, archive.Folder)
	must(h.swarm.t, os.MkdirAll(folder, 0o700))
	must(h.swarm.t, os.WriteFile(filepath.Join(folder, "roster"), saved.Save(0, time.Now()), 0o600))
}

func veterans(t *testing.T, count int) *swarm {
	s := newSwarm(t, 0)
	for range count {
		s.addKeeper(veteran)
	}
	s.awaitKeepers(count)
	return s
}

// forget restarts a keeper with nothing, not even its key.
func (h *host) forget() {
	h.wipe()
	_, h.cfg.Key, _ = ed25519.GenerateKey(nil)
	h.start()
}

// backUp returns the function that stops a host and puts its disk back as it is now.
func (h *host) backUp() (restore func()) {
	t, folder, backup := h.swarm.t, filepath.Join(h.cfg.Dir, archive.Folder), h.swarm.t.TempDir()
	h.stop()
	must(t, os.CopyFS(backup, os.DirFS(folder)))
	h.start()
	return func() {
		h.wipe()
		must(t, os.CopyFS(folder, os.DirFS(backup)))
	}
}

func TestSleepersAreWaitedForButKeepersThatReturnEmptyAreReplaced(t *testing.T) {
	s := veterans(t, placement.FileCopies)
	id, content := s.addFrame(1 << 20)
	holders := s.awaitCopies(id, content, placement.FileCopies)
	s.addKeeper(nil)
	s.awaitKeepers(placement.FileCopies + 1)
	s.await("every holder's record shows the shelf", func() bool { return s.claims(id) == placement.FileCopies })

	for _, h := range holders[:3] {
		h.stop()
	}
	time.Sleep(40 * tick)
	if copies := len(s.holding(id, content)); copies != 2 {
		t.Fatalf("%d copies are up, so a keeper that sleeps was replaced", copies)
	}
	holders[0].addr.Port = 0 // only its machine gives this one away
	for _, h := range holders[:3] {
		h.forget()
	}
	s.awaitCopies(id, content, placement.FileCopies)
}

func TestCopiesLostToAnOldDiskAreReplaced(t *testing.T) {
	s := veterans(t, 3)
	restore := s.keepers[0].backUp()
	id, content := s.addFrame(1 << 20)
	restore()
	s.origin.stop()
	s.keepers[0].start()
	s.awaitCopies(id, content, 3)
}

func TestAKeeperIsNotBlamedForWhatItClaimedBeforeItsDiskWentBack(t *testing.T) {
	s := veterans(t, 3)
	old := s.keepers[0]
	restore := old.backUp()
	id, content := s.addFrame(1 << 20)
	s.await("its record shows the shelf", func() bool { return s.claims(id) == 3 })
	restore()
	old.cfg.Tick = 1000 * tick // so it answers audits for seconds before it signs a new record
	old.start()
	s.awaitCopies(id, content, 3)
}

func TestRotInTheCatalogueCostsNoCopy(t *testing.T) {
	s := newSwarm(t, 3)
	id, content := s.addFrame(1 << 20)
	rotten := s.keepers[0]
	s.await("it has caught up", func() bool { return rotten.peer.Status().CaughtUp })
	others := append(slices.Clone(s.keepers[1:]), s.origin)
	for _, h := range others {
		h.stop()
	}
	logs, _ := filepath.Glob(filepath.Join(rotten.cfg.Dir, archive.Folder, "catalogue/*"))
	flip(t, logs[0], 70)
	flip(t, rotten.shelfFile(id), 1)
	s.await("it finds both", func() bool { status := rotten.peer.Status(); return status.Items == 0 && status.Keeper.Shelves == 0 })
	time.Sleep(10 * tick)
	if _, err := os.Stat(rotten.shelfFile(id)); err != nil || rotten.peer.Status().CaughtUp {
		t.Fatalf("with its entry lost, it calls itself caught up or has dropped the sound pieces: %v", err)
	}
	for _, h := range others {
		h.start()
	}
	s.awaitCopies(id, content, 3)
}

// claims counts the keepers whose own records, as the first keeper has them on disk, show a shelf.
func (s *swarm) claims(id store.ID) int {
	data, _ := os.ReadFile(filepath.Join(s.keepers[0].cfg.Dir, archive.Folder, "roster"))
	saved := membership.NewRoster(identity.Key(s.link.Key), func(netip.AddrPort) bool { return true })
	saved.Load(0, time.Now(), data)
	_, holders := saved.View(0, []store.ShortID{id.Short()})
	return len(holders[0])
}
