package archive_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

const frame = "east/night/frame.fits"

func (s *swarm) addFrame(size int) (store.ID, []byte) {
	s.t.Helper()
	content := noise(size)
	s.add(map[string][]byte{"frame.fits": content})
	return s.archived(frame).Shelves[0], content
}

func TestAnyTwoHoldersAndTheOriginMayBeDown(t *testing.T) {
	s := newSwarm(t, 3)
	_, content := s.addFrame(3 << 20)
	// It has the catalogue and no room, so it is a way in but never a holder.
	guide := s.addKeeper(func(h *host) { h.cfg.KeepBytes = 1 << 20 })
	s.awaitKeepers(4)
	s.await("the guide has the entry", func() bool { return guide.peer.Status().Items == 1 })
	link := s.freshLink()
	s.origin.stop()
	for survivor := range 3 {
		down := slices.Delete(slices.Clone(s.keepers[:3]), survivor, survivor+1)
		for _, h := range down {
			h.stop()
		}
		s.expect(link, frame, content)
		for _, h := range down {
			h.start()
		}
	}
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	dir := t.TempDir()
	if err := s.getInto(dir, link, frame)[frame]; !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "3 do not answer") {
		t.Fatalf("with all holders down: %v", err)
	}
	if left, _ := os.ReadDir(filepath.Join(dir, "east/night")); len(left) > 0 {
		t.Fatalf("a failed fetch left %v", left)
	}
}

func TestListHasAnEntryThatIsOnOneSurvivorOnly(t *testing.T) {
	s := newSwarm(t, 0)
	for range 12 {
		// Gossip is slow here, as it is beside a station that adds file after file.
		s.addKeeper(func(h *host) { h.cfg.Tick = 10 * tick })
	}
	s.awaitKeepers(12)
	link := s.freshLink()
	s.addFrame(1000)
	s.origin.stop()
	for _, h := range s.keepers {
		if slices.ContainsFunc(s.archived(frame).Holders[:2], func(holder archive.Holder) bool { return holder.Peer == identity.KeyOf(h.cfg.Key).String() }) {
			h.stop()
		}
	}
	if got := s.getInto(t.TempDir(), link); len(got) != 1 || got[frame] != nil {
		t.Fatalf("the whole archive is %v", got)
	}
}

func TestPeersThatLostTheirDisksTogetherHideNothing(t *testing.T) {
	s := newSwarm(t, 3)
	_, content := s.addFrame(1000)
	// The holders cannot find the origin again, as if their turn had yet to come.
	holders := s.freshLink().Keepers
	s.origin.wipe()
	s.origin.addr.Port = 0
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.await("the island has formed", func() bool { return s.origin.origin.Status().Keepers == 3 })
	if time.Sleep(10 * tick); s.origin.origin.Status().CaughtUp {
		t.Error("the island believes itself caught up")
	}
	link, err := invite.Parse(s.origin.origin.Status().Link)
	must(t, err)
	link.Keepers = append(link.Keepers, holders[0])
	s.expect(link, frame, content)
	if items, _ := s.list(link); len(items) != 1 {
		t.Errorf("the list has %d items", len(items))
	}
}

func TestItemOutlivesAllItsFirstHolders(t *testing.T) {
	s := newSwarm(t, 6)
	id, content := s.addFrame(1 << 20)
	first := s.awaitCopies(id, content, placement.FileCopies)
	s.origin.stop()
	for _, h := range first {
		link := s.freshLink()
		s.addKeeper(func(h *host) { h.cfg.Link = link })
		h.wipe()
		s.awaitCopies(id, content, placement.FileCopies)
	}
	s.expect(s.freshLink(), frame, content)
}

func TestItemIsFoundAfterItsHoldersMove(t *testing.T) {
	s := newSwarm(t, 3)
	_, content := s.addFrame(1 << 20)
	guide := s.addKeeper(func(h *host) { h.cfg.KeepBytes = 1 << 20 })
	s.awaitKeepers(4)
	s.await("the guide has the entry", func() bool { return guide.peer.Status().Items == 1 })
	oldLink := s.freshLink()
	s.origin.stop()
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	for _, h := range s.keepers[:3] {
		h.addr.Port = 0
		h.start()
	}
	s.await("the guide knows a new address", func() bool {
		return strings.Contains(guide.peer.Status().Link, fmt.Sprint(":", s.keepers[0].addr.Port))
	})
	s.expect(oldLink, frame, content)
}

// firewalled drops what comes from an address and port that it has not written to.
type firewalled struct {
	net.PacketConn
	written sync.Map
}

func (f *firewalled) WriteTo(p []byte, to net.Addr) (int, error) {
	f.written.Store(to.String(), true)
	return f.PacketConn.WriteTo(p, to)
}

func (f *firewalled) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := f.PacketConn.ReadFrom(p)
		if err != nil {
			return n, from, err
		}
		if _, known := f.written.Load(from.String()); known {
			return n, from, nil
		}
	}
}

func TestOnlyThreeReachableHostsMakeAChunkArchived(t *testing.T) {
	s := newSwarm(t, 1)
	for range 3 {
		s.addKeeper(func(h *host) { h.cfg.Machine = "shared" })
	}
	s.addKeeper(func(h *host) { h.cfg.Machine = "origin" })
	s.awaitKeepers(5)
	hidden := s.addKeeper(func(h *host) { h.wrap = func(c net.PacketConn) net.PacketConn { return &firewalled{PacketConn: c} } })
	s.await("the hidden keeper finds out", func() bool { k := hidden.peer.Status().Keeper; return k.Unreachable })
	s.await("the console counts it", func() bool { return s.origin.origin.Status().Origin.Takers.Unreachable == 1 })

	data := noise(250_000)
	item := s.show(1, data, s.keepers)
	s.await("the chunk waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 1 })
	time.Sleep(10 * tick)
	if e, ok := s.event(item); ok {
		t.Fatalf("archived on two hosts: %+v", e)
	}

	// It waits on disk, so it outlasts the origin's process.
	s.origin.stop()
	s.origin.start()
	s.addKeeper(nil)
	e := s.archived(item)
	hosts := map[string]bool{}
	for _, h := range e.Holders {
		hosts[h.Host] = true
	}
	if len(hosts) != 3 || len(e.Holders) != 3 {
		t.Fatalf("holders: %+v", e.Holders)
	}
	s.await("the spool is empty", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 0 })
	s.expect(s.link, item, data)
}

// sending counts what a socket sends.
type sending struct {
	net.PacketConn
	bytes atomic.Int64
}

func (s *sending) WriteTo(p []byte, to net.Addr) (int, error) {
	s.bytes.Add(int64(len(p)))
	return s.PacketConn.WriteTo(p, to)
}

func TestChunksCostTheOriginNoUpload(t *testing.T) {
	const chunkBytes = 2 << 20
	s, socket := newSwarm(t, 0), new(sending)
	s.origin.stop()
	s.origin.wrap = func(c net.PacketConn) net.PacketConn { socket.PacketConn = c; return socket }
	s.origin.start()
	for range 6 {
		s.addKeeper(nil)
	}
	s.awaitKeepers(6)
	before := socket.bytes.Load()
	for seq := range uint64(10) {
		data := noise(chunkBytes)
		item := s.show(seq, data, s.keepers)
		if e := s.archived(item); *e.Seq != seq || len(s.holding(e.Shelves[0], data)) < placement.Quorum {
			t.Fatalf("%+v is on %d disks", e, len(s.holding(e.Shelves[0], data)))
		}
	}
	if sent := socket.bytes.Load() - before; sent >= chunkBytes {
		t.Errorf("the origin sent %d bytes, so a chunk that the tree had brought to all", sent)
	}
}

func TestOriginOnAnOldOrEmptyDiskForgetsNothing(t *testing.T) {
	s := newSwarm(t, 3)
	folder, backup := filepath.Join(s.origin.cfg.Dir, archive.Folder), filepath.Join(t.TempDir(), "backup")
	s.add(map[string][]byte{"1": noise(100)})
	must(t, os.CopyFS(filepath.Join(backup, "catalogue"), os.DirFS(filepath.Join(folder, "catalogue"))))
	s.add(map[string][]byte{"2": noise(100)})
	for round, restore := range []bool{true, false} {
		s.origin.wipe()
		if restore {
			must(t, os.CopyFS(folder, os.DirFS(backup)))
		}
		s.origin.start()
		// Asked at once, through a link that names only the origin.
		if got := s.getInto(t.TempDir(), s.link); len(got) != 2+round {
			t.Fatalf("after restart %d the archive lists %v", round, got)
		}
		s.add(map[string][]byte{fmt.Sprint(3 + round): noise(100)})
		s.await("the origin has every entry", func() bool { return s.origin.origin.Status().Items == int64(3+round) })
	}
}

func flip(t *testing.T, path string, fromEnd int) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	at, err := f.Seek(-int64(fromEnd), io.SeekEnd)
	must(t, err)
	var b [1]byte
	_, err = f.Read(b[:])
	must(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1}, at)
	must(t, err)
}

func TestRotOnEveryCopyIsNeverServedAndIsMended(t *testing.T) {
	s := newSwarm(t, 3)
	id, content := s.addFrame(4 * store.PieceBytes)
	for i, h := range s.keepers {
		flip(t, h.shelfFile(id), 1+i*store.PieceBytes)
	}
	logs, _ := filepath.Glob(filepath.Join(s.keepers[0].cfg.Dir, archive.Folder, "catalogue/*"))
	flip(t, logs[0], 70)
	s.expect(s.link, frame, content)
	s.awaitCopies(id, content, 3)
	s.await("the catalogue is whole again", func() bool {
		mended, _ := os.ReadFile(logs[0])
		sound, _ := os.ReadFile(strings.Replace(logs[0], s.keepers[0].cfg.Dir, s.keepers[1].cfg.Dir, 1))
		return slices.Equal(mended, sound)
	})
}

func TestRetiringHandsOverFirst(t *testing.T) {
	s := newSwarm(t, 3)
	id, content := s.addFrame(1 << 20)
	s.origin.stop()
	for _, h := range s.keepers[:2] {
		h.peer.Retire()
	}
	s.await("they find no takers", func() bool { return s.keepers[0].peer.Status().Keeper.Stuck && s.keepers[1].peer.Status().Keeper.Stuck })
	if copies := len(s.holding(id, content)); copies != 3 {
		t.Fatalf("%d copies are left, with nobody to take over", copies)
	}
	link := s.freshLink()
	for range 2 {
		s.addKeeper(func(h *host) { h.cfg.Link = link })
	}
	for _, h := range s.keepers[:2] {
		select {
		case <-h.peer.Retired():
		case <-time.After(patience):
			t.Fatal("it never retired")
		}
		h.wipe()
	}
	if copies := len(s.holding(id, content)); copies != 3 {
		t.Fatalf("%d copies after retiring", copies)
	}
}

func TestQuotaIsHard(t *testing.T) {
	s := newSwarm(t, 3)
	const quota = 3 << 20
	small := s.addKeeper(func(h *host) { h.cfg.KeepBytes = quota })
	s.awaitKeepers(4)
	files := map[string][]byte{}
	for i := range 6 {
		files[fmt.Sprint(i)] = noise(1 << 20)
	}
	s.add(files)
	onDisk := func() (bytes int64) {
		filepath.Walk(small.cfg.Dir, func(_ string, info os.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				bytes += info.Size()
			}
			return nil
		})
		return bytes
	}
	s.await("it fills up", func() bool { return small.peer.Status().Keeper.Shelves == 2 })
	time.Sleep(30 * tick)
	if onDisk() > quota {
		t.Fatalf("%d bytes under a quota of %d", onDisk(), quota)
	}
	small.peer.SetKeep(quota / 2)
	s.await("it shrinks", func() bool { return onDisk() <= quota/2 })
}

func TestStatusCountsOnlyHostsThatAnswerWithASoundCopy(t *testing.T) {
	s := newSwarm(t, 3)
	id, content := s.addFrame(1 << 20)
	s.addKeeper(func(h *host) { h.cfg.Machine = "keeper0" })
	s.awaitKeepers(4)
	caller, err := archive.Dial(t.Context(), s.link, nil, "")
	must(t, err)
	defer caller.Close()
	items, err := client.List(t.Context(), caller, catalogue.Filter{})
	must(t, err)
	copies := func(deep bool) int {
		census, err := caller.Fetcher.Count(t.Context(), items, deep)
		must(t, err)
		hosts, _ := census.Copies(items[0])
		return hosts
	}
	if got := copies(true); got != 3 || len(s.holding(id, content)) != 3 {
		t.Fatalf("%d copies at first", got)
	}
	s.keepers[3].stop()
	s.keepers[2].stop()
	if got := copies(false); got != 2 {
		t.Fatalf("%d copies with one holder down", got)
	}
	for _, h := range s.keepers[:2] {
		flip(t, h.shelfFile(id), 1)
	}
	if got := copies(true); got != 0 {
		t.Fatalf("%d copies, though all that are up have rotted alike", got)
	}
}
