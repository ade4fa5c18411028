package fabric

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"umbra/internal/base/lacking"
	"umbra/lab/netmodel"
)

// TestMain runs the tests isolated where the machine allows it.
func TestMain(m *testing.M) {
	var err error
	if Isolated() {
		err = Settle()
	} else if Usable() == nil {
		var code int
		if code, err = Isolate(context.Background(), false); err == nil {
			os.Exit(code)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

var testStart = time.Now()

func testSwitch(t *testing.T, machine int, tunnel *Tunnel) *Switch {
	if !Isolated() {
		lacking.Skip(t, "%v", Usable())
	}
	sw, err := NewSwitch(Config{
		Now: func() time.Duration { return time.Since(testStart) }, Shards: 2, Machine: machine, Tunnel: tunnel,
		KindOf: func(first byte) Kind { return Kind(first) % kinds },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sw.Close)
	return sw
}

type testHost struct {
	*Host
	*net.UDPConn
}

func addTestHost(t *testing.T, sw *Switch, id int, change func(*Line)) testHost {
	l := Line{
		Host: id, Address: AddressOf(id, sw.machine), UploadMbps: 100, DownloadMbps: 100,
		Quality: netmodel.Quality{Queue: time.Second, RTT: 40 * time.Millisecond},
	}
	if change != nil {
		change(&l)
	}
	h, err := sw.AddHost(l)
	if err != nil {
		t.Fatal(err)
	}
	th, network := testHost{Host: h}, "udp"
	if l.Family == netmodel.IPv4 {
		network = "udp4"
	}
	err = h.Do(func() (err error) {
		th.UDPConn, err = net.ListenUDP(network, &net.UDPAddr{Port: 7000})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	th.SetReadBuffer(4 << 20)
	t.Cleanup(func() { th.UDPConn.Close(); h.Close() })
	return th
}

func (h testHost) addr() netip.AddrPort { return netip.AddrPortFrom(h.line.Address.IP(), 7000) }

// hears returns the sender of the next datagram. Waits for one that should
// come are long, so that a busy machine cannot fail a test.
func (h testHost) hears(expected bool) (netip.AddrPort, bool) {
	wait := 300 * time.Millisecond
	if expected {
		wait = 10 * time.Second
	}
	h.SetReadDeadline(time.Now().Add(wait))
	_, from, err := h.ReadFromUDPAddrPort(make([]byte, 2000))
	return from, err == nil
}

func expectPath(t *testing.T, what string, from, to testHost, addr netip.AddrPort, want bool) netip.AddrPort {
	t.Helper()
	from.WriteToUDPAddrPort([]byte("hello"), addr)
	sender, got := to.hears(want)
	if got != want {
		t.Fatalf("%s: delivered is %v", what, got)
	}
	return sender
}

// sendTrains sends 400 numbered datagrams of 1,222 bytes, ten to a system call.
func sendTrains(t *testing.T, from testHost, to netip.AddrPort) {
	raw, _ := from.SyscallConn()
	raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 1222) })
	for train := range 40 {
		var payload []byte
		for i := range 10 {
			payload = append(payload, numbered(train*10+i)...)
		}
		if _, err := from.WriteToUDPAddrPort(payload, to); err != nil {
			t.Fatal(err)
		}
	}
}

func numbered(i int) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{byte(Stream)}, uint16(i)), bytes.Repeat([]byte{byte(i)}, 1219)...)
}

func expectShapedTrains(t *testing.T, a, b testHost, delay time.Duration) {
	start := time.Now()
	sendTrains(t, a, b.addr())
	buf := make([]byte, 2000)
	b.SetReadDeadline(start.Add(20 * time.Second))
	for i := range 400 {
		n, from, err := b.ReadFromUDPAddrPort(buf)
		if err != nil || from != a.addr() || !bytes.Equal(buf[:n], numbered(i)) {
			t.Fatalf("datagram %d: %d bytes from %v, %v", i, n, from, err)
		}
		if took, least := time.Since(start), delay+time.Duration(i+1)*time.Millisecond; took < least {
			t.Fatalf("datagram %d came after %v, before the %v that the line needs", i, took, least)
		}
	}
}

func tenMbps(l *Line) { l.UploadMbps = 10 } // 1 ms for each numbered datagram

func TestShapesDelaysAndCounts(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	a, b := addTestHost(t, sw, 1, tenMbps), addTestHost(t, sw, 2, nil)
	expectShapedTrains(t, a, b, 20*time.Millisecond)
	traffic, load := sw.Read()
	for _, tr := range traffic {
		if got := tr.Sent[Stream] + tr.StreamFrom[1]; got != 400*1250 {
			t.Errorf("host %d counted %+v", tr.Host, tr)
		}
	}
	if len(traffic) != 2 || load.Datagrams != 400 {
		t.Errorf("%d hosts, %d datagrams", len(traffic), load.Datagrams)
	}
}

func TestLosesSingleDatagramsOfASend(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	a, b := addTestHost(t, sw, 1, func(l *Line) { l.Loss = 0.3 }), addTestHost(t, sw, 2, func(l *Line) { l.Loss = 0.1 })
	sendTrains(t, a, b.addr())
	got := 0
	for _, ok := b.hears(true); ok; _, ok = b.hears(got < 300) {
		got++
	}
	if got < 300 || got > 340 || got%10 == 0 {
		t.Errorf("%d of 400 arrived", got)
	}
}

func TestFaultsCutTheRightPaths(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	a, b := addTestHost(t, sw, 1, nil), addTestHost(t, sw, 2, nil)
	healthy, first := a.line, a.addr()
	set := func(change func(*Line)) {
		l := healthy
		change(&l)
		if err := a.SetLine(l); err != nil {
			t.Fatal(err)
		}
	}
	set(func(l *Line) { l.Reach.Mute = true })
	expectPath(t, "from a mute host", a, b, b.addr(), false)
	expectPath(t, "to a mute host", b, a, a.addr(), true)
	set(func(l *Line) { l.Reach.Sides = 1 })
	expectPath(t, "out of a partition", a, b, b.addr(), false)
	expectPath(t, "into a partition", b, a, a.addr(), false)
	set(func(l *Line) { l.Address = l.Address.Next() })
	expectPath(t, "to the old address", b, a, first, false)
	expectPath(t, "to the new address", b, a, a.addr(), true)
	if from := expectPath(t, "from the new address", a, b, b.addr(), true); from != a.addr() || from == first {
		t.Errorf("it came from %v", from)
	}
}

func TestHolePunching(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	home := func(l *Line) { l.NAT = netmodel.ConeNAT }
	open, a, b := addTestHost(t, sw, 1, nil), addTestHost(t, sw, 2, home), addTestHost(t, sw, 3, home)
	expectPath(t, "unasked", open, a, a.addr(), false)
	outerA := expectPath(t, "a to the open host", a, open, open.addr(), true)
	outerB := expectPath(t, "b to the open host", b, open, open.addr(), true)
	expectPath(t, "a reply", open, a, outerA, true)
	expectPath(t, "the first punch", a, b, outerB, false)
	expectPath(t, "the second punch", b, a, outerA, true)
	expectPath(t, "through the hole", a, b, outerB, true)
}

func TestTunnelKeepsTheShape(t *testing.T) {
	carrier := addTestHost(t, testSwitch(t, 0, nil), 9, nil) // lends its loopback device
	var conns [2]*net.UDPConn
	var machines []Far
	for i := range conns {
		err := carrier.Do(func() (err error) {
			conns[i], err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		defer conns[i].Close()
		conns[i].SetReadBuffer(4 << 20)
		machines = append(machines, Far{conns[i].LocalAddr().(*net.UDPAddr).AddrPort(), 30 * time.Millisecond})
	}
	a := addTestHost(t, testSwitch(t, 0, NewTunnel(conns[0], machines)), 1, tenMbps)
	b := addTestHost(t, testSwitch(t, 1, NewTunnel(conns[1], machines)), 2, nil)
	expectShapedTrains(t, a, b, 50*time.Millisecond)
}
