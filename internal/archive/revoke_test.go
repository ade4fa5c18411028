package archive_test

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
)

func TestARevokedStationCanAddNothing(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	_, content := s.addFrame(1000)
	if err := archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "a/b"); err == nil {
		t.Error("a name that no telescope can have was revoked")
	}
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "EAST"))

	// It outlasts the origin's disk, and reaches a keeper that joins later.
	s.origin.wipe()
	s.origin.start()
	late := s.addKeeper(nil)
	s.await("both have caught up", func() bool { return s.origin.origin.Status().CaughtUp && late.peer.Status().CaughtUp })
	caller, err := archive.Dial(t.Context(), s.link, east.Key, "")
	must(t, err)
	defer caller.Close()
	refusals := []error{s.registerAs(east), s.addOneAs(east)}
	for _, h := range s.keepers {
		_, err := rpc.Begin.Call(t.Context(), caller.Endpoint, rpc.Contact{Addr: h.addr.AddrPort()}, rpc.BeginRequest{Manifest: store.Describe(noise(1)), Grant: east.Grant})
		refusals = append(refusals, err)
	}
	for i, err := range refusals {
		if !errors.Is(err, rpc.ErrRefused) || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("try %d: %v", i, err)
		}
	}

	file, err := station.Authorise(s.origin.cfg.Key, s.link, "east 2")
	must(t, err)
	successor, err := station.ParseCredentials(file)
	must(t, err)
	must(t, s.addOneAs(successor))
	s.expect(s.link, frame, content)
	s.awaitWhole(s.link, 2)
	if status := s.origin.origin.Status(); status.Items != 2 {
		t.Errorf("the revocation counts as an item: %+v", status)
	}
}

func TestARevokedNameGetsNoNewStationFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.authority()
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
	check := func(when string) {
		t.Helper()
		if file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "EAST"); file != nil || err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("%s, the revoked name got %d bytes and the error %v", when, len(file), err)
		}
		if _, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "east 2"); err != nil {
			t.Errorf("%s, another name got: %v", when, err)
		}
	}
	check("while the origin runs")
	s.origin.stop()
	check("while the origin is off")
}

func TestARevocationReachesAKeeperThatWasTakenForGone(t *testing.T) {
	s := newSwarm(t, 2)
	var cut atomic.Bool
	s.addKeeper(func(h *host) {
		h.wrap = func(c net.PacketConn) net.PacketConn { return muted{c, &cut} }
	})
	s.awaitKeepers(3)
	s.addFrame(1000)
	cut.Store(true)
	s.await("it is gone from the roster", func() bool {
		status := s.origin.origin.Status()
		return status.Keepers <= 2 && status.Origin.Takers.Silent == 0
	})
	cut.Store(false)
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
}

// muted sends nothing while it is cut.
type muted struct {
	net.PacketConn
	cut *atomic.Bool
}

func (m muted) WriteTo(p []byte, to net.Addr) (int, error) {
	if m.cut.Load() {
		return len(p), nil
	}
	return m.PacketConn.WriteTo(p, to)
}

// registerAs goes straight to the origin, past any keeper's refusal.
func (s *swarm) registerAs(a station.Credentials) error {
	client, err := archive.Dial(s.t.Context(), s.link, a.Key, "")
	must(s.t, err)
	defer client.Close()
	_, err = a.Depositor(client.Remote).Register(s.t.Context(), &catalogue.Entry{Telescope: a.Telescope})
	return err
}

func (s *swarm) addOneAs(a station.Credentials) error {
	job := station.AddJob{Paths: []string{frames(s.t, map[string][]byte{"more": noise(10)})}, Receipt: s.t.TempDir() + "/receipt"}
	return s.addAs(s.t.Context(), a, job, func(station.AddEvent) {})
}

func TestARevokedStationStaysOutAmongKeepersThatNeverHeard(t *testing.T) {
	for _, others := range []string{"are new", "were off at the time"} {
		t.Run(others, func(t *testing.T) {
			s := newSwarm(t, 3)
			east := s.authority()
			// As release 09c4f6f made them: with no record on the origin's disk.
			file, err := station.Authorise(s.origin.cfg.Key, s.link, "west")
			must(t, err)
			west, err := station.ParseCredentials(file)
			must(t, err)
			must(t, s.addOneAs(west))
			for range 3 {
				s.addKeeper(nil)
			}
			s.awaitKeepers(6)
			s.awaitCheckpointOnKeepers(time.Now())
			told, unaware := s.keepers[:3], s.keepers[3:]
			for _, h := range unaware {
				if h.stop(); others == "are new" {
					h.wipe()
				}
			}
			wantUnsure(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"), "snapshot")
			for _, h := range told {
				h.stop()
			}
			s.origin.wipe()
			s.origin.start()
			for _, h := range unaware {
				h.start()
			}
			for range 2 { // a restart, on a disk that is no longer empty, changes nothing
				if err := s.addOneAs(east); err == nil || !strings.Contains(err.Error(), "umbra archive authorise") {
					t.Fatalf("the revoked station got: %v", err)
				}
				s.origin.stop()
				s.origin.start()
			}

			// The remedy works at once.
			s.vouchNotClosed()
			file, err = archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "north")
			must(t, err)
			north, err := station.ParseCredentials(file)
			must(t, err)
			must(t, s.addOneAs(north))

			// One keeper that was told is enough to tell the two earlier stations apart.
			told[0].start()
			s.await("the other station is admitted again", func() bool { return s.addOneAs(west) == nil })
			if err := s.registerAs(east); err == nil || !strings.Contains(err.Error(), "has revoked") {
				t.Errorf("the revoked station got: %v", err)
			}
		})
	}
}

func TestAStationThatIsRevokedDuringAnUploadIsToldSo(t *testing.T) {
	s := newSwarm(t, 2) // so the shelf reaches two hosts, and waits for a third
	credentials := s.authority()
	caller, err := archive.Dial(t.Context(), s.link, credentials.Key, "")
	must(t, err)
	defer caller.Close()
	depositor, content := credentials.Depositor(caller.Remote), noise(1000)
	depositor.Pause, depositor.Timeout = tick/3, patience
	shelf := &upload.PendingShelf{Manifest: store.Describe(content), Read: upload.BytesSource(content)}
	revoked := false
	shelf.Waiting = func(error) {
		if revoked || len(s.holding(shelf.Manifest.ID(), content)) < 2 {
			return
		}
		s.addKeeper(nil)
		s.await("three keepers have the revocation", func() bool {
			return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, credentials.Telescope) == nil
		})
		revoked = true
	}
	if err := depositor.Place(t.Context(), shelf); !errors.Is(err, rpc.ErrRefused) || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the station was told: %v", err)
	}
}
