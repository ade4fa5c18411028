package ownline

import (
	"net"
	"net/netip"
	"testing"
)

func TestOnlyANetworkWithRoomForOthersIsALAN(t *testing.T) {
	for address, want := range map[string]bool{
		"192.168.1.2/24": true, "2001:db8::2/64": true,
		"100.64.3.9/32": false, "10.3.0.2/30": false, "2001:db8::2/128": false, "127.0.0.1/8": false, "fe80::1/64": false,
	} {
		ip, network, _ := net.ParseCIDR(address)
		if got := hasNeighbours(&net.IPNet{IP: ip, Mask: network.Mask}); got != want {
			t.Errorf("%s has neighbours: %v", address, got)
		}
	}
}

func TestTheRouterIsFoundInTheARPTable(t *testing.T) {
	const table = `IP address       HW type     Flags       HW address            Mask     Device
192.168.1.10     0x1         0x2         02:00:00:00:00:0a     *        eth0
192.168.1.1      0x1         0x2         02:00:00:00:00:01     *        eth0
192.168.1.7      0x1         0x0         00:00:00:00:00:00     *        eth0
`
	for neighbour, want := range map[string]string{"192.168.1.1": "02:00:00:00:00:01", "192.168.1.7": "", "192.168.1.8": ""} {
		if got := findInARPTable(table, netip.MustParseAddr(neighbour)); got.String() != want {
			t.Errorf("%s is at %q, not %q", neighbour, got, want)
		}
	}
}

func TestANameDiffersByRouterAndByBroadcast(t *testing.T) {
	name := hash([]byte("eclipse"), []byte("router"))
	if name == hash([]byte("eclipse"), []byte("other")) || name == hash([]byte("other"), []byte("router")) || hash([]byte("eclipse"), nil) != 0 {
		t.Errorf("the name %d is not its own", name)
	}
}
