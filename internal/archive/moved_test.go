package archive_test

import (
	"net"
	"slices"
	"testing"

	"umbra/internal/net/invite"
)

func TestKeepersThatAllMovedWhileOffFindEachOtherByTheLink(t *testing.T) {
	for name, named := range map[string]int{"all are named": 4, "one is named": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 4)
			content := noise(100_000)
			s.add(map[string][]byte{"a.fits": content})
			s.await("all list the file", func() bool { return s.keepers[0].peer.Status().Items == 1 })
			s.origin.stop()

			link := invite.Link{Key: s.link.Key, Origins: s.link.Origins}
			for _, h := range s.keepers {
				h.stop()
				h.addr.Port = 0
				socket, err := h.listen()
				must(t, err)
				h.addr = socket.LocalAddr().(*net.UDPAddr)
				socket.Close()
				link.Keepers = append(link.Keepers, invite.AddressOf(h.addr.AddrPort()))
			}
			moved := link.Keepers
			link.Keepers = moved[:named]
			for _, h := range s.keepers {
				h.cfg.Link = link
				h.start()
			}
			for _, h := range s.keepers {
				s.await("the keeper knows every new address", func() bool { return namesAll(h.peer.Status().Link, moved) && h.peer.Status().Keeper.Reachable })
			}
			s.expect(link, "east/night/a.fits", content)
		})
	}
}

func namesAll(text string, keepers []invite.Address) bool {
	link, _ := invite.Parse(text)
	return !slices.ContainsFunc(keepers, func(a invite.Address) bool { return !slices.Contains(link.Keepers, a) })
}
