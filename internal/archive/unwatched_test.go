package archive_test

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/station"
)

// restoreAmongKeepersThatMissedAFile archives "later" on three new keepers, and starts a restored origin with only the three before them.
func (s *swarm) restoreAmongKeepersThatMissedAFile(restore func(origin *host, old string)) *swarm {
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.addAmongNewKeepersAndRestart(func() { restore(s.origin, old) })
	return s
}

func (s *swarm) addAmongNewKeepersAndRestart(whileOff func()) {
	s.addFrame(2000)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.awaitKeepers(0)
	for range 3 {
		s.addKeeper(nil)
	}
	s.add(map[string][]byte{"later": noise(10)})
	for _, h := range slices.Concat(s.keepers[3:], []*host{s.origin}) {
		h.stop()
	}
	whileOff()
	for _, h := range append(early, s.origin) {
		h.start()
	}
}

// syncsWithoutLaterFile watches the origin's list, once that can be copied.
func (s *swarm) syncsWithoutLaterFile(span time.Duration) error {
	page := s.origin.origin.Handler()
	s.await("the earlier keepers have answered", func() bool { return s.request(page, s.frameFolder()).Code == http.StatusOK })
	for giveUp := time.Now().Add(span); time.Now().Before(giveUp); time.Sleep(tick) {
		reply := s.syncList(page)
		if reply.Code == http.StatusMultiStatus && !strings.Contains(reply.Body.String(), "later") {
			return errors.New("a mirror may sync with a list that lacks the later file")
		}
	}
	return nil
}

func (s *swarm) awaitSync() {
	s.t.Helper()
	s.await("a mirror can sync", func() bool { return s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus })
}

func TestARestoredOriginConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	for name, restore := range map[string]func(*host, string){
		"copy": func(origin *host, old string) { origin.cfg.Dir = old },
		"key":  func(origin *host, _ string) { origin.wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3).restoreAmongKeepersThatMissedAFile(restore)
			must(t, s.syncsWithoutLaterFile(patience))
			s.add(map[string][]byte{"since": noise(10)})
			for _, end := range []func(){s.origin.stop, s.origin.wipe} { // the keepers see these, which says nothing of the first
				end()
				s.origin.start()
				must(t, s.syncsWithoutLaterFile(20*tick))
			}
			must(t, s.origin.origin.Vouch())
			s.awaitSync()
		})
	}
}

func TestAKeeperThatStayedOnSparesARestoredOriginTheVouching(t *testing.T) {
	s := newSwarm(t, 4)
	s.origin.keepComputerOn()
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.wipe()
	s.origin.countBreaksAsBrief()
	for _, h := range s.keepers[2:] {
		h.stop()
		time.Sleep(2 * tick)
		h.start()
	}
	s.origin.start()
	s.awaitSync()
}

func TestKeepersThatReturnUndoTheVouchingOnlyIfTheyDisproveIt(t *testing.T) {
	for name, disproved := range map[string]bool{"an idle run": false, "a run that archived a file": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			s.addFrame(1000)
			old := s.stopAndCopyOrigin()
			s.origin.start()
			s.awaitCheckpointOnKeepers(during(func() {
				if disproved {
					s.addFrame(2000)
				}
			}).to)
			for _, h := range append(slices.Clone(s.keepers), s.origin) {
				h.stop()
			}
			time.Sleep(3 * tick)
			s.origin.cfg.Dir = old
			s.origin.start()
			s.await("the origin takes the operator's word", func() bool { return s.origin.origin.Vouch() == nil })
			for _, h := range s.keepers {
				h.start()
			}
			s.awaitCheckpointOnKeepers(during(func() { s.addFrame(3000) }).to)
			time.Sleep(3 * tick)
			s.await("mirrors can sync unless the word was wrong", func() bool {
				return disproved != (s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus)
			})
		})
	}
}

func TestASnapshotConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	s := newSwarm(t, 3).restoreAmongKeepersThatMissedAFile(rollBack)
	must(t, s.syncsWithoutLaterFile(100*tick))
	must(t, s.origin.origin.Vouch())
	s.awaitSync()
}

func rollBack(origin *host, old string) {
	must(origin.swarm.t, os.RemoveAll(filepath.Join(old, archive.Folder, "seal"))) // so nothing shows that it is a copy
	origin.cfg.Dir = old
}

// keepComputerOn gives an origin a temporary folder that outlasts its restarts. Without one, each is like the computer's.
func (h *host) keepComputerOn() {
	h.stop()
	h.cfg.TempDir = h.swarm.t.TempDir()
	h.start()
	h.swarm.await("the origin takes the operator's word", func() bool { return h.origin.Vouch() == nil })
}

// countBreaksAsBrief makes the next starts come soon enough on a busy computer too.
func (h *host) countBreaksAsBrief() { h.cfg.BriefBreak = patience }

// restartAll leaves nobody who has been up all the time.
func restartAll(hosts ...*host) {
	for _, h := range hosts {
		h.stop()
	}
	time.Sleep(3 * tick)
	for _, h := range hosts {
		h.start()
	}
}

func TestAnOriginWhoseComputerStayedOnNeedsNoVouching(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.countBreaksAsBrief()
	restartAll(s.keepers[0], s.origin)
	s.awaitSync()

	backup := s.addBackup()
	s.awaitReadings(backup)
	backup.keepComputerOn()
	backup.countBreaksAsBrief()
	restartAll(append(s.keepers, s.origin, backup)...)
	s.awaitSync()
}

func TestARollbackWithoutARestartOfTheComputerIsNoticed(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.keepComputerOn()
	east := s.authority()
	backup, cut := s.addFarSide(0)
	cut.Store(true)
	s.rollBackAfter(func() {
		s.addThreeKeepers()
		s.revokeOnThreeKeepers() // the station must stay out even if the command was not sure of that
	})
	cut.Store(false)
	s.awaitPair(backup)
	s.awaitReadings(backup)
	s.addThreeKeepers()
	s.wantRefusedByBoth(backup, east)
}

func TestAnOriginThatWasOffConfirmsNoListAmongKeepersThatMissedTheOthersFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	backup := s.addBackup()
	s.awaitReadings(backup)
	s.takeOver(backup)
	early := append(slices.Clone(s.keepers), s.origin)
	for _, h := range early {
		h.stop()
	}
	s.addThreeKeepers()
	file, err := archive.Authorise(backup.cfg.Dir, backup.cfg.Key, s.link, "east")
	must(t, err)
	east, err := station.ParseCredentials(file)
	must(t, err)
	s.await("the backup archives a file", func() bool { return backup.origin.Vouch() == nil && s.addOneAs(east) == nil })
	for _, h := range append(s.keepers[3:], backup) {
		h.stop()
	}
	restartAll(early...)
	must(t, s.syncsWithoutLaterFile(100*tick))
}

func TestStationsAddAfterEachOfSeveralNightsWithEverythingOff(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	for night := range time.Duration(3) {
		s.origin.stop()
		s.origin.cfg.ClockOffset = func() time.Duration { return (night + 1) * 16 * time.Hour }
		restartAll(append(s.keepers, s.origin)...)
		s.await("the station adds a file", func() bool { return s.addOneAs(east) == nil })
	}

	s.origin.stop()
	s.origin.cfg.ClockOffset = func() time.Duration { return 100 * time.Hour }
	for range 2 { // a second start must not hide the long break
		restartAll(append(s.keepers, s.origin)...)
		s.awaitTakers(3)
		if s.addOneAs(east) == nil {
			t.Error("the station added a file after a break of two days")
		}
	}
}

func TestARollbackToBeforeTheUpgradeIsNoticed(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.restoreAmongKeepersThatMissedAFile(rollBackToEarlierRelease)
	must(t, s.syncsWithoutLaterFile(100*tick))
	must(t, s.origin.origin.Vouch())
	s.awaitSync()
}

func rollBackToEarlierRelease(origin *host, old string) {
	must(origin.swarm.t, os.Remove(filepath.Join(old, archive.Folder, "noted")))
	must(origin.swarm.t, os.RemoveAll(origin.cfg.Dir))
	must(origin.swarm.t, os.Rename(old, origin.cfg.Dir))
	rollBack(origin, origin.cfg.Dir)
}

func TestASnapshotFromBeforeTheUpgradeConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	s := newSwarm(t, 3).restoreAmongKeepersThatMissedAFile(rollBackToEarlierRelease)
	must(t, s.syncsWithoutLaterFile(100*tick))
}

func TestAnOriginThatMovesBackConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	first := s.origin.cfg
	s.origin.cfg.Dir = s.stopAndCopyOrigin()
	s.origin.cfg.TempDir = t.TempDir()
	s.origin.start()
	s.addAmongNewKeepersAndRestart(func() { s.origin.cfg.Dir, s.origin.cfg.TempDir = first.Dir, first.TempDir })
	must(t, s.syncsWithoutLaterFile(100*tick))
	restartAll(s.origin) // its disk now knows of the other run
	must(t, s.syncsWithoutLaterFile(20*tick))
	must(t, s.origin.origin.Vouch())
	s.awaitSync()
}

func TestAnOriginThatMovesBackUnseenByItsKeepersConfirmsNoList(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	early, first := slices.Clone(s.keepers), s.origin.cfg
	for _, h := range early {
		h.stop()
	}
	s.origin.cfg.Dir = s.stopAndCopyOrigin()
	s.origin.cfg.TempDir = t.TempDir()
	s.origin.start()
	s.await("the origin takes the operator's word", func() bool { return s.origin.origin.Vouch() == nil })
	s.addThreeKeepers()
	s.add(map[string][]byte{"later": noise(10)})
	for _, h := range append(s.keepers[3:], s.origin) {
		h.stop()
	}
	s.origin.cfg.Dir, s.origin.cfg.TempDir = first.Dir, first.TempDir
	restartAll(append(early, s.origin)...)
	must(t, s.syncsWithoutLaterFile(patience))
}

func TestAfterAPlainRestartOneKeeperThatStayedOnLetsTheStationsAdd(t *testing.T) {
	s := newSwarm(t, 4)
	s.origin.keepComputerOn()
	east := s.authority()
	must(t, s.addOneAs(east))
	s.origin.stop()
	for _, h := range s.keepers[1:] {
		h.stop()
	}
	s.origin.start()
	s.addThreeKeepers()
	must(t, s.addOneAs(east))
}

// cutOffTogether parts the keepers so far from the origin. They go on gossiping with each other, so none notices a break.
func (s *swarm) cutOffTogether() (mend func()) {
	var cut atomic.Bool
	ports := map[int]bool{}
	for _, h := range s.keepers {
		ports[h.addr.Port] = true
	}
	for _, h := range s.keepers {
		h.stop()
		h.wrap = func(c net.PacketConn) net.PacketConn { return enclosed{c, ports, &cut} }
		h.start()
	}
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to.Add(3 * tick))
	cut.Store(true)
	return func() { cut.Store(false) }
}

// enclosed exchanges packets only with some ports while it is cut.
type enclosed struct {
	net.PacketConn
	ports map[int]bool
	cut   *atomic.Bool
}

func (c enclosed) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := c.PacketConn.ReadFrom(p)
		if err != nil || !c.cut.Load() || c.ports[from.(*net.UDPAddr).Port] {
			return n, from, err
		}
	}
}

// archiveLaterElsewhere runs a copy of the origin on another computer, where three new keepers take a file. It leaves all of those stopped.
func (s *swarm) archiveLaterElsewhere() {
	first := s.origin.cfg
	s.origin.cfg.Dir = s.stopAndCopyOrigin()
	s.origin.cfg.TempDir = s.t.TempDir()
	s.origin.start()
	s.vouch()
	s.addThreeKeepers()
	s.add(map[string][]byte{"later": noise(10)})
	for _, h := range append(s.keepers[3:], s.origin) {
		h.stop()
	}
	s.origin.cfg.Dir, s.origin.cfg.TempDir = first.Dir, first.TempDir
}

func TestASnapshotBelievesNoKeepersThatWereCutOff(t *testing.T) {
	s := newSwarm(t, 3)
	mend := s.cutOffTogether()
	s.archiveLaterElsewhere()
	mend()
	s.origin.start()
	must(t, s.syncsWithoutLaterFile(40*tick))
	job := archive.Curation{Publish: &edition.About{Title: "Corona", Authors: []string{"East"}, Licence: "CC0"}, Filters: []catalogue.Filter{{NoStream: true}}}
	if err := archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, job, ignore); err == nil || !strings.Contains(err.Error(), "umbra archive vouch") {
		t.Errorf("publishing gave %v", err)
	}
	s.vouch()
	s.awaitSync()
}

func TestAnOriginThatMovesBackBelievesNoKeepersThatWereCutOff(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	mend := s.cutOffTogether()
	s.archiveLaterElsewhere()
	mend()
	s.origin.start()
	must(t, s.syncsWithoutLaterFile(100*tick))
}

func TestAClockThatWasSetBackMakesNoLaterKeeperAWitness(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.archiveLaterElsewhere()
	restartAll(early...)
	s.await("the earlier keepers have met", func() bool { return early[0].peer.Status().CaughtUp })
	s.origin.cfg.ClockOffset = func() time.Duration { return -time.Hour }
	restartAll(s.origin)
	must(t, s.syncsWithoutLaterFile(40*tick))
}

func TestAnOldSnapshotFromBeforeTheUpgradeConfirmsNoList(t *testing.T) {
	for _, age := range []time.Duration{0, 48 * time.Hour} {
		t.Run(age.String(), func(t *testing.T) {
			s := newSwarm(t, 3)
			s.addFrame(1000)
			early := slices.Clone(s.keepers)
			for _, h := range early {
				h.stop()
			}
			s.archiveLaterElsewhere()
			must(t, os.Remove(filepath.Join(s.origin.cfg.Dir, archive.Folder, "noted")))
			s.origin.cfg.ClockOffset = func() time.Duration { return age }
			restartAll(append(early, s.origin)...)
			must(t, s.syncsWithoutLaterFile(100*tick))
		})
	}
}

func TestAnOldCopyAmongNewKeepersAddsNothingToAnArchiveThatMayBeClosed(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	old := s.stopAndCopyOrigin()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.cfg.Dir = old
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.addThreeKeepers()
	west := s.authorityFor("west")
	atOrigin := station.AddJob{Telescope: "dome", Paths: []string{frames(t, map[string][]byte{"flat": noise(10)})}, Receipt: t.TempDir() + "/receipt"}
	for _, err := range []error{s.addOneAs(west), archive.AddAtOrigin(t.Context(), old, atOrigin, ignore)} {
		if err == nil || !strings.Contains(err.Error(), "--not-closed") {
			t.Errorf("adding gave %v", err)
		}
	}
	s.vouchNotClosed()
	must(t, s.addOneAs(west))
}

func (s *swarm) vouchNotClosed() {
	s.await("the origin takes the operator's word", func() bool { return archive.VouchNotClosedAtOrigin(s.t.Context(), s.origin.cfg.Dir) == nil })
}

func TestAnOriginWhoseFirstStartFailedNeedsNoVouching(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.wipe()
	must(t, archive.Begin(s.origin.cfg.Dir))
	s.origin.start()
	s.addThreeKeepers()
	s.addFrame(1000)
	s.awaitSync()
}

func TestAQuickRestartOfEverythingNeedsNoVouching(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	s.origin.cfg.Tick = membership.DefaultTick // so that the break is brief on a busy computer too
	restartAll(append(s.keepers, s.origin)...)
	s.awaitSync()
}
