package socket

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"umbra/internal/base/lacking"
)

// isolate moves the test's goroutine to a network that has only loopback, so
// that it can listen on every address. The thread ends with the test.
func isolate(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		lacking.Skip(t, "a network namespace needs root: %v", err)
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
		t.Fatal(err)
	}
}

func TestOneSocketAnswersBothFamiliesFromTheAddressAsked(t *testing.T) {
	isolate(t)
	server, asked := serve(t, ":0")
	// Left to itself, the system would answer 127.0.0.9 from 127.0.0.1.
	for own, theirs := range map[string]string{"127.0.0.1:0": "127.0.0.9", "[::1]:0": "::1"} {
		client, answered := serve(t, own)
		target := netip.AddrPortFrom(netip.MustParseAddr(theirs), server.Addr().Port())
		client.Queue(Path{Remote: target}, 1)
		client.Flush()
		question := <-asked
		server.Queue(question.Path, 1)
		server.Queue(question.Path, 1)
		server.Flush()
		if first, second := <-answered, <-answered; question.Remote != client.Addr() || first.Remote != target || second.Remote != target {
			t.Errorf("%v asked %v, which saw %v and answered from %v", client.Addr(), target, question.Remote, first.Remote)
		}

		// The host's address changes under a lane that still names the old one.
		question.Local = netip.MustParseAddr("2001:db8::1")
		server.Queue(question.Path, 1)
		server.Flush()
		<-answered
	}
}

func TestRepliesKeepTheirAddressWhereTheKernelRefusesTrains(t *testing.T) {
	isolate(t)
	server, asked := serve(t, ":0")
	raw, _ := server.conn.SyscallConn()
	raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) }) // trains need checksums
	client, answered := serve(t, "127.0.0.1:0")
	target := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), server.Addr().Port())
	client.Write(Path{Remote: target}, []byte{1})
	path := (<-asked).Path
	server.Queue(path, 1)
	server.Queue(path, 1)
	server.Flush()
	server.Write(path, []byte{1})
	for range 3 {
		if from := (<-answered).Remote; from != target {
			t.Errorf("%v answered from %v", target, from)
		}
	}
}

func TestAHostWithoutIPv4ReachesItThroughNAT64(t *testing.T) {
	isolate(t)
	peer, translated := netip.MustParseAddr("192.0.2.33"), netip.MustParseAddr("64:ff9b::192.0.2.33")
	lo, _ := netlink.LinkByName("lo")
	if err := netlink.AddrAdd(lo, &netlink.Addr{IPNet: &net.IPNet{IP: translated.AsSlice(), Mask: net.CIDRMask(128, 128)}, Flags: unix.IFA_F_NODAD}); err != nil {
		lacking.Skip(t, "this machine has no IPv6: %v", err)
	}
	translator, asked := serve(t, netip.AddrPortFrom(translated, 0).String())
	client, answered := serve(t, ":0")
	client.nat64.LookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("64:ff9b::192.0.0.170")}, nil
	}
	target := netip.AddrPortFrom(peer, translator.Addr().Port())
	for try := 0; len(asked) == 0; try++ {
		if try == 1000 {
			t.Fatal("nothing reached the translator:", client.SendFailure())
		}
		client.Queue(Path{Remote: target}, 1)
		client.Flush()
		time.Sleep(10 * time.Millisecond)
	}
	translator.Write((<-asked).Path, []byte{1})
	if from := (<-answered).Remote; from != target {
		t.Errorf("the answer came from %v", from)
	}
}

func TestADatagramThatIsTooLargeForItsPathIsNotFragmented(t *testing.T) {
	isolate(t)
	lo, _ := netlink.LinkByName("lo")
	if err := netlink.LinkSetMTU(lo, 1280); err != nil {
		t.Fatal(err)
	}
	client, _ := serve(t, ":0")
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		server, got := serve(t, addr)
		client.Queue(Path{Remote: server.Addr()}, 1432)
		client.Queue(Path{Remote: server.Addr()}, 1200)
		client.Flush()
		if d := <-got; len(d.Data) != 1200 {
			t.Errorf("%d bytes reached %s", len(d.Data), addr)
		}
	}
}
