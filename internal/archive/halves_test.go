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
	"umbra/internal/archive/fetch"
	"umbra/internal/archive/half"
	"umbra/internal/archive/place"
	"umbra/internal/archive/shelf"
	"umbra/internal/net/invite"
)

// night is a swarm in which a file is whole only on keepers that sleep: the
// steady ones have room for a half of it and no more.
type night struct {
	*swarm
	content  []byte
	id       shelf.ID
	sleepers []*host
}

const nightItem = "east/night/frame.fits"

func newNight(t *testing.T) *night {
	// An odd number of pieces, the last of them short.
	n := &night{swarm: newSwarm(t, place.FileCopies), content: noise(half.MinBytes + 1000)}
	n.id, n.sleepers = shelf.Describe(n.content).ID(), slices.Clone(n.keepers)
	n.add(map[string][]byte{"frame.fits": n.content})
	n.awaitCopies(n.id, n.content, place.FileCopies)
	for range half.Kinds {
		n.addSteady(half.MinBytes)
	}
	n.awaitHalves()
	n.origin.stop()
	return n
}

func (n *night) addSteady(room int64) *host {
	return n.addKeeper(func(h *host) { h.cfg.AlwaysOn, h.cfg.KeepBytes = true, room })
}

func (n *night) cut(kind half.Kind) []byte {
	m := shelf.Describe(n.content)
	data, err := half.Cut(m, kind, func(pieces []int, sink func(int, []byte) error) (err error) {
		for _, piece := range pieces {
			offset, length := m.Span(piece)
			err = errors.Join(err, sink(piece, n.content[offset:][:length]))
		}
		return err
	})
	must(n.t, err)
	return data
}

func (n *night) halfID(kind half.Kind) shelf.ID { return shelf.Describe(n.cut(kind)).ID() }

// awaitHalves returns, by kind, the one running keeper whose disk has that half.
func (n *night) awaitHalves() (keepers [half.Kinds]*host) {
	n.t.Helper()
	ids := []shelf.ID{n.halfID(half.Even), n.halfID(half.Odd), n.halfID(half.Parity)}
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
type hoursLater struct{ fetch.Index }

func (x hoursLater) Locate(ctx context.Context, ids []shelf.Short, sample int) ([]*place.Keeper, [][]*place.Keeper, error) {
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
		client, err := archive.Dial(n.t.Context(), link, nil, "")
		must(n.t, err)
		defer client.Close()
		items, err := fetch.List(n.t.Context(), client, catalogue.Filter{Wanted: []string{nightItem}})
		client.Fetcher.Index = hoursLater{client.Fetcher.Index}
		got.Reset()
		return err == nil && len(items) == 1 && client.Fetcher.Copy(n.t.Context(), &got, items[0], nil) == nil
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

func TestAFalseHalfIsPassedByOrGivesAnError(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	forged := n.cut(half.Even)
	forged[shelf.PieceBytes] ^= 1
	liar, m := keepers[half.Even], shelf.Describe(forged)
	liar.stop()
	must(t, os.Remove(liar.shelfFile(n.halfID(half.Even))))
	must(t, os.WriteFile(liar.shelfFile(m.ID()), append(m, forged...), 0o600))
	liar.start()
	link := n.linkTo(keepers[:]...)
	n.awaitFetch(link)

	keepers[half.Parity].stop()
	dir := t.TempDir()
	if err := n.getInto(dir, link, nightItem)[nightItem]; !errors.Is(err, fetch.ErrUnavailable) {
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
	must(t, os.Remove(keepers[half.Odd].shelfFile(n.halfID(half.Odd))))
	n.addSteady(half.MinBytes)
	n.awaitHalves()

	// Once a keeper of a half has the room, the file is made whole, and spreads again.
	keepers[half.Even].stop()
	keepers[half.Even].cfg.KeepBytes = pledge
	keepers[half.Even].start()
	for range place.Quorum - 1 {
		n.addKeeper(nil)
	}
	n.awaitCopies(n.id, n.content, place.Quorum)
}

func TestACrowdedSteadyKeeperGivesWayToHalves(t *testing.T) {
	n := &night{swarm: newSwarm(t, place.Quorum-1), content: noise(half.MinBytes)}
	n.id = shelf.Describe(n.content).ID()
	crowded := n.addSteady(half.MinBytes * 9 / 8)
	n.awaitKeepers(place.Quorum)
	n.add(map[string][]byte{"frame.fits": n.content})
	for range place.FileCopies - place.Quorum {
		n.addKeeper(nil)
	}
	n.awaitCopies(n.id, n.content, place.FileCopies)
	for range half.Kinds {
		n.addSteady(half.MinBytes)
	}
	n.awaitHalves()
	n.await("the crowded keeper has shed", func() bool { return !slices.Contains(n.holding(n.id, n.content), crowded) })
	if copies := len(n.holding(n.id, n.content)); copies < place.FileCopies-1 {
		t.Errorf("%d whole copies are left", copies)
	}
}
