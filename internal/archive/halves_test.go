package archive_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/net/invite"
)

// night is a swarm in which a file is whole only on keepers that sleep: the
// steady ones have room for a half of it and no more.
type night struct {
	*swarm
	content  []byte
	id       store.ID
	sleepers []*host
}

const nightItem = "east/night/frame.fits"

func newNight(t *testing.T) *night {
	// An odd number of pieces, the last of them short.
	n := &night{swarm: newSwarm(t, placement.FileCopies), content: noise(store.MinHalvedBytes + 1000)}
	n.id, n.sleepers = store.Describe(n.content).ID(), slices.Clone(n.keepers)
	n.add(map[string][]byte{"frame.fits": n.content})
	n.awaitCopies(n.id, n.content, placement.FileCopies)
	for range store.HalfKinds {
		n.addSteady(store.MinHalvedBytes)
	}
	n.awaitHalves()
	n.origin.stop()
	return n
}

func (n *night) addSteady(room int64) *host {
	return n.addKeeper(func(h *host) { h.cfg.AlwaysOn, h.cfg.KeepBytes = true, room })
}

func (n *night) cut(kind store.HalfKind) []byte {
	m := store.Describe(n.content)
	data, err := store.CutHalf(m, kind, func(pieces []int, sink func(int, []byte) error) (err error) {
		for _, piece := range pieces {
			offset, length := m.Span(piece)
			err = errors.Join(err, sink(piece, n.content[offset:][:length]))
		}
		return err
	})
	must(n.t, err)
	return data
}

func (n *night) halfID(kind store.HalfKind) store.ID { return store.Describe(n.cut(kind)).ID() }

// awaitHalves returns, by kind, the one running keeper whose disk has that half.
func (n *night) awaitHalves() (keepers [store.HalfKinds]*host) {
	n.t.Helper()
	ids := []store.ID{n.halfID(store.Even), n.halfID(store.Odd), n.halfID(store.Parity)}
	n.await("each half is kept once", func() bool {
		for kind, id := range ids {
			holding := n.holding(id, nil)
			if len(holding) != 1 {
				return false
			}
			keepers[kind] = holding[0]
		}
		return true
	})
	return keepers
}

func (n *night) fall() {
	for _, h := range n.sleepers {
		h.stop()
	}
}

// awaitFetch waits out the time that the keepers' records need to spread.
func (n *night) awaitFetch(link invite.Link) {
	n.t.Helper()
	dir := n.t.TempDir()
	n.await("the file can be fetched", func() bool {
		err, listed := n.getInto(dir, link, nightItem)[nightItem]
		return listed && err == nil
	})
	sameFile(n.t, filepath.Join(dir, nightItem), n.content)
}

// hoursLater is an index that has not heard from anybody for an hour.
type hoursLater struct{ client.Index }

func (x hoursLater) Locate(ctx context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, holders, err := x.Index.Locate(ctx, ids, sample)
	for _, k := range slices.Concat(holders...) {
		k.Silence += time.Hour
	}
	return present, holders, err
}

// awaitRead reads the file as a page does, late in the night.
func (n *night) awaitRead(link invite.Link) {
	n.t.Helper()
	var got bytes.Buffer
	n.await("the file can be read", func() bool {
		caller, err := archive.Dial(n.t.Context(), link, nil, "")
		must(n.t, err)
		defer caller.Close()
		items, err := client.List(n.t.Context(), caller, catalogue.Filter{Wanted: []string{nightItem}})
		caller.Fetcher.Index = hoursLater{caller.Fetcher.Index}
		got.Reset()
		return err == nil && len(items) == 1 && caller.Fetcher.Copy(n.t.Context(), &got, items[0], nil) == nil
	})
	if !bytes.Equal(got.Bytes(), n.content) {
		n.t.Fatal("it has other bytes than were added")
	}
}

// linkTo names some keepers and no others.
func (n *night) linkTo(keepers ...*host) invite.Link {
	link := n.link
	for _, h := range keepers {
		link.Keepers = append(link.Keepers, invite.AddressOf(h.addr.AddrPort()))
	}
	return link
}

func TestAnyTwoHalvesGiveAFileWhileItsHoldersSleep(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	// A keeper that has restarted must find its half again.
	for _, h := range keepers {
		h.stop()
		n.awaitRead(n.linkTo(keepers[:]...))
		h.start()
	}
}

// forge gives a keeper a false half in place of its true one.
func (n *night) forge(liar *host, kind store.HalfKind) {
	forged := n.cut(kind)
	forged[store.PieceBytes] ^= 1
	m := store.Describe(forged)
	liar.stop()
	must(n.t, os.Remove(liar.shelfFile(n.halfID(kind))))
	must(n.t, os.WriteFile(liar.shelfFile(m.ID()), append(m, forged...), 0o600))
	liar.start()
}

func TestFalseHalvesStandInForNoCopy(t *testing.T) {
	n := &night{swarm: newSwarm(t, placement.FileCopies-1), content: noise(store.MinHalvedBytes + 1000)}
	n.id = store.Describe(n.content).ID()
	n.add(map[string][]byte{"frame.fits": n.content})
	n.awaitCopies(n.id, n.content, placement.FileCopies-1)
	for range store.HalfKinds {
		n.addSteady(store.MinHalvedBytes)
	}
	keepers := n.awaitHalves()
	keepers[store.Parity].stop()
	n.forge(keepers[store.Even], store.Even)
	n.forge(keepers[store.Odd], store.Odd)
	spare := n.addKeeper(nil)
	n.await("a keeper with room knows of the file", func() bool { return spare.peer.Status().Items == 1 })
	n.awaitCopies(n.id, n.content, placement.FileCopies)
}

func TestAFalseHalfIsPassedByOrGivesAnError(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	n.forge(keepers[store.Even], store.Even)
	link := n.linkTo(keepers[:]...)
	n.awaitFetch(link)

	keepers[store.Parity].stop()
	dir := t.TempDir()
	if err := n.getInto(dir, link, nightItem)[nightItem]; !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with one true half the outcome is %v", err)
	}
	if _, err := os.Stat(filepath.Join(dir, nightItem)); err == nil {
		t.Error("a file has the item's name")
	}
}

func TestHalvesReplaceEachOtherAndThenTheHolders(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	n.link = n.linkTo(keepers[:]...)
	must(t, os.Remove(keepers[store.Odd].shelfFile(n.halfID(store.Odd))))
	n.addSteady(store.MinHalvedBytes)
	n.awaitHalves()

	// Once a keeper of a half has the room, the file is made whole, and spreads again.
	keepers[store.Even].stop()
	keepers[store.Even].cfg.KeepBytes = pledge
	keepers[store.Even].start()
	for range placement.Quorum - 1 {
		n.addKeeper(nil)
	}
	n.awaitCopies(n.id, n.content, placement.Quorum)
}

func TestACrowdedSteadyKeeperGivesWayToHalves(t *testing.T) {
	n := &night{swarm: newSwarm(t, placement.Quorum), content: noise(store.MinHalvedBytes)}
	n.id = store.Describe(n.content).ID()
	n.add(map[string][]byte{"frame.fits": n.content})
	n.addKeeper(nil)
	crowded := n.addSteady(store.MinHalvedBytes * 9 / 8) // it comes later, since a first holder never gives way
	n.awaitCopies(n.id, n.content, placement.FileCopies)
	for range store.HalfKinds {
		n.addSteady(store.MinHalvedBytes)
	}
	n.awaitHalves()
	n.await("the crowded keeper has shed", func() bool { return !slices.Contains(n.holding(n.id, n.content), crowded) })
	if copies := len(n.holding(n.id, n.content)); copies < placement.FileCopies-1 {
		t.Errorf("%d whole copies are left", copies)
	}
}
