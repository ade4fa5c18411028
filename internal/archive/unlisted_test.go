package archive_test

import (
	"errors"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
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

func TestAKeeperCanFillOnlyAnEighthOfAnothersPledgeWithoutEntries(t *testing.T) {
	s := newSwarm(t, 2)
	giver, taker := s.keepers[0], s.keepers[1]
	client, err := archive.Dial(t.Context(), s.link, giver.cfg.Key, "")
	must(t, err)
	defer client.Close()
	offer := func(size int64) error {
		to := rpc.Contact{Key: identity.KeyOf(taker.cfg.Key), Addr: taker.addr.AddrPort()}
		_, err := rpc.Begin.Call(t.Context(), client.Remote.Endpoint, to, rpc.BeginRequest{Manifest: store.Describe(noise(int(size)))})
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
	var seen error
	if len(s.holding(store.Describe(own).ID(), own)) > 0 {
		seen = errors.New("a keeper holds a shelf that neither the origin nor a station ever sent")
	}
	knownbug.Open(t, "A hostile keeper can fill an eighth of each other keeper's pledge with bytes of its own.", seen)
}
