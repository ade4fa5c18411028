package portmap

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"umbra/internal/base/lacking"
)

// The tests must never reach a real router. Each runs in a copy of the test
// process with a network namespace of its own, whose only link leads to a
// second namespace that holds the fake router and has no other link.
const (
	insideHouseEnv = "UMBRA_TEST_INSIDE_HOUSE"

	routerIP    = "192.168.77.1"
	laptopIP    = "192.168.77.2"
	neighbourIP = "192.168.77.3" // another device in the house, served from the router's namespace
)

// inHouse runs test with a fresh fake router as the default gateway.
func inHouse(t *testing.T, test func(t *testing.T, r *fakeRouter)) {
	if os.Getenv(insideHouseEnv) != "" {
		test(t, buildHouse(t))
		return
	}
	t.Parallel()
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = []string{insideHouseEnv + "=1"} // and so no proxy settings
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
	}
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		lacking.Skip(t, "this system gives no network namespace: %v", err)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func buildHouse(t *testing.T) *fakeRouter {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	routes, err := netlink.RouteList(nil, netlink.FAMILY_ALL)
	must(err)
	if len(routes) > 0 {
		t.Fatalf("refusing to run outside an empty namespace: it has routes %v", routes)
	}
	raise := func(name string, addrs ...string) {
		link, err := netlink.LinkByName(name)
		must(err)
		for _, text := range addrs {
			addr, err := netlink.ParseAddr(fmt.Sprint(text, "/24"))
			must(err)
			must(netlink.AddrAdd(link, addr))
		}
		must(netlink.LinkSetUp(link))
	}

	// Sockets stay in the namespace of the thread that opened them.
	runtime.LockOSThread()
	laptop, err := netns.Get()
	must(err)
	_, err = netns.New()
	must(err)
	must(netlink.LinkAdd(&netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "wifi", PeerNamespace: netlink.NsFd(laptop),
	}))
	raise("lan", routerIP, neighbourIP)
	router, err := startRouter()
	must(err)
	must(netns.Set(laptop))
	runtime.UnlockOSThread()

	raise("wifi", laptopIP)
	must(netlink.RouteAdd(&netlink.Route{Gw: net.ParseIP(routerIP)}))
	return router
}
