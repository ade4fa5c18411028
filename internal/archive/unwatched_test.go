package archive_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/lab/knownbug"
)

// restoreAmongKeepersThatMissedAFile archives "later" on three new keepers, and starts a restored origin with only the three before them.
func restoreAmongKeepersThatMissedAFile(t *testing.T, restore func(origin *host, old string)) *swarm {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.addFrame(2000)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.awaitKeepers(0)
	for range 3 {
		s.addKeeper(nil)
	}
	s.add(map[string][]byte{"later": noise(10)})
	for _, h := range slices.Concat(s.keepers[3:], []*host{s.origin}) {
		h.stop()
	}
	restore(s.origin, old)
	for _, h := range append(early, s.origin) {
		h.start()
	}
	return s
}

// syncsWithoutLaterFile watches the origin's list, once that can be copied.
func (s *swarm) syncsWithoutLaterFile(span time.Duration) error {
	page := s.origin.origin.Handler()
	s.await("the earlier keepers have answered", func() bool { return s.request(page, frameFolder).Code == http.StatusOK })
	for giveUp := time.Now().Add(span); time.Now().Before(giveUp); time.Sleep(tick) {
		reply := s.syncList(page)
		if reply.Code == http.StatusMultiStatus && !strings.Contains(reply.Body.String(), "later") {
			return errors.New("a mirror may sync with a list that lacks the later file")
		}
	}
	return nil
}

func (s *swarm) awaitSync() {
	s.t.Helper()
	s.await("a mirror can sync", func() bool { return s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus })
}

func TestARestoredOriginConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	for name, restore := range map[string]func(*host, string){
		"copy": func(origin *host, old string) { origin.cfg.Dir = old },
		"key":  func(origin *host, _ string) { origin.wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			s := restoreAmongKeepersThatMissedAFile(t, restore)
			must(t, s.syncsWithoutLaterFile(patience))
			s.add(map[string][]byte{"since": noise(10)})
			for _, end := range []func(){s.origin.stop, s.origin.wipe} { // the keepers see these, which says nothing of the first
				end()
				s.origin.start()
				must(t, s.syncsWithoutLaterFile(20*tick))
			}
			must(t, s.origin.origin.Vouch())
			s.awaitSync()
		})
	}
}

func TestAKeeperThatStayedOnSparesARestoredOriginTheVouching(t *testing.T) {
	s := newSwarm(t, 4)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.wipe()
	for _, h := range s.keepers[2:] {
		h.stop()
		time.Sleep(2 * tick)
		h.start()
	}
	s.origin.start()
	s.awaitSync()
}

func TestASnapshotConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	s := restoreAmongKeepersThatMissedAFile(t, func(origin *host, old string) {
		must(t, os.RemoveAll(filepath.Join(old, archive.Folder, "seal"))) // so nothing shows that it is a copy
		origin.cfg.Dir = old
	})
	knownbug.Open(t, "If an origin's whole disk is rolled back to a snapshot, and the keepers that answer never heard of some later keepers, its list passes for current without their files.", s.syncsWithoutLaterFile(patience))
}
