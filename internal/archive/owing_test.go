package archive_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/upload"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

func (h *host) close(how archive.Curation) error {
	how.Close = true
	return archive.CurateAtOrigin(h.swarm.t.Context(), h.cfg.Dir, how, ignore)
}

// wantOwed checks that close refuses with some words, and that the console does not call the archive safe.
func (h *host) wantOwed(how archive.Curation, words string) {
	h.swarm.t.Helper()
	h.swarm.awaitAdmin(h)
	if err := h.close(how); !strings.Contains(fmt.Sprint(err), words) {
		h.swarm.t.Fatalf("closing gave %v, and should say %q", err, words)
	}
	if status := h.origin.Status().Origin; status.State == "safe" || len(status.Owing) == 0 || status.Closed {
		h.swarm.t.Fatalf("the console has %+v", status)
	}
}

func TestASenderThatFellSilentKeepsTheArchiveOpenAcrossARestart(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.origin.countBreaksAsBrief()
	s.addFrame(1000)
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Serial: 1})
	restartAll(s.origin)
	s.awaitState("owed")
	s.origin.wantOwed(archive.Curation{LastOrigin: true}, `the sender of "east" does not answer`)
	s.await("it is closed without that sender", func() bool { return s.origin.close(archive.Curation{GiveUp: true}) == nil })
	restartAll(s.origin)
	s.awaitAdmin(s.origin)
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 2, Left: 9}, sent.Part{Tape: 1, Until: unit.Never})
	if status := s.origin.origin.Status().Origin; status.LossesUnknown != 1 {
		t.Errorf("the console has %+v", status)
	}
}

func TestOnlyASenderThatHasAnEarlierRunsSecondsAnswersForThem(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.origin.countBreaksAsBrief()
	s.addFrame(1000)
	hear := s.origin.origin.HearSender
	hear(rpc.Debt{Telescope: "east", Run: 1, Folder: 10, Left: 26, State: rpc.Stopped})
	hear(rpc.Debt{Telescope: "east", Run: 2, Folder: 20, Left: 7, State: rpc.Stopped})
	hear(rpc.Debt{Telescope: "east", Run: 3, Folder: 30, State: rpc.Settled})
	s.origin.wantOwed(archive.Curation{}, "26 s of the show")
	hear(rpc.Debt{Telescope: "east", Run: 4, Folder: 10, State: rpc.Settled})
	s.origin.wantOwed(archive.Curation{}, "7 s of the show")
	hear(rpc.Debt{Telescope: "east", Run: 5, Folder: 40, State: rpc.OffAir}, sent.Part{Tape: 2, Card: 20, Until: unit.Never})
	restartAll(s.origin)
	s.origin.origin.NoteEnd(1)
	s.origin.wantOwed(archive.Curation{}, "has not said that it is done")
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 5, Folder: 40, Serial: 1, Left: 3, State: rpc.OffAir, End: 1})
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestADamagedListOfDebtsIsNotTakenForAnEmptyOne(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.stop()
	must(t, os.WriteFile(filepath.Join(s.origin.cfg.Dir, archive.Folder, "owed"), nil, 0o600))
	s.origin.start()
	s.origin.wantOwed(archive.Curation{}, "a sender or a station")
}

func TestAnUploadUnderWayKeepsTheArchiveOpen(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	east, ended, begun := s.authority(), make(chan error, 1), make(chan struct{}, 1)
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"video": noise(16 << 20)})}, Receipt: t.TempDir() + "/receipt", MaxUpload: unit.Mbps}
	go func() {
		ended <- s.addAs(ctx, east, job, func(e station.AddEvent) {
			if e.Sent != nil && *e.Sent > 0 && len(begun) == 0 {
				begun <- struct{}{}
			}
		})
	}()
	s.await("some of the file has been sent", func() bool { return len(begun) > 0 })
	s.origin.wantOwed(archive.Curation{}, `the station of "east" has yet to deliver`)
	stop()
	<-ended
	card := job.Paths[0]
	must(t, os.Rename(card, card+"-in-a-pocket"))
	must(t, os.Rename(frames(t, map[string][]byte{"video": noise(999)}), card))
	must(t, s.addAs(t.Context(), east, job, ignore))
	s.origin.wantOwed(archive.Curation{}, "had yet to deliver 1 of its files")
	must(t, os.RemoveAll(card))
	must(t, os.Rename(card+"-in-a-pocket", card))
	other := job
	other.Paths, other.MaxUpload, job.MaxUpload = []string{frames(t, map[string][]byte{"notes": noise(10)})}, 0, 0
	must(t, s.addAs(t.Context(), east, other, ignore))
	s.origin.wantOwed(archive.Curation{}, "had yet to deliver 1 of its files")
	must(t, s.addAs(t.Context(), east, job, ignore))
	s.await("it is closed once the same command has finished", func() bool { return s.closeArchive() == nil })
}

func TestAnAddAtTheOriginUnderARevokedNameKeepsTheArchiveOpen(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	s.authority()
	must(t, s.revokeOnThreeKeepers())
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, map[string][]byte{"video": noise(16 << 20)})}, Receipt: t.TempDir() + "/receipt", MaxUpload: unit.Mbps}
	ended := make(chan error, 1)
	go func() { ended <- archive.AddAtOrigin(ctx, s.origin.cfg.Dir, job, ignore) }()
	s.await("the origin waits for the add", func() bool { return len(s.origin.origin.Status().Origin.Owing) > 0 })
	s.origin.wantOwed(archive.Curation{}, `the station of "east"`)
	stop()
	<-ended
	s.origin.wantOwed(archive.Curation{}, `the station of "east"`)
	job.MaxUpload = 0
	must(t, archive.AddAtOrigin(t.Context(), s.origin.cfg.Dir, job, ignore))
	s.await("it is closed once the same command has finished", func() bool { return s.closeArchive() == nil })
}

func TestAnAddAnswersForAnInterruptedOneIfItHasAllOfItsPaths(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	east, dir := s.authority(), frames(t, map[string][]byte{"1.png": noise(10), "2.png": noise(11), "3.png": noise(12)})
	caller, err := archive.Dial(t.Context(), east.Link, east.Key, "")
	must(t, err)
	defer caller.Close()
	receipt := t.TempDir() + "/receipt"
	add := func(ctx context.Context, names ...string) error {
		job := station.AddJob{Telescope: east.Telescope, Receipt: receipt}
		for _, name := range names {
			job.Paths = append(job.Paths, filepath.Join(dir, name))
		}
		return station.Add(ctx, job, east.Link, east.Depositor(caller.Remote), ignore)
	}
	interrupted, stop := context.WithCancel(t.Context())
	stop()
	s.await("the origin hears of an interrupted add", func() bool {
		return add(interrupted, "1.png", "2.png") != nil && len(s.origin.origin.Status().Origin.Owing) > 0
	})
	must(t, add(t.Context(), "2.png", "3.png"))
	s.origin.wantOwed(archive.Curation{}, `the station of "east"`)
	must(t, add(t.Context(), "1.png", "2.png", "3.png"))
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestAnAddAnswersForAFinishedOneWhoseLastWordWasLostThoughItsFilesAreGone(t *testing.T) {
	for name, cutShortBefore := range map[string]bool{"its own debt": false, "a debt that it took up": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			s.awaitAdmin(s.origin)
			east, card := s.authority(), frames(t, map[string][]byte{"1.png": noise(10)})
			caller, err := archive.Dial(t.Context(), east.Link, east.Key, "")
			must(t, err)
			defer caller.Close()
			job := station.AddJob{Telescope: east.Telescope, Paths: []string{card}, Receipt: t.TempDir() + "/receipt"}
			// add asks for its entry once the origin has heard that the file is owed. No word that settles a debt arrives.
			add := func(cutShort bool) error {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				var asking atomic.Bool
				var heard atomic.Int32
				depositor := east.Depositor(caller.Remote)
				report, register := depositor.ReportDebt, depositor.Register
				depositor.ReportDebt = func(ctx context.Context, word rpc.Debt) error {
					if word.State == rpc.Settled {
						return context.DeadlineExceeded
					}
					err := report(ctx, word)
					if err == nil && asking.Load() {
						heard.Add(1)
					}
					return err
				}
				depositor.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
					asking.Store(true)
					for heard.Load() < 2 && t.Context().Err() == nil { // the first word may be from before the scan
						time.Sleep(tick / 5)
					}
					if cutShort {
						stop()
						return rpc.RegisterReply{}, context.Canceled
					}
					return register(ctx, e)
				}
				return station.Add(ctx, job, east.Link, depositor, ignore)
			}
			if cutShortBefore && add(true) == nil {
				t.Fatal("add succeeded")
			}
			must(t, add(false))
			must(t, os.Rename(filepath.Join(card, "1.png"), filepath.Join(t.TempDir(), "1.png")))
			job.Paths = append(job.Paths, frames(t, map[string][]byte{"2.png": noise(11)}))
			s.await("it is closed", func() bool { return s.addAs(t.Context(), east, job, ignore) == nil && s.closeArchive() == nil })
		})
	}
}

func TestARestoredOriginConfirmsNoStationsWordUntilItHasTheKeepersNotes(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	caller, err := archive.Dial(t.Context(), east.Link, east.Key, "")
	must(t, err)
	defer caller.Close()
	report := func(word rpc.Debt) bool { return east.Depositor(caller.Remote).ReportDebt(t.Context(), word) == nil }
	owing := func() bool {
		return slices.ContainsFunc(s.origin.origin.Status().Origin.Owing, func(d registrar.Debtor) bool { return d.Telescope == "east" })
	}
	s.await("the origin hears of a stopped add", func() bool { return report(rpc.Debt{Run: 1, Folder: 7, Left: 3, State: rpc.Stopped}) })
	s.awaitCheckpointOnKeepers(time.Now().Add(tick))
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.wipe()
	s.origin.start()
	s.awaitAdmin(s.origin)
	settling, heard := rpc.Debt{Folder: 7, State: rpc.Settled}, false
	s.await("the origin hears a later add", func() bool { report(rpc.Debt{Run: 2, Left: 1}); return owing() })
	heard = report(settling)
	report(rpc.Debt{Run: 2, Serial: 1, State: rpc.Settled})
	restartAll(s.keepers...)
	s.await("the origin has its history", func() bool {
		return s.origin.origin.Status().Origin.Takers.Hosts == 3 && !s.origin.hasWarning("archive-unconfirmed")
	})
	s.await("the station's word is confirmed", func() bool { heard = heard || report(settling); return heard })
	time.Sleep(5 * tick)
	s.await("the debt is settled", func() bool { return !owing() })
}

func TestAnAddWhoseCardIsPulledOwesItsFiles(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	east, card := s.authority(), frames(t, map[string][]byte{"video": noise(1000), "zz": noise(1)})
	job := station.AddJob{Paths: []string{card}, Exclude: []string{"zz"}, Receipt: t.TempDir() + "/receipt"}
	err := s.addAs(t.Context(), east, job, func(e station.AddEvent) {
		if e.Event == "skipped" { // at the end of the first scan
			os.Rename(card, card+"-in-a-pocket")
		}
	})
	if err == nil {
		t.Fatal("add succeeded")
	}
	s.origin.wantOwed(archive.Curation{}, "had yet to deliver 1 of its files")
	job.Paths = []string{card + "-in-a-pocket"}
	must(t, s.addAs(t.Context(), east, job, ignore))
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestTheOtherOriginMustSayThatNothingWaitsThere(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.origin.countBreaksAsBrief()
	backup := s.addBackup()
	s.awaitPair(backup)
	backup.origin.HearSender(rpc.Debt{Telescope: "west", Run: 1, Serial: 1, Left: 40})
	s.origin.wantOwed(archive.Curation{}, `the sender of "west"`)
	backup.stop()
	s.origin.origin.HearSender(rpc.Debt{Telescope: "west", Run: 1, Serial: 2, State: rpc.Settled})
	restartAll(s.origin)
	s.origin.wantOwed(archive.Curation{}, "the other origin does not answer")
	backup.start()
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestTheSecondsOfADeadOriginCanBeGivenUpAndAreCountedAsLost(t *testing.T) {
	s := newSwarm(t, 0)
	backup := s.addBackup()
	for seq := range uint64(10) {
		s.show(seq, noise(100), nil)
	}
	s.await("the backup knows of them", func() bool { return backup.origin.Status().Origin.WaitingAtOther == 10 })
	s.origin.stop()
	s.takeOver(backup)
	s.addThreeKeepers()
	backup.wantOwed(archive.Curation{LastOrigin: true}, "--give-up")
	must(t, backup.origin.Vouch())
	// The dead origin knows none of the keepers, so it must never run again.
	s.await("it is closed", func() bool { return backup.close(archive.Curation{GiveUp: true, LastOrigin: true}) == nil })
	if status := backup.origin.Status().Origin; status.ChunksLost != 10 || status.ChunksWaiting != 0 {
		t.Errorf("the console has %+v", status)
	}
}

// watch runs a watch of an empty folder. stop ends it as Ctrl+C does.
func (s *swarm) watch(a station.Credentials, adjust func(*upload.Depositor)) (stop func()) {
	caller, err := archive.Dial(s.t.Context(), a.Link, a.Key, "")
	must(s.t, err)
	depositor := a.Depositor(caller.Remote)
	depositor.Pause = tick / 3
	adjust(depositor)
	ctx, cancel := context.WithCancel(s.t.Context())
	job, ended := station.AddJob{Telescope: a.Telescope, Paths: []string{s.t.TempDir()}, Receipt: s.t.TempDir() + "/receipt", Watch: true}, make(chan error)
	go func() { ended <- station.Add(ctx, job, a.Link, depositor, ignore) }()
	stop = sync.OnceFunc(func() { cancel(); <-ended; caller.Close() })
	s.t.Cleanup(stop)
	return stop
}

func TestAnIdleWatchFollowsATakeover(t *testing.T) {
	s := newSwarm(t, 3)
	east, backup := s.authority(), s.addBackup()
	s.awaitPair(backup)
	east.Link.Origins = append(east.Link.Origins, invite.AddressOf(backup.addr.AddrPort()))
	var heard atomic.Int64
	stop := s.watch(east, func(d *upload.Depositor) {
		report := d.ReportDebt
		d.ReportDebt = func(ctx context.Context, word rpc.Debt) error {
			err := report(ctx, word)
			if err == nil {
				heard.Add(1)
			}
			return err
		}
	})
	s.await("the first origin has heard it", func() bool { return heard.Load() > 10 })
	s.origin.stop()
	s.takeOver(backup)
	heard.Store(0)
	s.await("the backup hears it", func() bool { return heard.Load() > 1 })
	stop()
	if owing := backup.origin.Status().Origin.Owing; slices.ContainsFunc(owing, func(d registrar.Debtor) bool { return d.Kind == registrar.StationKind }) {
		t.Errorf("the backup waits for %v", owing)
	}
}

func TestASenderKeepsTheArchiveOpenAfterTheOriginHasLostItsDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() {
		s.addFrame(1000)
		s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Folder: 10, Left: 26, State: rpc.Stopped})
		s.origin.wantOwed(archive.Curation{}, "26 s of the show")
	}).to)
	s.origin.wipe()
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.await("close refuses because of the sender", func() bool {
		s.vouch() // at each try, since keepers that bring more undo it
		err := s.closeArchive()
		if err == nil {
			t.Fatal("the archive was closed while a sender held 26 s of the show")
		}
		return strings.Contains(err.Error(), "26 s of the show")
	})

	s.awaitCheckpointOnKeepers(during(func() {
		s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 2, Folder: 10, State: rpc.Settled})
	}).to.Add(tick))
	s.origin.wipe()
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.await("it is closed, since the keepers know that the debt was settled", func() bool {
		s.vouch()
		s.origin.vouchDelivered()
		return s.closeArchive() == nil
	})
}

// The backup was parted from the first origin. It heard the sender for longer, but lost it before the reopening too.
func TestNoWordFromBeforeAReopeningSettlesADebt(t *testing.T) {
	const firstEnd, secondEnd = 10, 30
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.origin.origin.NoteEnd(secondEnd)
	backup.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Serial: 2, State: rpc.OffAir, End: firstEnd, Left: 20})
	s.origin.wantOwed(archive.Curation{}, `the sender of "east"`)
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Serial: 3, State: rpc.OffAir, End: secondEnd})
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestASenderFromBeforeTheUpgradeKeepsTheArchiveOpenUntilItIsHeard(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.origin.countBreaksAsBrief()
	s.awaitAdmin(s.origin)
	link := chain.Record{Tape: chain.TapeFor(1, sent.ID{Tape: 5, Number: 1}, chain.TelescopeSum("east"))}.Link()
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18, Flags: chunk.Keyframe, Link: link}, [][]byte{noise(1000)})
	s.origin.origin.Chunk(c)
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(c.Run, c.Seq))
	s.origin.stop()
	os.Remove(filepath.Join(s.origin.cfg.Dir, archive.Folder, "owed")) // the fifth release has none
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.origin.origin.HearSender(rpc.Debt{Telescope: "west", Run: 1, State: rpc.Settled})
	s.origin.wantOwed(archive.Curation{}, "before an upgrade")
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 6, State: rpc.Settled})
	restartAll(s.origin)
	s.awaitAdmin(s.origin)
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestASenderOfWhichNoKeeperHasHeardKeepsTheArchiveOpenAfterALostDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.awaitCheckpointOnKeepers(time.Now().Add(tick))
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Left: 26, State: rpc.Stopped})
	s.origin.wipe()
	for _, h := range append(s.keepers, s.origin) {
		h.start()
	}
	s.wantForgottenAwaited()
	restartAll(s.origin)
	s.awaitAdmin(s.origin)
	s.origin.wantOwed(archive.Curation{}, "vouch --delivered")
}

func (h *host) vouchDelivered() {
	h.swarm.t.Helper()
	must(h.swarm.t, archive.VouchDeliveredAtOrigin(h.swarm.t.Context(), h.cfg.Dir))
}

// wantForgottenAwaited vouches for the list until nothing but the forgotten senders keeps the archive open.
func (s *swarm) wantForgottenAwaited() {
	s.t.Helper()
	s.awaitAdmin(s.origin)
	s.await("close refuses because of those whom it may have forgotten", func() bool {
		s.vouch() // at each try, since keepers that bring more undo it
		err := s.closeArchive()
		if err == nil {
			s.t.Fatal("the archive was closed while a sender held 26 s of the show")
		}
		return strings.Contains(err.Error(), "vouch --delivered")
	})
}

func TestASenderOfWhichOnlyCutOffKeepersHaveNotHeardKeepsTheArchiveOpenAfterALostDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.awaitCheckpointOnKeepers(time.Now().Add(tick))
	mend := s.cutOffTogether()
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Left: 26, State: rpc.Stopped})
	s.origin.wipe()
	mend()
	s.origin.start()
	s.awaitState("safe") // the keepers have stayed on
	s.wantForgottenAwaited()

	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 2, Serial: 1, Left: 26}, sent.Part{Tape: 1, Until: unit.Never})
	s.origin.vouchDelivered()
	s.origin.wantOwed(archive.Curation{}, "26 s of the show")
	s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 2, Serial: 2, State: rpc.Settled})
	restartAll(s.origin)
	s.awaitAdmin(s.origin)
	s.await("it is closed", func() bool { s.vouch(); return s.closeArchive() == nil })
	if status := s.origin.origin.Status().Origin; status.LossesUnknown != 0 {
		t.Errorf("nothing was lost, and the console has %+v", status)
	}
}

func TestASenderThatASnapshotLacksKeepsTheArchiveOpen(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	s.rollBackAfter(func() {
		s.awaitCheckpointOnKeepers(during(func() { s.addFrame(2000) }).to)
		for _, h := range s.keepers {
			h.stop()
		}
		s.origin.origin.HearSender(rpc.Debt{Telescope: "east", Run: 1, Left: 26, State: rpc.Stopped})
	})
	for _, h := range s.keepers {
		h.start()
	}
	s.wantForgottenAwaited()
}

func TestAnOriginThatIsRestoredAsABackupWaitsForWhomItMayHaveForgotten(t *testing.T) {
	for name, restore := range map[string]func(*swarm){
		"from its key": func(s *swarm) {
			s.origin.wipe()
			s.origin.cfg.Standby = true
		},
		"from a backup's copy": func(s *swarm) {
			backup := s.addBackup()
			s.awaitPair(backup)
			s.awaitReadings(backup)
			s.origin.stop()
			s.takeOver(backup)
			s.origin = backup
			s.origin.cfg.Dir = s.stopAndCopyOrigin()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
			restore(s)
			s.origin.start()
			s.awaitAdmin(s.origin)
			s.origin.origin.SetActing(true)
			s.awaitTakers(3)
			s.await("close refuses because of those whom it may have forgotten", func() bool {
				s.vouch()
				err := s.origin.close(archive.Curation{LastOrigin: true})
				if err == nil {
					t.Fatal("the archive was closed")
				}
				return strings.Contains(err.Error(), "vouch --delivered")
			})
		})
	}
}

func TestASenderThatOnlyTheBackupsLostDiskKnewKeepsTheArchiveOpen(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.awaitState("safe") // its first empty disk has forgotten nobody
	backup.wipe()
	backup.start()
	s.awaitPair(backup)
	s.wantForgottenAwaited()
	s.awaitAdmin(backup)
	backup.vouchDelivered()
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestAnUpgradeRemembersASenderWhoseSecondsStillWaitOnTheDisk(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.keepComputerOn()
	s.origin.countBreaksAsBrief()
	s.awaitAdmin(s.origin)
	link := chain.Record{Tape: chain.TapeFor(1, sent.ID{Tape: 5, Number: 1}, chain.TelescopeSum("east"))}.Link()
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18, Flags: chunk.Keyframe, Link: link}, [][]byte{noise(1000)})
	s.origin.origin.Chunk(c)
	s.await("it waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 1 })
	s.origin.stop()
	os.Remove(filepath.Join(s.origin.cfg.Dir, archive.Folder, "owed")) // the fifth release has none
	s.origin.start()
	s.addThreeKeepers()
	s.await("nothing waits", func() bool {
		o := s.origin.origin.Status().Origin
		return o.ChunksArchived == 1 && o.ChunksWaiting == 0
	})
	s.origin.wantOwed(archive.Curation{}, "before an upgrade")
}

func TestANewBackupThatRestartsBeforeItHasReadTheKeepersHasForgottenNobody(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	for _, h := range s.keepers {
		h.stop()
	}
	restartAll(s.origin)
	backup := s.addBackup()
	s.await("the backup has met the other on its disk", func() bool {
		_, err := os.Stat(filepath.Join(backup.cfg.Dir, archive.Folder, "other-origin"))
		return err == nil && !slices.ContainsFunc(backup.origin.Status().Origin.Owing, func(d registrar.Debtor) bool { return d.Kind == registrar.OriginKind })
	})
	restartAll(backup)
	for _, h := range s.keepers {
		h.start()
	}
	s.awaitPair(backup)
	s.await("it is closed", func() bool { s.vouch(); return s.closeArchive() == nil })
}
