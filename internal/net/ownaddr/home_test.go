package ownaddr

import (
	"net"
	"net/netip"
	"testing"
)

func TestAComputersOwnNetworksAreItsHome(t *testing.T) {
	own, err := net.InterfaceAddrs()
	if err != nil {
		t.Fatal(err)
	}
	for _, a := range own {
		host := ipOf(a)
		if host.Is6() {
			host = host.Next()
		}
		if !AtHome(host) {
			t.Errorf("%v is not at home beside %v", host, a)
		}
	}
	if far := netip.MustParseAddr("2001:db8:dead:beef::1"); AtHome(far) {
		t.Errorf("%v is at home", far)
	}
}
