package archive_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive"
)

func TestAStationThatAnEarlierReleaseRecordedWithoutItsNameCanBeRevoked(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	named, _ := filepath.Glob(filepath.Join(s.origin.cfg.Dir, archive.Folder, "stations", "*.*"))
	must(t, os.Remove(named[0]))
	if said := s.revokeUnknown("eats"); !strings.Contains(said, "an earlier umbra") {
		t.Errorf("a mistyped name gave: %s", said)
	}
	must(t, s.addOneAs(east))
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
}

func TestAMistypedNameFailsWhereStationsAreAuthorisedThoughTheBackupIsOff(t *testing.T) {
	s := newSwarm(t, 3)
	s.authority()
	backup := s.addBackup()
	s.awaitPair(backup)
	backup.stop()
	s.await("revoke works", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	if archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "eats") == nil {
		t.Error("a name that no station has was revoked with no word")
	}
}
