package promises

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	pieceBytes = 256 << 10
	shelfBytes = 64 << 20
)

// rot changes one byte, so many from the end, in a keeper's copy of an item's shelf.
func (w *world) rot(p *peer, c claim, fromEnd int64) {
	f, err := os.OpenFile(filepath.Join(w.shelvesOf(p.history), c.Shelves[0]), os.O_RDWR, 0)
	must(w.t, err)
	defer f.Close()
	info, err := f.Stat()
	must(w.t, err)
	b, at := []byte{0}, max(0, info.Size()-fromEnd)
	_, err = f.ReadAt(b, at)
	must(w.t, err)
	_, err = f.WriteAt([]byte{^b[0]}, at)
	must(w.t, err)
}

// There are just three keepers, so every copy is known. Each file has been served once before it rots.
func TestRotIsNeverDelivered(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	const size = 5*pieceBytes + 1000
	// For each file, where it rots on each keeper, from the end. 0 is nowhere, and size+1 is in the manifest.
	rots := [][3]int64{
		{1, 1, 0}, {0, size, size}, {size + 1, 0, size + 1}, // one copy is sound
		{1, size / 2, size},                       // each piece is sound somewhere
		{1, 1, 1}, {size / 2, size / 2, size / 2}, // one piece is sound nowhere
	}
	must(t, s.addBatch(s.ctx, "east", "rot", slices.Repeat([]int{size}, len(rots))...))
	var files []claim
	eventually(t, "the origin's word on each file", func() bool {
		files = s.files("east/rot/")
		return len(files) == len(rots)
	})
	var items []string
	for _, c := range files {
		items = append(items, c.Item)
	}
	s.fetch(s.ctx, s.archiveLink(), items, items...)
	for i, c := range files {
		s.write(func(time.Duration) { s.ruined[c.Item] = i >= 4 })
		for k, fromEnd := range rots[i] {
			if fromEnd > 0 {
				s.rot(s.keepers[k], c, fromEnd)
			}
		}
	}

	var fetchers sync.WaitGroup
	for _, c := range files {
		fetchers.Go(func() { s.fetch(s.ctx, s.archiveLink(), []string{c.Item}, c.Item) })
		fetchers.Go(func() { s.download(s.ctx, s.keepers[0], c, 0) })
		fetchers.Go(func() { s.download(s.ctx, s.viewers[0], c, pieceBytes+1) })
	}
	fetchers.Wait()
	s.judge(func(v *verdict) {
		if !slices.ContainsFunc(s.fetches, func(f fetch) bool { return s.ruined[f.item] && f.sha256 == "" }) {
			v.add("nothing tested", "no fetch met the rot")
		}
	})
}

// The revoked station goes on trying, while the origin forgets the revocation in each way that it can.
func TestARevokedStationStaysOut(t *testing.T) {
	s, clients := newSmallShow(t, 3)
	s.authorise("west")
	s.backUp(s.origin)
	s.revoke(s.origin, "east")
	onlyKey := t.TempDir()
	key, err := os.ReadFile(filepath.Join(s.origin.data, "origin.key"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(onlyKey, "origin.key"), key, 0o600))
	for _, f := range []fault{{"no fault", func(*world, *peer) func() { return func() {} }}, kill, rollBack, wipe} {
		t.Logf("%5.1f s: origin: %s", s.now().Seconds(), f.name)
		f.do(s.world, s.origin)()
		// A new station file does not help, nor another case. Only a folder that lacks the revocation makes one.
		if err := s.authoriseIn(s.origin.data, "EAST"); err != nil && strings.Contains(err.Error(), "was revoked") {
			must(t, s.authoriseIn(onlyKey, "EAST"))
		} else if must(t, err); f.name != rollBack.name && f.name != wipe.name {
			t.Error("the revoked name was authorised")
		}
		ctx, cancel := context.WithTimeout(clients, patience)
		if err := s.addBatch(ctx, "EAST", f.name, 1000); err == nil || ctx.Err() != nil {
			t.Errorf("the revoked station was not refused: %v", err)
		}
		cancel()
		must(t, s.addBatch(clients, "west", f.name, 1000))
		must(t, os.Remove(filepath.Join(s.dir, "EAST")))
	}
	s.list(s.ctx, s.archiveLink())
	s.fetch(s.ctx, s.archiveLink(), s.archived(), "--stream")
	s.judge(s.judgeNumbers)
}

// A frozen origin's backlog, and what comes while a restarted one listens, is a gap for viewers.
func TestWhatWasNeverShownIsArchived(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	for _, f := range []fault{pause, kill} {
		from := s.now()
		undo := f.do(s.world, s.origin)
		time.Sleep(5 * time.Second)
		if undo(); f.name == kill.name {
			from = s.waitForSource()
		}
		s.waitForResume(s.now(), recoveryLimit)
		owed := spans{{from, s.now() - time.Second}}
		eventually(t, "all that was sent after the "+f.name+" to be archived", func() (all bool) {
			s.write(func(time.Duration) {
				all = true
				for sum, c := range s.sent {
					all = all && (c.item != "" || !owed.at(c.due) || slices.ContainsFunc(s.claims, func(c claim) bool { return c.SHA256 == sum }))
				}
			})
			return all
		})
	}
	s.fetch(s.ctx, s.archiveLink(), s.archived(), "--stream")
	s.judge(s.judgeNumbers)
}

// files gives the origin's first claim on each file whose name begins so, by name.
func (w *world) files(prefix string) (files []claim) {
	w.write(func(time.Duration) {
		for _, c := range w.claims {
			if c.by != nil && c.Seq == 0 && strings.HasPrefix(c.Item, prefix) {
				files = append(files, c)
			}
		}
	})
	slices.SortStableFunc(files, func(a, b claim) int { return strings.Compare(a.Item, b.Item) })
	return slices.CompactFunc(files, func(a, b claim) bool { return a.Item == b.Item })
}
