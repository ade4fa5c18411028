package archive_test

import "testing"

func TestACopysDoubtDoesNotOutliveItOnceItHasArchivedAFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	link := s.freshLink()
	s.origin.cfg.Dir = s.stopAndCopyOrigin()
	for _, h := range append(s.keepers, s.origin) {
		h.stop()
		h.cfg.Tick = 0 // the real one, so that no round of gossip comes in between
	}
	for _, h := range append(s.keepers, s.origin) {
		h.start()
	}
	s.add(map[string][]byte{"later": noise(10)})
	s.origin.stop()
	s.awaitWhole(link, 2)
}
