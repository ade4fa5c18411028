package fabric

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/ipv4"

	"umbra/lab/netmodel"
)

func TestALANPassesMulticastOrBlocksItOrKeepsItsClientsApart(t *testing.T) {
	group := netip.MustParseAddrPort("224.0.0.251:7000")
	for name, kind := range map[string]netmodel.LAN{"open": netmodel.OpenLAN, "no multicast": netmodel.NoMulticast, "apart": netmodel.KeptApart} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sw := testSwitch(t, 0, nil)
			var hosts [3]testHost // the last has the same public address, on another line
			for i := range hosts {
				hosts[i] = addTestHost(t, sw, i, func(l *Line) {
					l.Address, l.NoUDP = AddressOf(0, 0), true
					l.Access = netmodel.Access{NAT: netmodel.ConeNAT, LAN: kind, Sharing: netmodel.Sharing{PerAddress: 4, PerLine: 2, Member: uint16(i)}}
				})
				err := hosts[i].Do(func() error {
					return ipv4.NewPacketConn(hosts[i].UDPConn).JoinGroup(nil, net.UDPAddrFromAddrPort(group))
				})
				if err != nil {
					t.Fatal(err)
				}
			}
			expectPath(t, "multicast on the line", hosts[0], hosts[1], group, kind == netmodel.OpenLAN)
			expectPath(t, "multicast from another line", hosts[2], hosts[1], group, false)
			expectPath(t, "to a private address", hosts[0], hosts[1], netip.MustParseAddrPort("192.168.1.3:7000"), kind != netmodel.KeptApart)
		})
	}
}
