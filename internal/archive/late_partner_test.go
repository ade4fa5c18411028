package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive"
)

func TestABackupWithNoKeepersIsReadyHoweverLateItMeetsTheOther(t *testing.T) {
	s := newSwarm(t, 0)
	backup, cut := s.addFarSide(0)
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(backup.cfg.Dir, archive.Folder, name))
		return err == nil
	}
	s.await("the backup has its history", func() bool { return !exists("adrift") })
	backup.stop()
	east := s.authority()
	archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") // it fails for want of keepers, but is in force
	cut.Store(true)
	backup.start()
	s.await("the backup holds its grants", func() bool { return exists("grants-held") })
	cut.Store(false)
	s.awaitPair(backup)
	s.origin.stop()
	s.takeOver(backup)
	if err := s.registerAs(east); !strings.Contains(fmt.Sprint(err), "has revoked") {
		t.Errorf("the backup was ready, and after a takeover it answered: %v", err)
	}
}
