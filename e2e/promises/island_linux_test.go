package promises

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"
)

// restartAmongNewKeepers cuts off all keepers, restarts the origin, and starts three new keepers.
func (s *show) restartAmongNewKeepers(restart fault) (fresh []*peer, heal func()) {
	for range 3 {
		fresh = append(fresh, s.add("keep", "", keeperArgs...))
	}
	heal = s.partition(s.keepers...)
	restart.do(s.world, s.origin)()
	for _, p := range fresh {
		s.start(p)
	}
	// The origin cannot know whether the archive was closed meanwhile, so the operator says that, and no more.
	eventually(s.t, "the origin to take the operator's word", func() bool {
		return exec.Command(program(false), "archive", "vouch", "--not-closed", "--data", s.origin.data).Run() == nil
	})
	return fresh, heal
}

// The origin returns on an empty disk and archives on new keepers, while those with the catalogue are cut off.
func TestAWipedOriginAmongEmptyKeepers(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	old := s.files("east/")[0]
	fresh, heal := s.restartAmongNewKeepers(wipe)
	// The origin cannot know whether an earlier station was revoked, so the operator authorises another.
	s.authorise("north")
	must(t, s.addBatch(s.ctx, "north", "island", 1000))
	island := append(fresh, s.origin)

	// A command waits a minute for somebody who remembers, so all questions are asked side by side.
	var commands, pages sync.WaitGroup
	asking, stopAsking := context.WithCancel(s.ctx)
	defer stopAsking()
	for _, link := range []string{s.link, s.link + "/keepers/" + fresh[0].listen + "," + fresh[1].listen} {
		commands.Go(func() {
			l := s.list(s.ctx, link)
			s.t.Logf("%5.1f s: ls gave %d items; as whole: %v", s.now().Seconds(), len(l.items), l.whole)
		})
		commands.Go(func() { s.fetchWithin(s.ctx, doubtLimit, link, []string{old.Item}, old.Item) })
	}
	for _, p := range []*peer{s.origin, fresh[0], s.viewers[0]} {
		pages.Go(func() {
			for asking.Err() == nil {
				pause := time.After(time.Second)
				s.listByPage(asking, p)
				s.download(asking, p, old, 0)
				<-pause
			}
		})
	}
	// Its disks are no longer empty, which must not make the island sure of itself.
	time.Sleep(3 * time.Second)
	for _, p := range island {
		kill.do(s.world, p)()
	}
	commands.Wait()
	if *faultFor > usualFaults {
		time.Sleep(*faultFor)
	}
	stopAsking()
	pages.Wait()

	heal()
	s.t.Logf("%5.1f s: the old keepers return", s.now().Seconds())
	eventually(t, "a whole list", func() bool { return s.listByPage(s.ctx, s.origin).whole && s.list(s.ctx, s.link).whole })
	s.fetch(s.ctx, s.link, s.archived(), "--stream")
	s.judge(s.judgeNumbers)
}
