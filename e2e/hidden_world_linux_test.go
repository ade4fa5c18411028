package e2e

// The network of the tests of a hidden origin: sites behind symmetric NATs, an internet with an address for each peer, and a capture of all of it.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"umbra/internal/app/shelter"
	"umbra/internal/net/forward"
	"umbra/internal/net/wire"
)

// hideout is an origin's site. Its carrier gives each flow a random port, and lets nothing in unasked. The test reaches its console by a cable of its own.
type hideout struct {
	t             *testing.T
	number        int
	carrier, site outpost
}

// originNetworks are the sites' public ones, less the gateways at their start.
var originNetworks = []netip.Prefix{netip.MustParsePrefix("203.0.113.8/29"), netip.MustParsePrefix("203.0.113.24/29")}

func newHideout(t *testing.T, number int) *hideout {
	network := func() outpost {
		holder := start(t, exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up; echo ready; exec sleep 900"))
		eventually(t, "a network", func() bool { return holder.stdout.String() != "" })
		return outpost{holder}
	}
	h := &hideout{t, number, network(), network()}
	shell(t, `ip link add line%[1]d type veth peer name outside netns %[2]d; ip addr add 203.0.113.%[4]d/28 dev line%[1]d; ip link set line%[1]d up
		ip link add cable%[1]d type veth peer name cable netns %[3]d; ip addr add 10.213.%[1]d.1/24 dev cable%[1]d; ip link set cable%[1]d up
		ip link add inside netns %[2]d type veth peer name modem netns %[3]d
		nsenter -t %[3]d -n sh -ec 'ip addr add 100.64.0.2/24 dev modem; ip link set modem up; ip route add default via 100.64.0.1
			ip addr add 10.213.%[1]d.2/24 dev cable; ip link set cable up'
		nsenter -t %[2]d -n sh -ec 'ip addr add 100.64.0.1/24 dev inside; ip link set inside up; ip link set outside up; echo 1 >/proc/sys/net/ipv4/ip_forward
			nft "add table ip line; add chain ip line out { type nat hook postrouting priority 100; }; add rule ip line out oifname outside masquerade fully-random"'`,
		number, h.carrier.holder.cmd.Process.Pid, h.site.holder.cmd.Process.Pid, 16*number+1)
	h.moveTo(0)
	return h
}

func (h *hideout) address(turn int) netip.Addr {
	return netip.AddrFrom4([4]byte{203, 0, 113, byte(16*h.number + 9 + turn)})
}

// moveTo gives the site another public address, and forgets its flows.
func (h *hideout) moveTo(turn int) {
	shell(h.t, "nsenter -t %d -n sh -ec 'ip addr flush dev outside; ip addr add %v/28 dev outside; ip route add default via 203.0.113.%d'",
		h.carrier.holder.cmd.Process.Pid, h.address(turn), 16*h.number+1)
}

func (h *hideout) startOrigin(args ...string) *node {
	own := []string{"--listen", ":7400", "--http", fmt.Sprintf("10.213.%d.2:7480", h.number)}
	return startNode(h.t, h.site.at(nodeCommand(h.t, "origin", append(own, args...)...)))
}

// publicHost gives the internet one more address. The first shelterHosts are for servers with the pass.
func publicHost(t *testing.T, host int) string {
	shell(t, "ip addr replace 198.51.100.%d/32 dev lo", host)
	return fmt.Sprintf("198.51.100.%d", host)
}

const shelterHosts = 9

func publicPort(t *testing.T, host int) string { return publicHost(t, host) + ":7400" }

// serverFlags names the first servers.
func serverFlags(t *testing.T, count int) (flags []string) {
	for host := range count {
		flags = append(flags, "--server", publicHost(t, 1+host))
	}
	return flags
}

func startServers(t *testing.T, origin *node, count int) (servers []*node) {
	for host := range count {
		servers = append(servers, startRelay(t, origin.Link, fmt.Sprint("server-", 1+host), "--pass", origin.serverPass(), "--listen", publicPort(t, 1+host)))
	}
	return servers
}

func (n *node) shelter() shelter.Status {
	var s struct{ Shelter shelter.Status }
	n.getJSON("/status", &s)
	return s.Shelter
}

func (n *node) waitForwarding(servers int) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint(servers, " servers to forward"), func() bool { return n.shelter().Forwarding == servers })
}

// capture sees every IPv4 packet of the internet.
type capture struct {
	mu       sync.Mutex
	leaks    map[string]bool
	down, up int // the bytes to and from the origins
	plain    int // the unencrypted datagrams between others
}

func startCapture(t *testing.T) *capture {
	const allProtocols = unix.ETH_P_ALL << 8 // in network order
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, allProtocols)
	must(t, err)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 32<<20) // the system may grant less
	packets, c := os.NewFile(uintptr(fd), "capture"), &capture{leaks: map[string]bool{}}
	t.Cleanup(func() { packets.Close() })
	go func() {
		for packet := make([]byte, 1<<16); ; {
			size, err := packets.Read(packet)
			if err != nil {
				return
			}
			c.see(packet[:size])
		}
	}()
	return c
}

func isOrigins(addr netip.Addr) bool {
	return slices.ContainsFunc(originNetworks, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// namesAnOrigin looks for the sites' addresses, as bytes and as text.
func namesAnOrigin(data []byte) bool {
	for _, addr := range []string{"203.0.113.9", "203.0.113.10", "203.0.113.25", "100.64.0.2"} {
		if bytes.Contains(data, []byte(addr)) || bytes.Contains(data, netip.MustParseAddr(addr).AsSlice()) {
			return true
		}
	}
	return false
}

func (c *capture) see(packet []byte) {
	const ipHeader, udpHeader, firstOfDTLS = 20, 8, 20
	if len(packet) <= ipHeader+udpHeader || packet[0] != 0x45 || packet[9] != unix.IPPROTO_UDP && packet[9] != unix.IPPROTO_TCP {
		return
	}
	end := func(addr, port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[addr:])), binary.BigEndian.Uint16(packet[port:]))
	}
	from, to, payload := end(12, ipHeader), end(16, ipHeader+2), packet[ipHeader+udpHeader:]
	isServer := func(a netip.AddrPort) bool {
		ip := a.Addr().As4()
		return ip[0] == 198 && ip[3] <= shelterHosts && a.Port() >= wire.UsualPort && a.Port() <= forward.Backup.Port(wire.UsualPort)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case isOrigins(from.Addr()) && isServer(to):
		c.up += len(packet)
	case isOrigins(to.Addr()) && isServer(from):
		c.down += len(packet)
	case isOrigins(from.Addr()) || isOrigins(to.Addr()):
		c.leaks[fmt.Sprintf("%v wrote to %v", from, to)] = true
	case packet[9] == unix.IPPROTO_UDP && (payload[0] < firstOfDTLS || wire.IsAsk(payload[0]) || wire.IsWelcome(payload[0])):
		if c.plain++; namesAnOrigin(payload) {
			c.leaks[fmt.Sprintf("%v told %v, in a datagram of kind %d", from, to, payload[0])] = true
		}
	}
}

func (c *capture) bytes() (down, up int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.down, c.up
}

func (c *capture) expectNoLeak(t *testing.T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.leaks) > 0 || c.up == 0 || c.down == 0 || c.plain == 0 {
		t.Errorf("the capture has %d and %d bytes of the origins', and %d plain datagrams of others. Leaks: %v", c.up, c.down, c.plain, c.leaks)
	}
}

// expectIgnorant searches what a peer prints, serves and stores for an origin's address. That covers what it was told in encrypted messages.
func expectIgnorant(t *testing.T, n *node) {
	t.Helper()
	said := map[string][]byte{"its output": []byte(n.stdout.String() + n.stderr.String())}
	for _, path := range []string{"/status", "/metrics", "/archive/items"} {
		if response, err := http.Get(n.HTTP + path); err == nil {
			var body bytes.Buffer
			body.ReadFrom(response.Body)
			response.Body.Close()
			said[path] = body.Bytes()
		}
	}
	const largestRecord = 20 << 10 // the larger files are video, in which any four bytes may turn up
	must(t, filepath.WalkDir(n.data, func(path string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(path); err == nil && (len(data) < largestRecord || strings.Contains(path, "catalogue")) {
			said[path] = data
		}
		return nil
	}))
	for where, data := range said {
		if namesAnOrigin(data) {
			t.Errorf("the peer at %s has an origin's address in %s", n.Listen, where)
		}
	}
}
