package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
)

// signWhatOnlyABackupGets leaves all keepers off.
func (s *swarm) signWhatOnlyABackupGets() (backup *host) {
	backup = s.addBackup()
	s.awaitPair(backup)
	for _, h := range s.keepers {
		h.stop()
	}
	err := archive.RevokeAtOrigin(s.t.Context(), s.origin.cfg.Dir, "east")
	if !strings.Contains(fmt.Sprint(err), "fewer than three") {
		s.t.Fatalf("with no keeper on, revoke gave: %v", err)
	}
	s.awaitReadings(backup)
	return backup
}

// copyCheckpoints leaves a stopped host as gossip can, which brings the checkpoints before the entries.
func (s *swarm) copyCheckpoints(from, to *host) {
	file := func(h *host) string { return filepath.Join(h.cfg.Dir, archive.Folder, "checkpoints") }
	signed, err := os.ReadFile(file(from))
	must(s.t, err)
	must(s.t, os.WriteFile(file(to), signed, 0o600))
}

func TestAnEntryThatDiesWithBothOriginsDisksLeavesTheArchiveFetchable(t *testing.T) {
	s := newSwarm(t, 3)
	_, data := s.addFrame(1000)
	backup := s.signWhatOnlyABackupGets()
	s.takeOver(backup)
	time.Sleep(3 * tick)
	s.origin.wipe()
	backup.stop()
	s.copyCheckpoints(backup, s.keepers[0])

	for _, h := range append(s.keepers, s.origin) {
		h.start()
	}
	s.awaitKeepers(3)
	link := s.linkVia(s.origin, s.keepers)
	s.await("the list is whole", func() bool { _, err := s.list(link); return err == nil })
	s.expect(link, frame, data)
}

func TestASpanGrowsOnceKeepersHaveWhatAnEndedRunLeftUnsent(t *testing.T) {
	for _, acts := range []string{"the first origin", "the backup"} {
		t.Run(acts, func(t *testing.T) {
			s := newSwarm(t, 3)
			acting := s.signWhatOnlyABackupGets()
			s.origin.stop()
			if acts == "the backup" {
				s.takeOver(acting)
			} else {
				acting = s.origin
				acting.start()
			}
			restartAll(s.keepers...)
			returned := time.Now()
			s.await("a list is complete until after the keepers' return", func() bool {
				_, coverage, err := s.listCovered(s.linkVia(acting, s.keepers))
				return err == nil && coverage.AsOf() != nil && coverage.AsOf().After(returned)
			})
		})
	}
}
