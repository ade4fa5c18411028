//go:build !plainudp

package socket

import (
	"net/netip"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// isolate moves the test's goroutine to a network that has only loopback, so
// that it can listen on every address. The thread ends with the test.
func isolate(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("SKIPPED: a network namespace needs root:", err)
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
