package lan

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/dns/dnsmessage"

	"umbra/internal/net/card"
	"umbra/internal/tuning"
)

func subnetsWith(addrs ...string) []netip.Prefix {
	var own []net.Addr
	for _, addr := range addrs {
		ip, subnet, _ := net.ParseCIDR(addr)
		own = append(own, &net.IPNet{IP: ip, Mask: subnet.Mask})
	}
	return subnetsAmong(own, netip.IPv6Unspecified())
}

func TestNeighboursInALocalIPv6PrefixAreOnTheLAN(t *testing.T) {
	subnets := subnetsWith("192.168.1.2/24", "fd5a:1c2e::a3f2:9c41:77e0:5bd1/64", "2001:db8:1:1:a3f2:9c41:77e0:5bd1/64", "fe80::1/64")
	for host, want := range map[string]bool{"192.168.1.3": true, "fd5a:1c2e::3": true, "2001:db8:1:1::3": true, "fd5a:1c2f::3": false, "fe80::3": false} {
		if got := slices.ContainsFunc(subnets, func(s netip.Prefix) bool { return s.Contains(netip.MustParseAddr(host)) }); got != want {
			t.Errorf("%s is on the LAN: got %v, want %v", host, got, want)
		}
	}
	if slices.ContainsFunc(subnets, func(s netip.Prefix) bool { return s.Addr().IsPrivate() && card.Unguessable(s.Addr()) }) {
		t.Error("a card could carry a private address out of the building")
	}
}

func TestAComputerWithoutIPv6SaysSoWithinAMeeting(t *testing.T) {
	if !lacksIPv6(subnetsWith("192.168.1.2/24", "fe80::1/64")) || lacksIPv6(subnetsWith("192.168.1.2/24", "fd5a::1/64")) {
		t.Error("only an address beyond the link counts as IPv6")
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), tuning.MeetTime)
		defer stop()
		sent := 0
		denyIPv6(ctx, "abc.local", func(message []byte) {
			var m dnsmessage.Message
			if err := m.Unpack(message); err != nil || !m.Response || len(m.Answers) != 1 {
				t.Fatalf("it sent %+v: %v", m, err)
			}
			record, body := m.Answers[0].Header, m.Answers[0].Body.(*dnsmessage.UnknownResource)
			if record.Name.String() != "abc.local." || record.Type != 47 || string(body.Data) != "\x03abc\x05local\x00\x00\x01\x40" {
				t.Errorf("it sent %+v with %q", record, body.Data)
			}
			sent++
		})
		if sent < 2 {
			t.Errorf("it said so %d times, and the browser may only just have begun to listen", sent)
		}
	})
}
