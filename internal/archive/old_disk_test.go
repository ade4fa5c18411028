package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
	"umbra/lab/knownbug"
)

func TestAnOriginOnAnOldDiskKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	folder, old := filepath.Join(s.origin.cfg.Dir, archive.Folder), t.TempDir()
	s.origin.stop()
	must(t, os.CopyFS(old, os.DirFS(folder)))
	s.origin.start()
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.wipe()
	must(t, os.CopyFS(folder, os.DirFS(old)))
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	var wrong error
	if s.addOneAs(east) == nil {
		wrong = errors.New("the revoked station added a file")
	}
	knownbug.Open(t, "An origin whose disk lacks a revocation lets that station add files until a keeper that knows of it returns.", wrong)
}
