package archive_test

import (
	"context"
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/net/identity"
)

// evictionTime is twice as long as a keeper waits before it evicts an upload.
const evictionTime = 2 * membership.SettleTicks * tick

// twoShelves is a station that adds one file of two shelves, step by step.
// Keepers 0 to 2 get the first shelf, and keepers 3 to 5 the second.
type twoShelves struct {
	*swarm
	depositor *upload.Depositor
	content   []byte
	entry     catalogue.Entry
	loads     []*upload.PendingShelf
	secondID  store.ID
	second    []*host
}

// onlyKeepers is an index that offers some keepers and no others.
type onlyKeepers struct {
	client.Index
	hosts []*host
}

func (x onlyKeepers) Locate(ctx context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, holders, err := x.Index.Locate(ctx, ids, sample)
	return placement.Only(present, func(k *placement.Keeper) bool {
		return slices.ContainsFunc(x.hosts, func(h *host) bool { return identity.KeyOf(h.cfg.Key) == k.Key })
	}), holders, err
}

func placeTwoShelves(s *swarm) *twoShelves {
	const size = 1 << 20
	a := s.authority()
	caller, err := archive.Dial(s.t.Context(), a.Link, a.Key, "")
	must(s.t, err)
	s.t.Cleanup(func() { caller.Close() })
	u := &twoShelves{swarm: s, depositor: a.Depositor(caller.Remote), content: noise(2 * size), second: s.keepers[3:6]}
	u.depositor.Pause = tick / 3
	u.entry = catalogue.Entry{Telescope: a.Telescope, Files: []catalogue.File{{Name: "night/frame.fits", Size: 2 * size, Time: 1e18, Hash: sha256.Sum256(u.content)}}}
	for i, data := range slices.Collect(slices.Chunk(u.content, size)) {
		load := &upload.PendingShelf{Manifest: store.Describe(data), Read: upload.BytesSource(data)}
		confined := a.Depositor(caller.Remote)
		confined.Pause, confined.Index = tick/3, onlyKeepers{confined.Index, s.keepers[3*i:][:3]}
		must(s.t, confined.Place(s.t.Context(), load))
		u.loads, u.secondID = append(u.loads, load), load.Manifest.ID()
	}
	u.expectSecondShelf("after the upload")
	return u
}

func (u *twoShelves) expectSecondShelf(when string) {
	u.t.Helper()
	holding := u.holding(u.secondID, u.content[len(u.content)/2:])
	if slices.ContainsFunc(u.second, func(h *host) bool { return !slices.Contains(holding, h) }) {
		u.t.Fatalf("%s, one of the second shelf's keepers does not have it", when)
	}
}

func (u *twoShelves) commit() {
	_, err := u.depositor.Commit(u.t.Context(), u.entry, u.loads)
	must(u.t, err)
}

// shrinkSecond restarts the second shelf's keepers with too little room for it.
func (u *twoShelves) shrinkSecond() {
	for _, h := range u.second {
		h.stop()
		h.cfg.KeepBytes = 1 << 19
		h.start()
	}
}

func (s *swarm) awaitRetired(hosts ...*host) {
	s.t.Helper()
	for _, h := range hosts {
		select {
		case <-h.peer.Retired():
		case <-time.After(patience):
			s.t.Fatal("a keeper never finished retiring")
		}
		h.wipe()
	}
}

func TestEveryShelfsHoldersHaveTheEntryAndRetireSafely(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.stop()
	withEntry := make(chan int, 1)
	s.origin.cfg.Archived = func(archive.Event) {
		count := 0
		for _, h := range s.keepers {
			logs, _ := filepath.Glob(filepath.Join(h.cfg.Dir, archive.Folder, "catalogue/*.log"))
			count += min(len(logs), 1)
		}
		withEntry <- count
	}
	s.origin.start()
	for range 6 {
		s.addKeeper(nil)
	}
	s.awaitKeepers(6)
	u := placeTwoShelves(s)
	u.commit()
	if count := <-withEntry; count != 6 {
		t.Fatalf("%d of the 6 holders had the entry when the file was called archived", count)
	}

	others := append(slices.Clone(s.keepers[:3]), s.origin)
	for _, h := range others {
		h.stop()
	}
	for _, h := range u.second {
		h.peer.Retire()
	}
	time.Sleep(evictionTime)
	u.expectSecondShelf("while they are cut off")
	for _, h := range others {
		h.start()
	}
	s.awaitRetired(u.second...)
	s.expect(s.link, frame, u.content)
}

func TestAnAcknowledgedShelfStaysWithoutItsEntry(t *testing.T) {
	u := placeTwoShelves(newSwarm(t, 6))
	u.acknowledgeSecond()
	for _, h := range u.keepers[:3] {
		h.stop() // so that no keeper can take the shelf over
	}
	u.shrinkSecond()
	time.Sleep(evictionTime)
	u.expectSecondShelf("under a lower pledge")
	u.await("it says why it keeps the shelf", func() bool { status := u.second[0].peer.Status().Keeper; return status.Stuck && status.Unlisted == 1 })

	for _, h := range u.keepers[:3] {
		h.start()
	}
	u.commit()
	u.await("they have handed it over", func() bool { return slices.Equal(u.holding(u.secondID, nil), u.keepers[:3]) })
	u.expect(u.link, frame, u.content)
}

func TestAnUploadThatWasNeverAcknowledgedIsEvictedAndSentAgain(t *testing.T) {
	u := placeTwoShelves(newSwarm(t, 6))
	u.shrinkSecond()
	u.await("they have evicted it", func() bool { return len(u.holding(u.secondID, nil)) == 0 })
	u.commit()
	if copies := len(u.holding(u.secondID, nil)); copies < placement.Quorum {
		t.Fatalf("the file was archived with %d copies of its second shelf", copies)
	}
	u.expect(u.link, frame, u.content)
}

func TestHalvesAreHandedOverWhileTheWholeCopiesSleep(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	// As veterans the sleepers still count while they are off.
	for _, h := range n.sleepers {
		h.stop()
		veteran(h)
		h.cfg.Link = n.linkTo(keepers[:]...)
		h.start()
	}
	time.Sleep(membership.SettleTicks * tick)
	n.fall()
	leaving := []*host{keepers[store.Even], keepers[store.Parity]}
	for _, h := range leaving {
		h.peer.Retire()
	}
	time.Sleep(evictionTime)
	if n.awaitHalves() != keepers {
		t.Fatal("a half has moved, though no keeper could take it")
	}

	n.link = n.linkTo(keepers[:]...)
	steady := n.addSteady(store.MinHalvedBytes)
	sleeper := n.addKeeper(func(h *host) { h.cfg.KeepBytes = store.MinHalvedBytes })
	n.awaitRetired(leaving...)
	keepers[store.Odd].stop()
	n.awaitFetch(n.linkTo(steady, sleeper))
}

func TestADamagedHalfStaysUntilItCanBeMended(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	keepers[store.Even].stop()
	damaged, id := keepers[store.Parity], n.halfID(store.Parity)
	flip(t, damaged.shelfFile(id), 3*store.PieceBytes)
	n.await("it finds the damage", func() bool { return damaged.peer.Status().Keeper.Damaged > 0 })
	time.Sleep(membership.SettleTicks * tick)
	if len(n.holding(id, nil)) != 1 {
		t.Fatal("the half's sound pieces were deleted")
	}
	keepers[store.Even].start()
	n.awaitCopies(id, n.cut(store.Parity), 1)
}

func TestTheOnlySoundCopyStaysUntilTheOthersAreMended(t *testing.T) {
	s := newSwarm(t, 4)
	id, content := s.addFrame(64 * store.PieceBytes)
	s.awaitCopies(id, content, 4)
	time.Sleep(membership.SettleTicks * tick) // so that all know who has a copy, and none offers one again
	for _, h := range s.keepers[:3] {
		h.stop() // a restart puts off its next reading of the disk
		flip(t, h.shelfFile(id), 1+5*store.PieceBytes)
		h.start()
	}
	s.keepers[3].peer.Retire()
	s.awaitRetired(s.keepers[3])
	if copies := len(s.holding(id, content)); copies != 3 {
		t.Fatalf("it retired and left %d sound copies", copies)
	}
	s.expect(s.link, frame, content)
}
