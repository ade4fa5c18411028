package fabric

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/lab/netmodel"
)

func (h testHost) ownAddr(ipv6 bool) netip.AddrPort {
	return netip.AddrPortFrom(h.line.Own(uint32(h.line.Address), ipv6).AddrPort().Addr(), 7000)
}

// arrivals returns the numbers of the 400 datagrams of sendTrains, in the order in which they come.
func arrivals(t *testing.T, h testHost) (numbers []uint16) {
	t.Helper()
	buf := make([]byte, 2000)
	h.SetReadDeadline(time.Now().Add(20 * time.Second))
	for range 400 {
		if _, err := h.Read(buf); err != nil {
			t.Fatalf("after %d datagrams: %v", len(numbers), err)
		}
		numbers = append(numbers, binary.BigEndian.Uint16(buf[1:]))
	}
	return numbers
}

func TestJitterReordersBothWays(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	a, b := addTestHost(t, sw, 1, func(l *Line) { l.Jitter = 30 * time.Millisecond }), addTestHost(t, sw, 2, nil)
	for _, pair := range [][2]testHost{{a, b}, {b, a}} {
		sendTrains(t, pair[0], pair[1].addr())
		got := arrivals(t, pair[1])
		if first := slices.DeleteFunc(got, func(n uint16) bool { return n >= 10 }); len(first) != 10 || slices.IsSorted(first) {
			t.Errorf("the datagrams of one send came as %v", first)
		}
	}
}

func TestAStallHoldsDatagramsBothWays(t *testing.T) {
	const stall = 700 * time.Millisecond
	for _, stalled := range []int{0, 1} {
		sw, start := testSwitch(t, 0, nil), time.Now()
		var hosts [2]testHost
		for i := range hosts {
			hosts[i] = addTestHost(t, sw, i+1, func(l *Line) {
				if i == stalled {
					l.Stalls.For = [2]time.Duration{stall, stall} // one stall follows another
				}
			})
		}
		expectPath(t, "through a stall", hosts[0], hosts[1], hosts[1].addr(), true)
		if took := time.Since(start); took < stall {
			t.Errorf("with host %d stalled, a datagram took %v", stalled, took)
		}
	}
}

func TestTheMTUDropsLargerPacketsBothWays(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	a, b := addTestHost(t, sw, 1, func(l *Line) { l.MTU = 1280 }), addTestHost(t, sw, 2, nil)
	for _, pair := range [][2]testHost{{a, b}, {b, a}} {
		for _, size := range []int{1252, 1253} {
			pair[0].WriteToUDPAddrPort(make([]byte, size), pair[1].addr())
			if _, got := pair[1].hears(size == 1252); got != (size == 1252) {
				t.Errorf("%d bytes: delivered is %v", size, got)
			}
		}
	}
}

func TestFamilies(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	old := addTestHost(t, sw, 1, nil)
	dual := addTestHost(t, sw, 2, func(l *Line) { l.Family = netmodel.Dual })
	only := addTestHost(t, sw, 3, func(l *Line) { l.Family, l.NAT = netmodel.IPv6, netmodel.ConeNAT })
	expectPath(t, "IPv4 to a dual host", old, dual, dual.addr(), true)
	expectPath(t, "IPv4 from a host without it", only, dual, dual.addr(), false)
	expectPath(t, "unasked through a firewall", dual, only, only.ownAddr(true), false)
	if from := expectPath(t, "IPv6 to a dual host", only, dual, dual.ownAddr(true), true); from != only.ownAddr(true) {
		t.Errorf("it came from %v", from)
	}
	sendTrains(t, dual, only.ownAddr(true))
	if got := arrivals(t, only); !slices.IsSorted(got) {
		t.Errorf("the replies came as %v", got)
	}
	moved := only.line
	moved.Address = moved.Address.Next()
	if err := only.SetLine(moved); err != nil {
		t.Fatal(err)
	}
	if from := expectPath(t, "from a new address", only, dual, dual.ownAddr(true), true); from != only.ownAddr(true) {
		t.Errorf("it came from %v", from)
	}
}

func TestSharedLinesAndAddresses(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	var hosts [3]testHost // the first two are on one line
	var outer [3]netip.AddrPort
	far := addTestHost(t, sw, 9, nil)
	for i := range hosts {
		hosts[i] = addTestHost(t, sw, i+1, func(l *Line) {
			l.Address, l.UploadMbps, l.Sharing = AddressOf(1, 0), 10, netmodel.Sharing{PerAddress: 4, PerLine: 2, Member: uint16(i)}
		})
		if outer[i] = expectPath(t, "out", hosts[i], far, far.addr(), true); outer[i].Addr() != AddressOf(1, 0).IP() {
			t.Errorf("host %d is seen at %v", i, outer[i])
		}
		expectPath(t, "a reply", far, hosts[i], outer[i], true)
	}
	uplinkCarried := func() (bytes int64) {
		traffic, _ := sw.Read()
		for _, tr := range traffic {
			bytes += tr.Sent[Control] + tr.Sent[Stream] + tr.Sent[Archive]
		}
		return bytes
	}
	uplinkCarried()
	private := expectPath(t, "over the LAN", hosts[0], hosts[1], hosts[1].ownAddr(false), true)
	public := expectPath(t, "through the router", hosts[0], hosts[1], outer[1], true)
	if bytes := uplinkCarried(); bytes != 0 || private != hosts[0].ownAddr(false) || !private.Addr().IsPrivate() || public != outer[0] {
		t.Errorf("a housemate was seen at %v and %v, and the uplink carried %d bytes", private, public, bytes)
	}
	if expectPath(t, "to another line", hosts[0], hosts[2], outer[2], true); uplinkCarried() == 0 {
		t.Error("a datagram to another line at the same address stayed off the uplink")
	}

	start := time.Now()
	sendTrains(t, hosts[0], far.addr())
	sendTrains(t, hosts[1], far.addr())
	arrivals(t, far)
	if arrivals(t, far); time.Since(start) < 800*time.Millisecond {
		t.Errorf("one line carried 800 ms of data in %v", time.Since(start))
	}
}

func TestAHiddenHostHearsOnlyServersThatItHasWrittenTo(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	with := func(id int, role netmodel.Role) testHost {
		return addTestHost(t, sw, id, func(l *Line) { l.Role = role })
	}
	origin, backup, server, viewer := with(1, netmodel.Hidden), with(2, netmodel.Hidden), with(3, netmodel.Server), with(4, netmodel.Public)
	expectPath(t, "a server, unasked", server, origin, origin.addr(), false)
	expectPath(t, "to a server", origin, server, server.addr(), true)
	expectPath(t, "its answer", server, origin, origin.addr(), true)
	for _, other := range []testHost{backup, viewer} {
		expectPath(t, "to another", origin, other, other.addr(), false)
		expectPath(t, "from another", other, origin, origin.addr(), false)
	}
	expectPath(t, "a viewer to a server", viewer, server, server.addr(), true)
	traffic, _ := sw.Read()
	if i := slices.IndexFunc(traffic, func(t Traffic) bool { return t.Host == 1 }); !slices.Contains(traffic[i].Strangers, 4) || slices.Contains(traffic[i].Strangers, 3) {
		t.Errorf("the strangers are %v", traffic[i].Strangers)
	}
}
