package archive_test

import (
	"fmt"
	"testing"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

// Four pledges of 10 MiB have room for nine files of 1 MiB four times each. A tenth fits only in place of fourth copies.
func TestFourthCopiesGiveWayToNewFiles(t *testing.T) {
	s := newSwarm(t, 0)
	for range 4 {
		s.addKeeper(func(h *host) { h.cfg.KeepBytes = 20 << 20 })
	}
	s.awaitKeepers(4)
	files := map[string][]byte{}
	add := func() []byte {
		name, content := fmt.Sprint(len(files)), noise(1<<20)
		files[name] = content
		s.add(map[string][]byte{name: content})
		return content
	}
	for range 9 {
		content := add()
		s.awaitCopies(store.Describe(content).ID(), content, 4)
	}
	for _, h := range s.keepers {
		h.peer.SetKeep(10 << 20)
	}
	add()
	for name, content := range files {
		if copies := len(s.holding(store.Describe(content).ID(), content)); copies < placement.Quorum {
			t.Errorf("file %s is left on %d hosts", name, copies)
		}
	}
}
