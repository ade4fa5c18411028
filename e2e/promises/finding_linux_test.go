package promises

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The origin returns on a copy of its disk from before it had any keeper, so nothing tells it that it has
// forgotten anything. For over a minute only new keepers reach it, and a file gets a new version on those.
func TestAnOriginThatDoesNotKnowWhatItForgot(t *testing.T) {
	w := newWorld(t, "--upload", "30Mbps")
	time.Sleep(3 * time.Second) // until it has written its archive's folder, without which the copy is an empty disk
	w.backUp(w.all[0])
	s, clients := smallShowIn(w, 3, keeperArgs...)
	s.authorise("west")
	old := s.files("east/")[0]
	must(t, s.addBatch(clients, "west", "corrected", 1000))
	fresh, heal := s.restartAmongNewKeepers(rollBack)
	must(t, os.Remove(filepath.Join(s.dir, "west")))
	s.authorise("west") // the origin cannot know whether the earlier station was revoked since the copy
	must(t, s.addBatch(clients, "west", "corrected", 1000))

	asking, stopAsking := context.WithTimeout(s.ctx, 70*time.Second)
	defer stopAsking()
	var askers sync.WaitGroup
	for _, ask := range []func(){
		func() { s.list(asking, s.link) },
		func() { s.listByPage(asking, fresh[0]) },
		func() { s.fetchWithin(asking, doubtLimit, s.link, []string{old.Item}, old.Item) },
		func() { s.download(asking, fresh[1], old, 0) },
	} {
		askers.Go(func() {
			for ; asking.Err() == nil; time.Sleep(2 * time.Second) {
				ask()
			}
		})
	}
	askers.Wait()

	heal()
	t.Logf("%5.1f s: the old keepers return", s.now().Seconds())
	s.list(s.ctx, s.archiveLink())
	s.fetch(s.ctx, s.archiveLink(), []string{"west/corrected/0"}, "west/corrected/0")
	time.Sleep(settleTime)
	s.list(s.ctx, s.link)
	s.listByPage(s.ctx, fresh[0])
	s.fetchAll()
}

// With the origin off, every keeper restarts at a new address, with a link that names the new ones.
// Then a link that names just one of them must give everything.
func TestKeepersAllMoveWithTheOriginOff(t *testing.T) {
	s, _ := newSmallShow(t, 9)
	s.authorise("west")
	s.addFiles("frames", 1_100_000, 1_200_000, 1_300_000, 1_400_000, 1_500_000, 1_600_000)
	s.stopClients()
	s.stop(s.origin, syscall.SIGKILL)
	for i, p := range s.keepers {
		s.stop(p, syscall.SIGTERM)
		host := s.host(100 + i)
		s.write(func(time.Duration) { p.host, p.listen = host, host+":7400" })
	}
	originOnly := s.link
	s.link = s.archiveLink()
	for _, p := range s.keepers {
		s.start(p)
	}
	s.link = originOnly
	time.Sleep(settleTime)
	for _, p := range s.keepers[:2] {
		s.list(s.ctx, s.link+"/keepers/"+p.listen)
		s.fetch(s.ctx, s.link+"/keepers/"+p.listen, s.archived(), "--stream")
	}
	s.judge(s.judgeNumbers)
}

// Many clients behind one address fetch one file during the show, and two of its holders die meanwhile.
// Longer runs have 250 clients, which would starve the other tests of a short one.
func TestACrowdFetchesOneFile(t *testing.T) {
	s, _ := newSmallShow(t, 9)
	s.authorise("west")
	file, crowd := s.addFiles("popular", 5_000_000)[0], 30
	if *faultFor > usualFaults {
		crowd = 250
	}
	link, began := s.archiveLink(), s.now()
	var clients sync.WaitGroup
	for range crowd {
		clients.Go(func() { s.fetchWithin(s.ctx, 5*time.Minute, link, []string{file.Item}, file.Item) })
	}
	time.Sleep(2 * time.Second)
	for _, p := range s.peersOf(file.holders[0])[:2] {
		s.stop(p, syscall.SIGKILL)
	}
	clients.Wait()
	t.Logf("%d clients took %v, and the file is now on %d keepers", crowd, s.now()-began, len(s.copies()[file.Shelves[0]]))
	s.fetchAll()
}
