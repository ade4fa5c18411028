package archive_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
)

// addBackup starts a second origin on an empty disk. The link names only the first.
func (s *swarm) addBackup() *host {
	h := s.newHost("backup")
	h.cfg.Key, h.cfg.Fresh, h.cfg.Standby = s.origin.cfg.Key, false, true
	h.start()
	return h
}

// takeOver makes the backup act, and points new keepers and stations at it.
func (s *swarm) takeOver(backup *host) {
	s.origin.origin.SetActing(false)
	backup.origin.SetActing(true)
	s.link.Origins = []invite.Address{invite.AddressOf(backup.addr.AddrPort())}
}

func (s *swarm) awaitAdmin(h *host) {
	s.await("it has started", func() bool { return h.origin.Status().Origin.Surveyed })
	s.await("it takes commands", func() bool { // an empty name changes nothing
		return strings.Contains(fmt.Sprint(archive.RevokeAtOrigin(s.t.Context(), h.cfg.Dir, "")), catalogue.CheckTelescope("").Error())
	})
}

func TestARevocationAtTheOriginThatStandsByHoldsAtTheOther(t *testing.T) {
	s := newSwarm(t, 0) // so no keeper can carry it there
	east, backup := s.authority(), s.addBackup()
	s.awaitAdmin(backup)
	if err := archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "east"); !strings.Contains(fmt.Sprint(err), "now refuses the station, but fewer than three") {
		t.Fatal(err)
	}
	if err := s.registerAs(east); !strings.Contains(fmt.Sprint(err), "has revoked") {
		t.Errorf("the origin that acts answered: %v", err)
	}
}

func TestARevocationFailsIfTheOriginThatActsCannotBeTold(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.await("the backup knows the keepers", func() bool { return backup.origin.Status().Keepers == 3 })
	s.origin.stop()
	if err := archive.RevokeAtOrigin(t.Context(), backup.cfg.Dir, "east"); !strings.Contains(fmt.Sprint(err), "revoke it there too") {
		t.Errorf("revoke gave: %v", err)
	}
}

func TestAnOriginThatStandsByArchivesWhatItSigned(t *testing.T) {
	s := newSwarm(t, 0)
	var items []string
	for seq := range uint64(8) {
		items = append(items, s.show(seq, noise(1000), nil))
	}
	backup := s.addBackup()
	s.takeOver(backup)
	s.await("the backup counts the other's chunks", func() bool {
		status := backup.origin.Status().Origin
		return status.ChunksWaiting == 8 && status.WaitingAtOther == 8
	})
	for range 3 {
		s.addKeeper(nil)
	}
	for _, item := range items {
		s.archived(item)
	}
	for _, h := range []*host{s.origin, backup} {
		s.await("its console says that all is safe", func() bool {
			status := h.origin.Status().Origin
			return status.State == "safe" && status.ChunksWaiting == 0 && status.ChunksArchived == 8
		})
	}
}

func TestABackupAdmitsStationsThoughKeepersLeftBeforeItWasSetUp(t *testing.T) {
	s := newSwarm(t, 6)
	east := s.authority()
	must(t, s.addOneAs(east))
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	backup := s.addBackup()
	s.await("both call the backup ready", func() bool { return s.origin.origin.Status().Origin.Paired && backup.origin.Status().Origin.Paired })
	s.origin.stop()
	s.takeOver(backup)
	east.Link = s.link
	must(t, s.addOneAs(east))
}

func TestTheOriginThatStandsBySeesNoRiskInAHealthyShow(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.await("the backup has caught up", func() bool { return backup.origin.Status().Origin.State == "safe" })
	atRisk := 0
	const chunks = 40
	for seq := range uint64(chunks) {
		// The show is live. The holders of an old chunk count only if gossip has worked in the last three ticks.
		s.archived(s.showAt(unit.Instant(time.Now().UnixNano()), seq, noise(1000), s.keepers))
		time.Sleep(tick / 3)
		atRisk += min(1, backup.origin.Status().Origin.AtRisk)
	}
	if atRisk > chunks/10 {
		t.Errorf("it said that the archive was at risk after %d of %d chunks", atRisk, chunks)
	}
}
