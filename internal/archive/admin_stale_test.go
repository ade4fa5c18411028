package archive_test

import (
	"errors"
	"testing"

	"umbra/internal/archive"
)

// Commands try again after ErrNoOrigin, and then read the new secret.
func TestACommandWithTheLastRunsSecretFindsNoOriginYet(t *testing.T) {
	s := newSwarm(t, 0)
	s.awaitAdmin(s.origin)
	stale := s.stopAndCopyOrigin()
	s.origin.start()
	s.awaitAdmin(s.origin)
	err := archive.VouchAtOrigin(t.Context(), stale)
	if !errors.Is(err, archive.ErrNoOrigin) {
		t.Errorf("the command says: %v", err)
	}
}
