package ownaddr

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
)

func interfaces(list string) (addrs []net.Addr) {
	for text := range strings.FieldsSeq(list) {
		ip, network, _ := net.ParseCIDR(text)
		addrs = append(addrs, &net.IPNet{IP: ip, Mask: network.Mask})
	}
	return addrs
}

func TestLinkNamesTheWidestAddresses(t *testing.T) {
	for own, want := range map[string]string{
		"127.0.0.1/8 ::1/128 fe80::1/64":                          "[127.0.0.1]",
		"127.0.0.1/8 192.168.1.5/24 fe80::1/64":                   "[192.168.1.5]",
		"172.17.0.1/16 2001:db8::5/64 fd00::1/64 198.51.100.7/24": "[198.51.100.7 2001:db8::5]",
		"10.0.0.3/8 10.0.0.2/8 10.0.0.1/8 2001:db8::5/64":         "[10.0.0.1 10.0.0.2 2001:db8::5]",
	} {
		if got := fmt.Sprint(widest(interfaces(own))); got != want {
			t.Errorf("%s: %s, want %s", own, got, want)
		}
	}
}

func TestAListenerOnEveryAddressIsNamedForOtherComputers(t *testing.T) {
	for _, c := range []struct{ bound, own, want string }{
		{"[::]:8080", "127.0.0.1/8 192.168.1.5/24", "192.168.1.5:8080"},
		{"0.0.0.0:8080", "172.17.0.1/16 172.18.0.1/16 192.168.1.5/24", "192.168.1.5:8080"},
		{"[::]:8080", "127.0.0.1/8 172.20.0.9/16 2001:db8::5/64", "172.20.0.9:8080"},
		{"[::]:8080", "127.0.0.1/8 2001:db8::5/64", "[2001:db8::5]:8080"},
		{"[::]:8080", "127.0.0.1/8", "127.0.0.1:8080"},
		{"127.0.0.1:8080", "192.168.1.5/24", "127.0.0.1:8080"},
		{"10.0.0.2:8080", "192.168.1.5/24 10.0.0.2/8", "10.0.0.2:8080"},
	} {
		bound := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.bound))
		if got := dialable(bound, interfaces(c.own)).String(); got != c.want {
			t.Errorf("%s on a machine with %s: %s, want %s", c.bound, c.own, got, c.want)
		}
	}
}
