package lan

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"

	"umbra/internal/base/wait"
)

// A browser that has IPv6 asks for both kinds of address, and waits 3 s for an answer that does not come. That is longer than a
// meeting lasts. So a computer without IPv6 says that its name has no such address, as RFC 6762, 6.1, has it. The library cannot.

// denyEvery is as often as RFC 6762 lets a record be multicast.
const denyEvery = time.Second

var multicastGroup = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}

func lacksIPv6(subnets []netip.Prefix) bool {
	return !slices.ContainsFunc(subnets, func(p netip.Prefix) bool { return p.Addr().Is6() })
}

// denyIPv6 repeats that the name has only an IPv4 address, until ctx ends.
func denyIPv6(ctx context.Context, name string, send func([]byte)) {
	message, err := onlyIPv4(name)
	for more := err == nil; more; more = wait.For(ctx, denyEvery) {
		send(message)
	}
}

// onlyIPv4 returns a response with an NSEC record, which lists A as the name's only type.
func onlyIPv4(name string) ([]byte, error) {
	const typeNSEC, cacheFlush, seconds = 47, 1 << 15, 120
	owner, err := dnsmessage.NewName(name + ".")
	if err != nil {
		return nil, err
	}
	var data []byte
	for label := range strings.SplitSeq(owner.String(), ".") { // the "next" name is the record's own
		data = append(append(data, byte(len(label))), label...)
	}
	data = append(data, 0, 1, 0x80>>dnsmessage.TypeA) // the bitmap of block 0, one byte long
	return (&dnsmessage.Message{
		Header: dnsmessage.Header{Response: true, Authoritative: true},
		Answers: []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: owner, Class: dnsmessage.ClassINET | cacheFlush, TTL: seconds},
			Body:   &dnsmessage.UnknownResource{Type: typeNSEC, Data: data},
		}},
	}).Pack()
}

// sendOn multicasts a message on one interface. If that fails, the browser only waits as it would have.
func sendOn(socket *ipv4.PacketConn, device net.Interface, message []byte) {
	socket.WriteTo(message, &ipv4.ControlMessage{IfIndex: device.Index}, multicastGroup)
}
