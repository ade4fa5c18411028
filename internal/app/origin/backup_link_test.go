package origin

import (
	"log/slog"
	"net/netip"
	"testing"

	"umbra/internal/app/daemon"
	"umbra/internal/base/health"
	"umbra/internal/net/invite"
	"umbra/internal/tree"
)

func TestABackupsPrivateAddressIsOnlyInTheLinkOfAPrivateBroadcast(t *testing.T) {
	at := netip.MustParseAddrPort
	own, router := at("192.168.1.2:7400"), at("198.51.100.2:7400")
	for first, seenAt := range map[netip.AddrPort]netip.AddrPort{at("203.0.113.1:7400"): router, at("192.168.1.1:7400"): own} {
		o := &origin{
			Daemon: &daemon.Daemon{Link: invite.Link{Origins: []invite.Address{invite.AddressOf(own)}}, Health: health.NewSet(slog.New(slog.DiscardHandler))},
			cfg:    Config{Backup: &invite.Link{Origins: []invite.Address{invite.AddressOf(first)}}},
		}
		o.leaveOutPrivate()
		if err := o.joinLinks(); err != nil {
			t.Fatal(err)
		}
		resolved, _ := invite.Resolve(t.Context(), o.Link.Origins)
		o.resolved.Store(&resolved)
		link := o.linkWithBoth(&tree.OtherOrigin{Addr: first, OwnAddr: seenAt})
		if len(link.Origins) != 2 || link.Origins[1] != invite.AddressOf(seenAt) || o.ownAddr(t.Context()) != own {
			t.Errorf("with the first origin at %v, the link names %v, and the backup is at %v", first, link.Origins, o.ownAddr(t.Context()))
		}
	}
}
