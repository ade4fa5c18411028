package archive_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/archive"
)

// The first keeper has gone before the others came, so it would name none of them to a snapshot. The origin knows of it only from them.
func TestRevokeIsNotSureOnLateGossipOfAKeeperThatTheOriginHasNeverHeard(t *testing.T) {
	s := newSwarm(t, 0)
	began := time.Now()
	s.addKeeper(nil)
	s.awaitKeepers(1)
	s.authority()
	gone := s.keepers[0]
	gone.stop()
	stayed := time.Since(began)
	s.addThreeKeepers()
	s.awaitTakers(3)
	time.Sleep(stayed + 15*tick) // the origin will date that keeper from when it learns of it, less its stay
	s.origin.stop()
	must(t, os.Remove(filepath.Join(s.origin.cfg.Dir, archive.Folder, "roster")))
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.awaitTakers(3)
	for _, when := range []string{"on its new disk", "after a restart"} {
		s.gossipThatItWasJustHeard(gone)
		if s.revokeOnThreeKeepers() == nil {
			t.Fatalf("%s, the origin calls revoke sure, though the keeper that is off knows none of those that were told", when)
		}
		s.origin.stop()
		s.origin.start()
		s.awaitAdmin(s.origin)
		s.awaitTakers(3)
	}
	gone.start()
	s.await("a sure revocation", func() bool { return s.revokeOnThreeKeepers() == nil })
}
