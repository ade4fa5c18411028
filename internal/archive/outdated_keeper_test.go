package archive_test

import (
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"umbra/internal/net/identity"
)

func TestAWithdrawnFileDoesNotReturnWithAKeeperThatMissedThat(t *testing.T) {
	s := newSwarm(t, 4)
	private := noise(10)
	s.add(map[string][]byte{"private": private, "flat": noise(10)})
	outdated := s.keepers[0]
	s.await("it has the files", func() bool { return outdated.peer.Status().Items == 2 })
	outdated.stop()
	s.withdrawBytes(private)
	s.await("the others count one file", func() bool {
		return !slices.ContainsFunc(s.keepers[1:], func(h *host) bool { return h.peer.Status().Items != 1 })
	})

	viewer := s.newHost("viewer")
	viewer.cfg.KeepBytes = 0
	start := func() {
		viewer.start()
		for _, k := range s.keepers {
			viewer.peer.NoteKeepers([]netip.AddrPort{k.addr.AddrPort()})
		}
	}
	expectOneFile := func(when string) {
		s.await("the viewer has a list "+when, func() bool {
			reply := s.request(viewer.peer.Handler(), "/archive/items")
			if strings.Contains(reply.Body.String(), "private") {
				t.Fatalf("the withdrawn file is listed %s", when)
			}
			short := strings.Contains(reply.Body.String(), `"may_be_short":true`)
			return reply.Code == http.StatusOK && strings.Contains(reply.Body.String(), "flat") && short == (when != "at first")
		})
	}
	start()
	expectOneFile("at first")
	for _, h := range append(slices.Clone(s.keepers[1:]), s.origin) {
		h.stop()
	}
	outdated.start()
	expectOneFile("from the outdated keeper")

	saved := viewer.peer.Served().Record()
	viewer.stop()
	start()
	must(t, viewer.peer.Served().Restore(identity.Key(s.link.Key), saved))
	expectOneFile("after a restart")
}

func TestAKeeperCountsAFileOnceHoweverOftenItWasAdded(t *testing.T) {
	s := newSwarm(t, 3)
	dir := frames(t, map[string][]byte{"a": noise(10), "b": noise(10)})
	adder{s, t.TempDir() + "/receipt"}.run(dir)
	must(t, os.WriteFile(dir+"/c", noise(10), 0o600))
	must(t, os.Chtimes(dir+"/c", longAgo, longAgo))
	adder{s, t.TempDir() + "/receipt"}.run(dir)
	s.await("a keeper counts three items", func() bool { return s.keepers[0].peer.Status().Items == 3 })
}

func TestAKeeperThatRetiresWithNobodyOnSaysThatItIsStuck(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	for _, h := range append(slices.Clone(s.keepers), s.origin) {
		h.stop()
	}
	alone := s.keepers[0]
	alone.start()
	alone.peer.Retire()
	s.await("it says that nobody takes its data", func() bool { return alone.peer.Status().Keeper.Stuck })
}
