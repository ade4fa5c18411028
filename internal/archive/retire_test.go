package archive_test

import (
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// A revocation names no shelf, so handing the shelves over does not pass it on.
func TestKeepersRetireOnlyOnceOthersHaveTheOperatorsDecisions(t *testing.T) {
	s := newSwarm(t, 6)
	leaving, staying := s.keepers[:3], s.keepers[3:]
	for _, h := range staying {
		h.stop()
	}
	s.authority()
	wantUnsure(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"), "snapshot")
	s.origin.stop()
	for _, h := range leaving {
		h.peer.Retire()
	}
	for _, h := range leaving {
		s.await("it has tried to hand over", func() bool { status := h.peer.Status().Keeper; return status.Stuck || status.Retired })
		if h.peer.Status().Keeper.Retired {
			t.Fatal("it retired while only retiring keepers had the revocation")
		}
	}
	for _, h := range staying {
		h.start()
	}
	s.awaitRetired(leaving...)
	for _, h := range staying {
		h.stop()
	}
	if slices.ContainsFunc(staying, func(h *host) bool {
		c, err := catalogue.Open(disk.Dir(filepath.Join(h.cfg.Dir, archive.Folder)), identity.Key(s.link.Key), func() int64 { return 0 })
		must(t, err)
		return len(c.Heads()) == 0
	}) {
		t.Error("one of the three that stay lacks the revocation")
	}
}

// Neither takes entries once it is empty, so neither may count on the other.
func TestEmptyKeepersRetireTogether(t *testing.T) {
	s := newSwarm(t, 3)
	s.authority()
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
	for _, h := range s.keepers[:2] {
		h.peer.Retire()
	}
	s.awaitRetired(s.keepers[:2]...)
}
