package promises

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

// Six keepers have room for three copies of everything, but not for five. Files keep coming, so
// the keepers must delete copies, and two holders of the oldest file are killed while they do.
func TestFullKeepersMakeRoomAndLoseNothing(t *testing.T) {
	const fileSize, filesAtOnce, usualCopies = 2_000_000, 13, 5
	w := newWorld(t, "--upload", "30Mbps")
	s := &show{world: w, origin: w.all[0], source: w.feed(w.all[0])}
	s.keepers, s.viewers = w.crowd(6, "keep", "--keep", "40MB", "--max-upload", "200Mbps"), w.crowd(2, "watch", "--max-upload", "10Mbps")
	s.waitUntilPlaying(s.viewers...)
	s.runCounter(s.ctx)
	s.authorise("west")
	sizes := slices.Repeat([]int{fileSize}, filesAtOnce)
	first := s.addFiles("first", sizes...)
	someHaveFewer := func() bool {
		copies := s.copies()
		return slices.ContainsFunc(first, func(c claim) bool { return len(copies[c.Shelves[0]]) < usualCopies })
	}
	eventually(t, "five copies of each file", func() bool { return !someHaveFewer() })
	s.runFetcher(s.ctx)
	s.addFiles("second", slices.Repeat([]int{fileSize}, filesAtOnce+4)...)
	eventually(t, "a copy to give way", someHaveFewer)

	// These files need not all fit. They keep the pressure on the keepers that are left.
	s.workers.Go(func() { s.addBatch(s.ctx, "west", "third", sizes...) })
	for _, p := range s.peersOf(s.copies()[first[0].Shelves[0]])[:2] {
		t.Logf("%5.1f s: %s is killed", s.now().Seconds(), p.name)
		s.stop(p, syscall.SIGKILL)
	}
	time.Sleep(8 * time.Second)
	s.stop(s.origin, syscall.SIGKILL)
	filesWith := map[int]int{}
	copies := s.copies()
	for _, c := range s.files("west/") {
		filesWith[len(copies[c.Shelves[0]])]++
	}
	t.Logf("%5.1f s: the origin is killed; files by their number of copies: %v", s.now().Seconds(), filesWith)
	s.fetch(s.ctx, s.archiveLink(), s.archived(), "--stream")
	s.judge(s.judgeNumbers)
}

// Seven keepers fill up during a show. Then every keeper but one that acknowledged the oldest file is killed.
func TestOneHolderThatAcknowledgedIsEnoughOnFullKeepers(t *testing.T) {
	w := newWorld(t, "--upload", "30Mbps")
	s := &show{world: w, origin: w.all[0], source: w.feed(w.all[0])}
	s.keepers = w.crowd(7, "keep", "--keep", "40MB", "--max-upload", "200Mbps")
	s.runCounter(s.ctx)
	s.authorise("west")
	sizes := slices.Repeat([]int{2_000_000}, 14)
	first := s.addFiles("first", sizes...)
	eventually(t, "five copies of each file", func() bool {
		copies := s.copies()
		return !slices.ContainsFunc(first, func(c claim) bool { return len(copies[c.Shelves[0]]) < 5 })
	})
	s.addFiles("second", sizes...)
	time.Sleep(20 * time.Second) // while the show presses on the keepers
	s.stop(s.origin, syscall.SIGKILL)
	for _, p := range s.keepers {
		if p.history != first[0].holders[0][0] {
			s.stop(p, syscall.SIGKILL)
		}
	}
	var promised []string
	for _, c := range s.files("west/") {
		if slices.Contains(c.holders[0], first[0].holders[0][0]) {
			promised = append(promised, c.Item)
		}
	}
	s.fetchWithin(s.ctx, doubtLimit, s.archiveLink(), promised, promised...)
	s.judge(s.judgeNumbers)
}

// Six keepers hold five copies of everything. Each has over a fifth of its pledge free, and none has room for the next file.
func TestExtraCopiesGiveWayToOneLargeFile(t *testing.T) {
	w := newWorld(t, "--upload", "30Mbps")
	s := &show{world: w, origin: w.all[0], stopClients: func() {}}
	s.keepers = w.crowd(6, "keep", "--keep", "100MB", "--max-upload", "200Mbps")
	s.runCounter(s.ctx)
	s.authorise("west")
	files := s.addFiles("first", slices.Repeat([]int{3_000_000}, 28)...)
	eventually(t, "nearly five copies of each file", func() bool {
		copies, total := s.copies(), 0
		for _, c := range files {
			total += len(copies[c.Shelves[0]])
		}
		return total >= 5*len(files)-3
	})
	s.addFiles("large", 34_000_000)
	s.fetchAll()
}
