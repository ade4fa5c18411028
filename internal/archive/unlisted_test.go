package archive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// acknowledgeSecond has the origin collect the second shelf's acks. It signs
// nothing, because the request names no holder of the first.
func (u *twoShelves) acknowledgeSecond() {
	partial := u.entry
	for _, load := range u.loads {
		partial.Shelves = append(partial.Shelves, catalogue.Shelf{ID: load.Manifest.ID(), Size: load.Manifest.Size()})
	}
	for _, h := range u.second {
		partial.Shelves[1].Holders = append(partial.Shelves[1].Holders, catalogue.Holder{Key: identity.KeyOf(h.cfg.Key), Addr: h.addr.AddrPort()})
	}
	if reply, err := u.depositor.Register(u.t.Context(), &partial); err != nil || reply.Entry != nil || len(reply.Holders[1]) != 3 {
		u.t.Fatalf("wanted three acks and no entry: %+v, %v", reply, err)
	}
}

func TestKeepersRetireWithAShelfThatNoEntryLists(t *testing.T) {
	u := placeTwoShelves(newSwarm(t, 6))
	u.acknowledgeSecond()
	u.origin.stop()
	for _, h := range u.second {
		h.peer.Retire()
	}
	u.awaitRetired(u.second...)
	if copies := len(u.holding(u.secondID, u.content[len(u.content)/2:])); copies != placement.Quorum {
		t.Fatalf("they retired and left %d sound copies", copies)
	}
}

// With one holder gone, only the station's signature shows where the shelf is from. Earlier releases kept none.
func TestAShelfWithNoEntryIsHandedOverOnItsWarrantOrOnThreeHostsWord(t *testing.T) {
	t.Parallel()
	for _, warranted := range []bool{true, false} {
		t.Run(fmt.Sprint(warranted), func(t *testing.T) {
			u := placeTwoShelves(newSwarm(t, 6))
			u.acknowledgeSecond()
			u.origin.stop()
			leaving := u.second[0]
			leaving.stop()
			if warranted {
				u.second[1].stop()
				u.second[2].stop()
			} else {
				must(t, os.RemoveAll(filepath.Join(leaving.cfg.Dir, archive.Folder, "warrants")))
			}
			leaving.start()
			leaving.peer.Retire()
			u.awaitRetired(leaving)
			if copies := len(u.holding(u.secondID, u.content[len(u.content)/2:])); copies < placement.Quorum {
				t.Fatalf("it retired and left %d sound copies", copies)
			}
		})
	}
}

func TestAKeeperCanFillOnlyAnEighthOfAnothersPledgeWithoutEntries(t *testing.T) {
	s := newSwarm(t, 2)
	giver, taker := s.keepers[0], s.keepers[1]
	client, err := archive.Dial(t.Context(), s.link, giver.cfg.Key, "")
	must(t, err)
	defer client.Close()
	east := s.authority()
	offer := func(size int64) error {
		m := store.Describe(noise(int(size)))
		warrant := rpc.SignWarrant(east.Key, client.Endpoint.Broadcast, east.Grant, m.ID())
		to := rpc.Contact{Key: identity.KeyOf(taker.cfg.Key), Addr: taker.addr.AddrPort()}
		_, err := rpc.Begin.Call(t.Context(), client.Remote.Endpoint, to, rpc.BeginRequest{Manifest: m, Warrant: warrant})
		return err
	}
	if err := offer(store.HalfSize(store.MinHalvedBytes)); !errors.Is(err, rpc.ErrRefused) {
		t.Fatalf("a shelf that could pass for a half was answered with %v", err)
	}
	must(t, offer(pledge/16))
	must(t, offer(pledge/16))
	if err := offer(pledge / 16); !errors.Is(err, store.ErrFull) {
		t.Fatalf("a third sixteenth of the pledge was answered with %v", err)
	}
}

func TestAKeeperCannotStoreBytesOfItsOwnOnAnother(t *testing.T) {
	s := newSwarm(t, 2)
	client, err := archive.Dial(t.Context(), s.link, s.keepers[0].cfg.Key, "")
	must(t, err)
	defer client.Close()
	taker, own := s.keepers[1], noise(1000)
	uploader := upload.NewUploader(client.Remote.Endpoint, nil, tick)
	to := &placement.Keeper{Key: identity.KeyOf(taker.cfg.Key), Addr: taker.addr.AddrPort(), Open: true, Free: pledge}
	uploader.Run(t.Context(), upload.Upload{Manifest: store.Describe(own), Read: upload.BytesSource(own), Want: 1, Candidates: []*placement.Keeper{to}})
	if len(s.holding(store.Describe(own).ID(), own)) > 0 {
		t.Error("a keeper holds a shelf that neither the origin nor a station ever sent")
	}
}

// unlistedChunk has the only keeper store a chunk, which is too few to list it. Then the origin goes, and three more keepers come.
func unlistedChunk(s *swarm, content []byte) (holder *host) {
	holder = s.keepers[0]
	s.show(1, content, s.keepers)
	s.awaitCopies(store.Describe(content).ID(), content, 1)
	s.await("it has recorded the chunk", func() bool {
		records, _ := os.ReadDir(filepath.Join(holder.cfg.Dir, archive.Folder, "waiting"))
		return len(records) > 0
	})
	s.link = s.freshLink()
	s.origin.stop()
	for range placement.Quorum {
		s.addKeeper(nil)
	}
	return holder
}

func TestAKeeperRetiresWithAChunkThatTooFewTookAndTheChunkIsArchivedLater(t *testing.T) {
	s, content := newSwarm(t, 1), noise(300_000)
	holder := unlistedChunk(s, content)
	holder.peer.Retire()
	s.awaitRetired(holder)
	must(t, os.RemoveAll(filepath.Join(s.origin.cfg.Dir, archive.Folder, "spool")))
	s.origin.start()
	s.await("the origin gets the chunk from the successors", func() bool { return s.origin.origin.Status().Origin.ChunksArchived == 1 })
}

func TestAKeeperTakesFromAnotherOnlyChunksThatTheOriginSigned(t *testing.T) {
	s, content := newSwarm(t, 2), noise(1000)
	giver, taker := s.keepers[0], s.keepers[1]
	client, err := archive.Dial(t.Context(), s.link, giver.cfg.Key, "")
	must(t, err)
	defer client.Close()
	pass := func(signer *host, data []byte) error {
		c := chunk.Signer{Key: signer.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18}, [][]byte{content})
		to := rpc.Contact{Key: identity.KeyOf(taker.cfg.Key), Addr: taker.addr.AddrPort()}
		_, err := rpc.PassChunk.Call(t.Context(), client.Remote.Endpoint, to, rpc.WholeChunk{Chunk: rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, Data: data})
		return err
	}
	if own, swapped := pass(giver, content), pass(s.origin, content[1:]); !errors.Is(own, rpc.ErrRefused) || !errors.Is(swapped, rpc.ErrRefused) {
		t.Errorf("a chunk of the keeper's own gave %v, and other bytes under the origin's signature gave %v", own, swapped)
	}
	s.await("the origin's own is taken", func() bool { return pass(s.origin, content) == nil })
}

func TestAKeeperRetiresWithAnUploadThatHasNoEntryNoWarrantAndTooFewHolders(t *testing.T) {
	u := placeTwoShelves(newSwarm(t, 6))
	u.acknowledgeSecond()
	u.origin.stop()
	for _, h := range u.second {
		h.stop()
	}
	leaving := u.second[0]
	must(t, os.RemoveAll(filepath.Join(leaving.cfg.Dir, archive.Folder, "warrants")))
	leaving.start()
	leaving.peer.Retire()
	u.await("it has tried to hand the shelf over", func() bool {
		status := leaving.peer.Status().Keeper
		return status.Retired || status.Stuck && status.Unlisted > 0
	})
	if leaving.peer.Status().Keeper.Retired {
		t.Fatal("it gave the shelf up, though nobody can say that no entry lists it")
	}
	u.origin.start()
	u.vouch()
	u.awaitRetired(leaving)
}
