package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
)

func TestAStationThatAnEarlierReleaseRecordedWithoutItsNameCanBeRevoked(t *testing.T) {
	s := newSwarm(t, 3)
	s.authority()
	named, _ := filepath.Glob(filepath.Join(s.origin.cfg.Dir, archive.Folder, "stations", "*.*"))
	must(t, os.Remove(named[0]))
	s.await("revoke works", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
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
