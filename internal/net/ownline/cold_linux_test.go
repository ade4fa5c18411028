package ownline

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"umbra/internal/base/lacking"
)

// The test runs itself again in a network of its own, because /proc/net shows that of the whole process.
func TestALineIsNamedBeforeAnythingHasGoneToItsRouter(t *testing.T) {
	const inside = "OWNLINE_TEST_INSIDE"
	if os.Getenv(inside) == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if out, err := again.CombinedOutput(); again.ProcessState == nil {
			lacking.Skip(t, "a network namespace needs root: %v", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	plug := func(name, address string) netlink.Link {
		link, err := netlink.LinkByName(name)
		must(err)
		addr, _ := netlink.ParseAddr(address)
		must(netlink.AddrAdd(link, addr))
		must(netlink.LinkSetUp(link))
		return link
	}
	runtime.LockOSThread()
	home, err := netns.Get()
	must(err)
	_, err = netns.New() // the router's
	must(err)
	must(netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "eth0", PeerNamespace: netlink.NsFd(home)}))
	router := plug("lan", "192.168.1.1/24")
	must(netns.Set(home))
	plug("eth0", "192.168.1.2/24")
	must(netlink.RouteAdd(&netlink.Route{Gw: net.IPv4(192, 168, 1, 1)}))

	salt := []byte("eclipse")
	if got, want := Name(salt, []netip.AddrPort{netip.MustParseAddrPort("203.0.113.1:7400")}), hash(salt, router.Attrs().HardwareAddr); got != want {
		t.Errorf("the line is named %d, not %d", got, want)
	}
}
