package archive_test

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive/client"
	"umbra/internal/net/invite"
)

// impaired delays all that a socket sends, or loses what it sends to some ports, once on is set.
type impaired struct {
	net.PacketConn
	on    *atomic.Bool
	delay time.Duration
	lost  func(port int) bool
}

func (c impaired) WriteTo(p []byte, to net.Addr) (int, error) {
	if !c.on.Load() {
		return c.PacketConn.WriteTo(p, to)
	}
	if p := bytes.Clone(p); !c.lost(to.(*net.UDPAddr).Port) {
		time.AfterFunc(c.delay, func() { c.PacketConn.WriteTo(p, to) })
	}
	return len(p), nil
}

// The keepers in reach are cut off from the origin and from the new version's holders, so only the origin knows of that version.
func TestASearchByNameHearsASlowOriginAndOtherwiseSaysHowOldItsAnswerIs(t *testing.T) {
	const oldSize, newSize, slowTick = 1000, 2 << 20, 3 * tick
	s := veterans(t, 3)
	holders := slices.Clone(s.keepers)
	var cut, slow atomic.Bool
	for range 3 {
		s.addKeeper(func(h *host) {
			h.cfg.KeepBytes, h.cfg.Tick = 1<<20, slowTick // too little for the new version
			h.wrap = func(c net.PacketConn) net.PacketConn { return severed{c, &cut} }
		})
	}
	var cutOffPorts []int
	for _, h := range s.keepers[3:] {
		cutOffPorts = append(cutOffPorts, h.addr.Port)
	}
	s.origin.stop()
	s.origin.wrap = func(c net.PacketConn) net.PacketConn {
		return impaired{c, &slow, 400 * time.Millisecond, func(port int) bool { return slices.Contains(cutOffPorts, port) }}
	}
	s.origin.start()
	s.awaitKeepers(6)
	first := during(func() { s.addFrame(oldSize) })
	s.awaitCheckpointOnKeepers(first.to)
	s.await("all have the old version", func() bool {
		return !slices.ContainsFunc(s.keepers, func(h *host) bool { return h.peer.Status().Items == 0 })
	})

	cut.Store(true)
	second := during(func() { s.addFrame(newSize) })
	slow.Store(true)
	for _, h := range holders {
		h.stop()
	}
	cut.Store(false)
	s.await("the holders count as gone", func() bool {
		return !slices.ContainsFunc(s.keepers[3:], func(h *host) bool { return h.peer.Status().Keepers != 3 })
	})
	link := s.freshLink()
	link.Keepers = slices.DeleteFunc(link.Keepers, func(a invite.Address) bool { return !slices.Contains(cutOffPorts, int(a.Port)) })

	s.await("a search succeeds while the origin answers slowly", func() bool {
		items, _, err := s.listCovered(link, frame)
		if err == nil && items[0].Size != newSize {
			t.Fatal("the origin answers slowly, and the search gave the old version")
		}
		return err == nil
	})

	s.origin.stop()
	s.await("a search gives the old version", func() bool {
		items, coverage, err := s.listCovered(link, frame)
		if err != nil || items[0].Size == newSize {
			return false
		}
		if asOf := coverage.AsOf(); asOf == nil || !asOf.After(first.to) || !asOf.Before(second.from) {
			t.Fatalf("the new version was added in %v, but the search gave the old one and says: %v", second, coverage)
		}
		return true
	})
	s.await("a list has no error", func() bool {
		items, coverage, err := s.listCovered(link)
		if coverage.Current || !errors.Is(coverage.NoSuch("item"), client.ErrNotCurrent) {
			t.Fatalf("with the origin off, a list of %d items passes for current", len(items))
		}
		return err == nil
	})
	if reply := s.syncList(s.keepers[3].peer.Handler()); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("a mirror that syncs gets %d: %s", reply.Code, reply.Body)
	}
}
