package archive_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// leaveOnlyHalvesRoom gives the keepers of the halves room for the whole file, and stops all but so many holders.
func (n *night) leaveOnlyHalvesRoom(holders int) {
	for _, h := range n.awaitHalves() {
		h.peer.SetKeep(pledge)
	}
	for _, h := range n.sleepers[holders:] {
		h.stop()
	}
}

func TestKeepersOfHalvesTakeWholeCopiesForAQuorum(t *testing.T) {
	n := newNight(t)
	n.leaveOnlyHalvesRoom(1)
	n.awaitCopies(n.id, n.content, placement.Quorum)
}

func TestAKeeperRetiresAmongKeepersOfHalves(t *testing.T) {
	n := newNight(t)
	n.leaveOnlyHalvesRoom(placement.Quorum)
	n.sleepers[0].peer.Retire()
	n.awaitRetired(n.sleepers[0])
	n.awaitCopies(n.id, n.content, placement.Quorum)
}

func TestAnAbandonedUploadGivesWayToANewFile(t *testing.T) {
	s, _ := fullSwarm(t, 3, 11<<20, 1, 3)
	a := s.authority()
	caller, err := archive.Dial(t.Context(), a.Link, a.Key, "")
	must(t, err)
	defer caller.Close()
	abandoned := noise(7 << 20)
	must(t, a.Depositor(caller.Remote).Place(t.Context(), &upload.PendingShelf{Manifest: store.Describe(abandoned), Read: upload.BytesSource(abandoned)}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, s.addAs(ctx, a, station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame": noise(4 << 20)})}, Receipt: t.TempDir() + "/receipt"}, ignore))
}

func TestAnUploadThatWasAcknowledgedAndNeverListedGivesWayToANewFile(t *testing.T) {
	s, _ := fullSwarm(t, 3, 11<<20, 1, 3)
	a := s.authority()
	caller, err := archive.Dial(t.Context(), a.Link, a.Key, "")
	must(t, err)
	defer caller.Close()
	abandoned, depositor := noise(7<<20), a.Depositor(caller.Remote)
	manifest := store.Describe(abandoned)
	must(t, depositor.Place(t.Context(), &upload.PendingShelf{Manifest: manifest, Read: upload.BytesSource(abandoned)}))
	for _, k := range s.keepers { // the origin gets each one's ack, and never three at once
		holder := catalogue.Holder{Key: identity.KeyOf(k.cfg.Key), Addr: k.addr.AddrPort()}
		reply, err := depositor.Register(t.Context(), &catalogue.Entry{
			Telescope: "east", Files: []catalogue.File{{Name: "abandoned", Size: manifest.Size(), Hash: sha256.Sum256(abandoned)}},
			Shelves: []catalogue.Shelf{{ID: manifest.ID(), Size: manifest.Size(), Holders: []catalogue.Holder{holder}}},
		})
		if err != nil || len(reply.Holders[0]) != 1 {
			t.Fatalf("the origin counts the acks %v: %v", reply.Holders, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, s.addAs(ctx, a, station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame": noise(4 << 20)})}, Receipt: t.TempDir() + "/receipt"}, ignore))
}

func TestAddingAgainAfterARestartBindsNoFurtherKeeper(t *testing.T) {
	s := newSwarm(t, 5)
	content, east := noise(1000), s.authority()
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame.fits": content})}, Receipt: t.TempDir() + "/receipt"}
	must(t, s.addAs(t.Context(), east, job, ignore))
	first := s.archived(frame)
	s.await("all five claim it", func() bool { return s.claims(first.Shelves[0]) == 5 })
	restartAll(s.origin)
	s.awaitTakers(5)
	must(t, s.addAs(t.Context(), east, job, ignore))
	if again := s.archived(frame).Holders; slices.ContainsFunc(again, func(h archive.Holder) bool { return !slices.Contains(first.Holders, h) }) {
		t.Errorf("the entry named %v, and now names %v", first.Holders, again)
	}
}

func TestAKeeperRetiresFromAReadOnlyDriveThatHasLostTheStartOfAShelf(t *testing.T) {
	s := newSwarm(t, 4)
	id, content := s.addFrame(100_000)
	s.awaitCopies(id, content, 4)
	leaving := s.keepers[0]
	leaving.stop()
	shelf, err := os.ReadFile(leaving.shelfFile(id))
	must(t, err)
	clear(shelf[:512])
	must(t, os.WriteFile(leaving.shelfFile(id), shelf, 0o600))
	leaving.cfg.Disk = readOnlyDisk{disk.Dir(filepath.Join(leaving.cfg.Dir, archive.Folder))}
	leaving.start()
	leaving.peer.Retire()
	s.awaitRetired(leaving)
}

func TestTwoKeepersRetireTogetherToOneThatMustMakeRoom(t *testing.T) {
	s := newSwarm(t, 2)
	lending := func(bytes int64) *host { return s.addKeeper(func(h *host) { h.cfg.KeepBytes = bytes }) }
	lending(12 << 19)
	id, content := s.addFrame(10 << 19)
	lending(18 << 19)
	s.awaitCopies(id, content, 4)
	leaving := []*host{lending(12 << 19), lending(12 << 19)}
	s.awaitKeepers(6)
	id, content = s.addFrame(9 << 19)
	s.await("four claim it", func() bool { return s.claims(id) >= 4 })
	for _, h := range leaving {
		h.peer.Retire()
	}
	s.awaitRetired(leaving...)
	s.awaitCopies(id, content, placement.Quorum)
}

// reachCap stops a keeper as its monthly cap does.
func (h *host) reachCap() {
	h.peer.SetLimits(archive.Limits{Off: true})
	h.swarm.await("it has paused", func() bool {
		status := h.peer.Status()
		return status.Keepers == 0 && !status.Keeper.Unmeasured
	})
}

func TestAKeeperAtItsCapStillKnowsThatItHasRetired(t *testing.T) {
	s := newSwarm(t, 4)
	s.addFrame(1000)
	h := s.keepers[0]
	h.peer.Retire()
	s.await("it has retired", func() bool { return h.peer.Status().Keeper.Retired })
	if h.reachCap(); !h.peer.Status().Keeper.Retired {
		t.Error("it says that it has not retired")
	}
}

func TestAKeeperAtItsCapServesItsOwnerFromItsDisk(t *testing.T) {
	s := newSwarm(t, 3)
	_, content := s.addFrame(1000)
	must(t, s.closeArchive())
	h := s.keepers[0]
	h.reachCap()
	for _, other := range []*host{s.origin, s.keepers[1], s.keepers[2]} {
		other.stop()
	}
	if reply := s.request(h.peer.Handler(), "/archive/files/"+frame); reply.Code != http.StatusOK || !bytes.Equal(reply.Body.Bytes(), content) {
		t.Errorf("its page answers %d: %.200s", reply.Code, reply.Body)
	}
}

// unclaimed is an index that has yet to hear of any keeper's shelves.
type unclaimed struct{ client.Index }

func (x unclaimed) Locate(ctx context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, _, err := x.Index.Locate(ctx, nil, sample)
	return present, make([][]*placement.Keeper, len(ids)), err
}

func TestSuccessorsAreCountedBeforeTheyHaveClaimedTheirCopies(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	s.addThreeKeepers()
	s.awaitKeepers(6)
	for _, h := range s.keepers[:3] {
		h.peer.Retire()
	}
	s.awaitRetired(s.keepers[:3]...)
	caller, err := archive.Dial(t.Context(), s.linkVia(s.origin, s.keepers[3:]), nil, "")
	must(t, err)
	defer caller.Close()
	items, err := client.List(t.Context(), caller, catalogue.Filter{})
	must(t, err)
	caller.Fetcher.Index = unclaimed{caller.Remote}
	s.await("three copies are counted", func() bool {
		census, _ := caller.Fetcher.Count(t.Context(), items, false)
		hosts, _ := census.Copies(items[0])
		return hosts == 3
	})
}

// syncFailsOnce is a disk on which the next sync of the keeper's marks fails, once it is armed.
type syncFailsOnce struct {
	disk.FS
	armed *atomic.Bool
}

func (d syncFailsOnce) SyncDir(name string) error {
	if name == "unacknowledged" && d.armed.Swap(false) {
		return syscall.EIO
	}
	return d.FS.SyncDir(name)
}

func TestOneFailedSyncHoldsUpNoItemForGood(t *testing.T) {
	s := newSwarm(t, 2)
	var armed atomic.Bool
	s.addKeeper(func(h *host) {
		folder, err := disk.Make(filepath.Join(h.cfg.Dir, archive.Folder))
		must(t, err)
		h.cfg.Disk = syncFailsOnce{folder, &armed}
	})
	s.awaitKeepers(3)
	armed.Store(true)
	s.archived(s.show(1, noise(1000), nil))
	if armed.Load() {
		t.Error("no sync has failed")
	}
}
