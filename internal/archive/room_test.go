package archive_test

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// fourCopiesOfNine has four keepers hold nine files of 1 MiB each. It reports whether three of the keepers
// have a fourth copy. That is down to chance, and fails once in 85 times. The other copies are acknowledged ones, which stay.
func fourCopiesOfNine(t *testing.T) (s *swarm, files map[string][]byte, spread bool) {
	s, files = newSwarmAlone(t, 0), map[string][]byte{}
	for range 4 {
		s.addKeeper(func(h *host) { h.cfg.KeepBytes = 20 << 20 })
	}
	s.awaitKeepers(4)
	withFourth := map[*host]bool{}
	for i := range 9 {
		name, content := fmt.Sprint(i), noise(1<<20)
		files[name] = content
		s.add(map[string][]byte{name: content})
		named := s.archived("east/night/" + name).Holders
		for _, h := range s.awaitCopies(store.Describe(content).ID(), content, 4) {
			if !slices.ContainsFunc(named, func(n archive.Holder) bool { return n.Peer == identity.KeyOf(h.cfg.Key).String() }) {
				withFourth[h] = true
			}
		}
	}
	return s, files, len(withFourth) >= placement.Quorum
}

// Four pledges of 10 MiB have room for nine files of 1 MiB four times each. A tenth fits only in place of fourth copies.
func TestFourthCopiesGiveWayToNewFiles(t *testing.T) {
	t.Parallel()
	s, files, spread := fourCopiesOfNine(t)
	for tries := 1; !spread; tries++ {
		if tries == 5 {
			t.Fatal("the fourth copies always gather on fewer than three keepers")
		}
		for _, h := range append(s.keepers, s.origin) {
			h.stop()
		}
		s, files, spread = fourCopiesOfNine(t)
	}
	for _, h := range s.keepers {
		h.peer.SetKeep(10 << 20)
	}
	files["9"] = noise(1 << 20)
	s.add(map[string][]byte{"9": files["9"]})
	for name, content := range files {
		if copies := len(s.holding(store.Describe(content).ID(), content)); copies < placement.Quorum {
			t.Errorf("file %s is left on %d hosts", name, copies)
		}
	}
}

// fullSwarm has keepers with these pledges, and files that they have spread as far as they will.
func fullSwarm(t *testing.T, keepers int, pledge int64, files, copies int) (*swarm, map[string][]byte) {
	s := newSwarm(t, 0)
	for range keepers {
		s.addKeeper(func(h *host) { h.cfg.KeepBytes = pledge })
	}
	s.awaitKeepers(keepers)
	contents := map[string][]byte{}
	s.addMebibytes(contents, "first", files)
	for _, content := range contents {
		s.awaitCopies(store.Describe(content).ID(), content, copies)
	}
	return s, contents
}

// addMebibytes adds so many files of 1 MiB, and notes them in contents.
func (s *swarm) addMebibytes(contents map[string][]byte, prefix string, count int) {
	files := map[string][]byte{}
	for i := range count {
		name, content := fmt.Sprint(prefix, i), noise(1<<20)
		files[name], contents["east/night/"+name] = content, content
	}
	s.add(files)
}

// expectOnAcknowledgers checks the disks of the keepers that each item's "archived" event names.
func (s *swarm) expectOnAcknowledgers(contents map[string][]byte, except ...*host) {
	s.t.Helper()
	for item, content := range contents {
		e := s.archived(item)
		holding := s.holding(e.Shelves[0], content)
		for _, h := range s.keepers {
			named := slices.ContainsFunc(e.Holders, func(named archive.Holder) bool { return named.Peer == identity.KeyOf(h.cfg.Key).String() })
			if named && !slices.Contains(holding, h) && !slices.Contains(except, h) {
				s.t.Errorf("%s has left %s, which acknowledged it", item, h.cfg.Machine)
			}
		}
	}
}

// Every keeper stores every chunk at first, so most copies of those must go too.
func TestFullKeepersKeepWhatTheyAcknowledged(t *testing.T) {
	s, contents := fullSwarm(t, 7, 12<<20, 6, placement.FileCopies)
	for seq := range uint64(8) {
		data := noise(200_000)
		item := s.show(seq+1, data, s.keepers)
		contents[item] = data
		s.archived(item)
	}
	s.addMebibytes(contents, "later", 12)
	time.Sleep(2 * membership.SettleTicks * tick) // for surplus copies to go too
	s.expectOnAcknowledgers(contents)
}

func TestALowerPledgeCostsExtraCopiesFirst(t *testing.T) {
	s, contents := fullSwarm(t, 5, 40<<20, 10, placement.FileCopies)
	acknowledged := map[string]int64{}
	for item := range contents {
		for _, named := range s.archived(item).Holders {
			acknowledged[named.Peer] += 1 << 20
		}
	}
	share := func(h *host) int64 { return acknowledged[identity.KeyOf(h.cfg.Key).String()] }
	h := slices.MinFunc(s.keepers, func(a, b *host) int { return cmp.Compare(share(a), share(b)) })
	shrink := func(to int64) {
		h.peer.SetKeep(to)
		s.await("the keeper is within its pledge", func() bool { return h.peer.Status().Keeper.UsedBytes < to })
	}
	shrink(share(h) + 1<<20)
	s.expectOnAcknowledgers(contents)
	shrink(1 << 20)
	s.expectOnAcknowledgers(contents, h)
}

// Each keeper has over a fifth of its pledge free, so none makes room by itself, and none has enough for the file.
func TestExtraCopiesGiveWayToALargeFile(t *testing.T) {
	s, contents := fullSwarm(t, 5, 20<<20, 14, placement.FileCopies)
	contents["east/night/large"] = noise(7 << 20)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"large": contents["east/night/large"]})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	must(t, s.addAs(ctx, s.authority(), job, func(station.AddEvent) {}))
	s.expectOnAcknowledgers(contents)
}
