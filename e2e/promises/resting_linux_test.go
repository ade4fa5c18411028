package promises

import (
	"encoding/json"
	"slices"
	"syscall"
	"testing"
	"time"
)

func (w *world) stateOf(p *peer) string {
	var status struct{ State string }
	_, body, _ := page(w.ctx, p, "/status", nil)
	json.Unmarshal(body, &status)
	return status.State
}

// Keepers with little upload rest while three others store the show. Two of those die with the origin that
// acts. The backup must call the resting ones, and archive every second, also those before they came.
func TestRestingKeepersAreCalledAfterATakeover(t *testing.T) {
	s := newPair(t, "14Mbps")
	s.keepers, s.viewers = s.crowd(3, "keep", keeperArgs...), s.crowd(3, "watch", "--max-upload", "10Mbps")
	s.runFetcher(s.open())
	s.nextFile()
	resting := s.crowd(3, "keep", "--keep", "2GB", "--max-upload", "1900kbps")
	s.waitForState("resting", resting...)
	s.backUp(resting...)
	rollBack.do(s.world, resting[0])()
	thaw := s.pause(resting[1])
	s.stopClients()

	acting, standing := s.settle()
	from := s.now()
	t.Logf("%5.1f s: %s and two keepers are killed", from.Seconds(), acting.name)
	for _, p := range []*peer{acting, s.keepers[0], s.keepers[1]} {
		s.stop(p, syscall.SIGKILL)
	}
	s.waitForResume(s.now(), recoveryLimit)
	s.waitForEverySecond(span{from, s.now()})
	t.Logf("%5.1f s: the show is archived", s.now().Seconds())
	thaw()

	// What only the called keepers have must outlast the origin and one more of its holders.
	var newest []string
	s.write(func(now time.Duration) {
		for _, c := range slices.Backward(s.claims) {
			if c.by == standing.life && len(newest) < 4 {
				newest = append(newest, c.Item)
			}
		}
	})
	s.stop(standing, syscall.SIGKILL)
	s.stop(s.keepers[2], syscall.SIGKILL)
	s.fetch(s.ctx, s.archiveLink(), newest, newest...)
	s.judge(s.judgeNumbers)
}

// Gossip takes 36 s to show that a keeper has gone, and the origin's own calls take 2 s.
func TestRestingKeepersAreCalledSoonAfterTwoOthersDie(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	resting := s.crowd(2, "keep", "--keep", "2GB", "--max-upload", "1900kbps")
	s.waitForState("resting", resting...)
	eventually(t, "the origin to count all keepers", func() bool { return s.hostsWithRoom(s.origin) == 5 })

	s.stop(s.keepers[0], syscall.SIGKILL)
	s.stop(s.keepers[1], syscall.SIGKILL)
	rests := func(p *peer) bool { return s.stateOf(p) == "resting" }
	if !within(recoveryLimit, func() bool { return !slices.ContainsFunc(resting, rests) }) {
		t.Errorf("a keeper that is needed still rests after %v", recoveryLimit)
	}
}
