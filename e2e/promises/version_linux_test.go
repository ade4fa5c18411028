package promises

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// damageVersions flips bits of one of the four version bytes in each of a stopped keeper's archive files.
func (w *world) damageVersions(p *peer, which int, bits byte) {
	const magicBytes = 4
	for _, pattern := range []string{"roster", "checkpoints", "catalogue/*.log", "shelves/*"} {
		paths, _ := filepath.Glob(filepath.Join(p.data, "archive", pattern))
		if len(paths) == 0 {
			w.t.Fatalf("%s has no %s to damage", p.name, pattern)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			must(w.t, err)
			if at := magicBytes + which; at < len(content) {
				content[at] ^= bits
			}
			must(w.t, os.WriteFile(path, content, 0o666))
		}
	}
}

// Three keepers are off while a file gets a new version. They return with damaged version bytes,
// after the origin and two of the three new holders have died. The name must give the new version.
func TestANameGivesItsNewestVersionAmongStaleAndDamagedKeepers(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	const item = "west/edited/0"
	stale := s.keepers
	s.stopClients()
	s.authorise("west")
	s.addFiles("edited", 300_000)
	fresh := s.crowd(3, "keep", keeperArgs...)
	eventually(t, "every keeper to have the first version, a roster and checkpoints", func() bool {
		saved, _ := filepath.Glob(filepath.Join(s.dir, "*", "archive", "roster"))
		checkpoints, _ := filepath.Glob(filepath.Join(s.dir, "*", "archive", "checkpoints"))
		return len(s.copies()[s.files(item)[0].Shelves[0]]) >= 5 && min(len(saved), len(checkpoints)) > len(stale)+len(fresh)
	})
	for i, p := range stale {
		s.stop(p, syscall.SIGTERM)
		s.damageVersions(p, i+1, 0xff)
	}
	must(t, s.addBatch(s.ctx, "west", "edited", 400_000))
	for _, p := range []*peer{s.origin, fresh[0], fresh[1]} {
		s.stop(p, syscall.SIGKILL)
	}
	t.Logf("%5.1f s: the new version is archived, and the origin and two holders are killed", s.now().Seconds())

	var fetchers sync.WaitGroup
	for _, p := range stale {
		s.start(p)
		for _, link := range []string{s.link + "/keepers/" + p.listen, s.archiveLink()} {
			fetchers.Go(func() { s.fetch(s.ctx, link, []string{item}, item) })
		}
	}
	fetchers.Wait()
	s.judge(func(v *verdict) {
		for _, f := range s.fetches {
			if got := len(s.sent[f.sha256].bytes); got != 400_000 {
				v.add("not the newest", "%s, from %.1f to %.1f s, came back with %d bytes: %s", f.item, f.from.Seconds(), f.to.Seconds(), got, f.failure)
			}
		}
	})
}

// On each of the three keepers, one bit turns the version of every file from 1 into 3, 5 or 9.
func TestOneFlippedBitOfEveryVersionIsMended(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	verify := func(p *peer) error { return exec.Command(program(false), "archive", "verify", "--data", p.data).Run() }
	eventually(t, "every keeper to have checkpoints", func() bool {
		saved, _ := filepath.Glob(filepath.Join(s.dir, "keep*", "archive", "checkpoints"))
		return len(saved) == len(s.keepers)
	})
	for i, p := range s.keepers {
		s.stop(p, syscall.SIGTERM)
		s.damageVersions(p, 3, 2<<i)
		records, _ := filepath.Glob(filepath.Join(p.data, "*.*"))
		for _, path := range records {
			content, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, bytes.Replace(content, []byte(`"version":1`), []byte(`"version":`+"359"[i:i+1]), 1), 0o600))
		}
		if verify(p) == nil {
			t.Errorf("verify finds no damage on %s", p.name)
		}
	}
	for _, p := range s.keepers {
		s.start(p)
	}
	s.nextFile()
	s.stop(s.origin, syscall.SIGKILL)
	for _, p := range s.keepers {
		eventually(t, p.name+" to be mended", func() bool { return verify(p) == nil })
	}
	s.fetchAll()
}
