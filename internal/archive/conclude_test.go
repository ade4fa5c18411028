package archive_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// watchedDisk calls before as each file is opened. An error from it fails that operation.
type watchedDisk struct {
	disk.FS
	before func(name string, flag int) error
}

func (d watchedDisk) OpenFile(name string, flag int) (disk.File, error) {
	if err := d.before(name, flag); err != nil {
		return nil, err
	}
	return d.FS.OpenFile(name, flag)
}

func watched(before func(name string, flag int) error) func(*host) {
	return func(h *host) {
		folder, err := disk.Make(filepath.Join(h.cfg.Dir, archive.Folder))
		must(h.swarm.t, err)
		h.cfg.Disk = watchedDisk{folder, before}
	}
}

// Two holders lose their copies while the third's disk holds up the entry, for well under the life of an ack.
func TestAnItemIsArchivedOnlyIfItsCopiesExistTogether(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"chunk", "file"} {
		t.Run(kind, func(t *testing.T) {
			s := newSwarm(t, 2)
			content := noise(1000)
			id := store.Describe(content).ID()
			others := slices.Clone(s.keepers)
			lose := sync.OnceFunc(func() {
				time.Sleep(2 * tick) // the others pass their audits
				for _, h := range others {
					os.Remove(h.shelfFile(id))
				}
			})
			var arrived atomic.Bool
			s.addKeeper(watched(func(name string, flag int) error {
				if name == "incoming/"+id.String() {
					arrived.Store(true)
				} else if arrived.Load() && strings.HasPrefix(name, "catalogue/") && flag&os.O_CREATE != 0 {
					lose()
				}
				return nil
			}))
			holders, report := slices.Clone(s.keepers), s.origin.cfg.Archived
			s.origin.stop()
			s.origin.cfg.Archived = func(e archive.Event) {
				for _, h := range holders {
					if _, err := os.Stat(h.shelfFile(id)); err != nil && e.Shelves[0] == id {
						t.Errorf("%s was called archived, and %v lacks it", e.Item, identity.KeyOf(h.cfg.Key))
					}
				}
				report(e)
			}
			s.origin.start()
			s.awaitKeepers(3)
			if kind == "chunk" {
				s.awaitViewers()
				s.archived(s.show(1, content, s.keepers))
			} else {
				s.add(map[string][]byte{"frame": content})
			}
		})
	}
}

func TestARestartDoesNotCountAFileWhoseEntryIsOnTwoHosts(t *testing.T) {
	s := newSwarm(t, 2)
	var refused, mended atomic.Bool
	s.addKeeper(watched(func(name string, flag int) error {
		if strings.HasPrefix(name, "catalogue/") && flag&os.O_CREATE != 0 && !mended.Load() {
			refused.Store(true)
			return syscall.EIO
		}
		return nil
	}))
	s.awaitKeepers(3)
	adding, giveUp := context.WithCancel(t.Context())
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame": noise(1000)})}, Receipt: t.TempDir() + "/receipt"}
	east, ended := s.authority(), make(chan error)
	go func() { ended <- s.addAs(adding, east, job, func(station.AddEvent) {}) }()
	s.await("the entry is signed", refused.Load)
	giveUp()
	<-ended
	s.origin.stop()
	s.origin.start()
	s.await("the origin has started", func() bool { return s.origin.origin.Status().Origin.Surveyed })
	counted := s.origin.origin.Status().Origin.FilesArchived
	if counted != 0 {
		t.Errorf("the origin counts %d archived files", counted)
	}
	mended.Store(true)
	s.await("the file is archived without its station", func() bool { return s.origin.origin.Status().Origin.FilesArchived == 1 })
}

// awaitViewers has every keeper watch the stream, and waits until the origin has had time to learn that.
func (s *swarm) awaitViewers() {
	for range 10 {
		for _, h := range s.keepers {
			h.peer.Chunk(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7}, [][]byte{[]byte("warm-up")}))
		}
		time.Sleep(tick)
	}
}

func TestAKeeperWhoseDriveFailsAnAuditIsNotTakenForALiar(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]error{"pulled": fs.ErrNotExist, "failing": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 2)
			var failures atomic.Int64
			s.addKeeper(watched(func(name string, _ int) error {
				if strings.HasPrefix(name, "shelves/") && failures.Add(1) == 1 {
					return failure
				}
				return nil
			}))
			s.awaitKeepers(3)
			s.awaitViewers()
			s.archived(s.show(1, noise(1000), s.keepers))
			s.archived(s.show(2, noise(1000), s.keepers))
			if failures.Load() == 0 {
				t.Error("no read failed")
			}
		})
	}
}

func TestRevokingGoesByTheFoldedNameAndFailsForAnUnknownOne(t *testing.T) {
	s := newSwarm(t, 3)
	file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "C\u00f4te")
	must(t, err)
	a, err := station.ParseCredentials(file)
	must(t, err)
	s.await("revoke works", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "CO\u0302TE") == nil })
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame": noise(1000)})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	if s.addAs(t.Context(), a, job, func(station.AddEvent) {}) == nil {
		t.Error("the revoked station added a file")
	}
	if err := archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "Cotte"); err == nil || !strings.Contains(err.Error(), "C\u00f4te") {
		t.Errorf("a mistyped name gave %v", err)
	}
}

func TestAMistypedNameFailsWhereTheStationWasNotAuthorised(t *testing.T) {
	s := newSwarm(t, 3)
	file, err := archive.Authorise(t.TempDir(), s.origin.cfg.Key, s.link, "east")
	must(t, err)
	east, err := station.ParseCredentials(file)
	must(t, err)
	must(t, s.addOneAs(east))
	s.await("revoke works", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	if archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "eats") == nil {
		t.Error("a name that no station has was revoked with no word")
	}
}

func TestAMistypedNameFailsWhereThereIsNoSignOfAStation(t *testing.T) {
	s := newSwarm(t, 3)
	file, err := archive.Authorise(t.TempDir(), s.origin.cfg.Key, s.link, "east")
	must(t, err)
	east, err := station.ParseCredentials(file)
	must(t, err)
	s.revokeUnknown("eats")
	s.revokeUnknown("east")
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
}

// revokeUnknown revokes a name that the origin cannot tell from a mistyped one, and returns what it says once three keepers have that.
func (s *swarm) revokeUnknown(telescope string) (said string) {
	s.t.Helper()
	s.await("three keepers have the revocation", func() bool {
		err := archive.RevokeAtOrigin(s.t.Context(), s.origin.cfg.Dir, telescope)
		if err == nil {
			s.t.Fatalf("%s, which the origin does not know, was revoked with no word", telescope)
		}
		said = err.Error()
		return strings.Contains(said, "no station is known as")
	})
	return said
}

func TestABackupKnowsTheNamesThatWereAuthorisedAtTheOther(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.authority()
	s.await("revoke works", func() bool { return archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "east") == nil })
	s.await("a mistyped name gives the right one", func() bool {
		err := archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "eats")
		return err != nil && strings.Contains(err.Error(), `"east"`)
	})

	s.origin.stop()
	backup.stop()
	backup.start()
	s.takeOver(backup)
	s.await("a mistyped name gives the right one after a takeover", func() bool {
		err := archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "eats")
		if err == nil {
			t.Fatal("a name that no station has was revoked with no word")
		}
		return strings.Contains(err.Error(), `"east"`) && strings.Contains(err.Error(), "the other origin could not be asked")
	})
	s.await("the right name still works", func() bool { return archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "east") == nil })
}

func TestAMistypedNameFailsAtABackupThatHasHeardOfNoStation(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.origin.stop()
	backup.stop()
	backup.start()
	s.takeOver(backup)
	s.await("revoke says why it cannot tell", func() bool {
		err := archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "eats")
		if err == nil {
			t.Fatal("a name that no station has was revoked with no word")
		}
		return strings.Contains(err.Error(), "the other origin could not be asked")
	})
}
