package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

// Each keeper has an address of its own on loopback, and the kernel's firewall stands in for its router.
const behindRouter, routersPort = "127.0.0.4", "7400"

// What a router remembers of a datagram that leaves, and what it then looks for in one that arrives.
var (
	byAddress = router{"ipv4_addr . inet_service", "ip daddr . udp sport", "ip saddr . udp dport"}
	byPort    = router{"ipv4_addr . inet_service . inet_service", "ip daddr . udp sport . udp dport", "ip saddr . udp dport . udp sport"}
	allPorts  = router{"ipv4_addr", "ip daddr", "ip saddr"}
	fullCone  = router{"inet_service", "udp sport", "udp dport"}
)

type router struct{ memory, leaving, arriving string }

func (r router) install(t *testing.T) {
	shell(t, `nft "table ip router { set written { type %s; flags dynamic; }
		chain leave { type filter hook output priority 0; ip saddr %[4]s add @written { %[2]s }; }
		chain arrive { type filter hook input priority 0; ip daddr %[4]s %[3]s @written accept; ip daddr %[4]s drop; }; }"`,
		r.memory, r.leaving, r.arriving, behindRouter)
}

func forwardPort(t *testing.T) {
	shell(t, "nft insert rule ip router arrive udp dport %s accept", routersPort)
}

// withKeeperBehindRouter starts two open keepers and then a third, which therefore writes first to everybody.
func withKeeperBehindRouter(t *testing.T) (origin, third *node, open []*node) {
	origin = startOrigin(t)
	for _, address := range []string{"127.0.0.2:0", "127.0.0.3:0"} {
		open = append(open, startKeeper(t, origin.Link, "--listen", address))
	}
	eventually(t, "the open keepers to count", func() bool { return takersAt(origin).Hosts == 2 })
	return origin, startKeeper(t, origin.Link, "--listen", behindRouter+":"+routersPort), open
}

func takersAt(origin *node) struct{ Hosts, Unreachable int } {
	var s struct {
		Archive struct {
			Origin struct {
				Takers struct{ Hosts, Unreachable int }
			}
		}
	}
	origin.getJSON("/status", &s)
	return s.Archive.Origin.Takers
}

func TestAKeeperWhoseRouterFiltersByAddressCountsOnlyOnceAStrangerHasReachedIt(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	byAddress.install(t)
	origin, third, _ := withKeeperBehindRouter(t)
	station, frame := filepath.Join(t.TempDir(), "station"), filepath.Join(t.TempDir(), "frame")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "west", "--out", station).Run())
	writeOld(t, frame, []byte("corona"))
	eventually(t, "the origin to judge the third keeper", func() bool {
		takers := takersAt(origin)
		if takers.Hosts > 2 {
			t.Fatal("a keeper that keeps strangers out counts as a host")
		}
		return takers.Unreachable == 1
	})
	eventually(t, "the keeper to say why", func() bool { return third.warns("keeper-filtered") })

	// Nothing but a stranger's datagram can tell a forwarded port from one that the router has opened by itself.
	forwardPort(t)
	add := start(t, umbra(t, "archive", "add", "--json", "--station", station, "--listen", "127.0.0.5:0", frame))
	eventually(t, "a new station to prove the port, and add its file", func() bool { return strings.Contains(add.stdout.String(), `"archived"`) })
	eventually(t, "the warning to go", func() bool { return !third.warns("keeper-filtered") })
}

// Such a firewall passes every test that the keeper can make by itself.
func TestAStationFindsOutAFirewallThatOpensAllPortsToAnAddress(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	allPorts.install(t)
	origin, third, _ := withKeeperBehindRouter(t)
	station, frame := filepath.Join(t.TempDir(), "station"), filepath.Join(t.TempDir(), "frame")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "west", "--out", station).Run())
	writeOld(t, frame, []byte("corona"))
	eventually(t, "the third keeper to pass for open", func() bool { return takersAt(origin).Hosts == 3 })
	add := start(t, umbra(t, "archive", "add", "--json", "--station", station, "--listen", "127.0.0.6:0", frame))
	archived := func() bool { return strings.Contains(add.stdout.String(), `"archived"`) }
	eventually(t, "the keeper's warning", func() bool { return archived() || third.warns("keeper-filtered") })
	if archived() {
		t.Fatal("the file is called archived, though strangers can reach only two hosts")
	}
	startKeeper(t, origin.Link, "--listen", "127.0.0.5:0")
	eventually(t, "the file to be archived on a fourth", archived)
}

func TestAKeeperWhoseNewRouterFiltersByAddressServesAndIsNoneOfTheCopies(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin, third, open := withKeeperBehindRouter(t)
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte("corona"))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	third.kill()
	byAddress.install(t)
	third.startAgain("--listen", behindRouter+":7401")
	eventually(t, "the origin to stop counting the keeper", func() bool { return takersAt(origin).Unreachable == 1 })
	archiveCommand(t, 1, "verify", origin.Link, "east/frame")
	open = append(open, startKeeper(t, origin.Link, "--listen", "127.0.0.5:0"))
	eventually(t, "a third copy elsewhere", func() bool { return umbra(t, "archive", "verify", origin.Link, "east/frame").Run() == nil })
	for _, k := range open {
		k.kill()
	}
	archiveCommand(t, 0, "get", origin.Link, "east/frame", "--listen", "127.0.0.6:0", "--out", t.TempDir())
}

// The first keeper has only the origin to call it, and that is no stranger.
func TestAFirstKeeperWithAForwardedPortCountsWithoutAStranger(t *testing.T) {
	t.Parallel()
	for name, remembers := range map[string]bool{"a router": true, "a firewall with no memory": false} {
		t.Run(name, func(t *testing.T) {
			if !inOwnNetworkWithNAT(t) {
				return
			}
			byPort.install(t)
			if forwardPort(t); !remembers {
				shell(t, "nft flush chain ip router leave")
			}
			origin := startOrigin(t)
			startKeeper(t, origin.Link, "--listen", behindRouter+":"+routersPort)
			eventually(t, "the keeper to count", func() bool { return takersAt(origin).Hosts == 1 })
		})
	}
}

func TestAKeeperBehindAFullConeCounts(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	fullCone.install(t)
	origin, _, _ := withKeeperBehindRouter(t)
	eventually(t, "three hosts", func() bool { return takersAt(origin).Hosts == 3 })
}

// Its last record has no mark, as one of an earlier release has none. With only the origin to call it, a filter and a full cone look the same.
func TestAKeeperWhoseRouterWasNeverTriedIsNotTrustedForLackOfASecondCaller(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin := startOrigin(t)
	k := startKeeper(t, origin.Link, "--listen", behindRouter+":"+routersPort)
	eventually(t, "the keeper to count", func() bool { return takersAt(origin).Hosts == 1 })
	k.stop()
	byAddress.install(t)
	k.startAgain()
	eventually(t, "the origin to stop counting it", func() bool { return takersAt(origin).Unreachable == 1 })
}

// With three other keepers, all who test it are known by their IPv4 addresses.
func TestAKeeperThatIsOpenOnlyInIPv6CountsAmongKeepersWithBothFamilies(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin, _, _ := inBothFamilies(t, ":0")
	shell(t, `nft "table ip carrier { chain arrive { type filter hook input priority 0; udp dport %s ct state new drop; }; }"`, routersPort)
	k := startKeeper(t, origin.Link, "--listen", ":"+routersPort)
	eventually(t, "four hosts", func() bool { return takersAt(origin).Hosts == 4 && k.keeping().Keepers == 4 })
	k.stop()
	k = k.startAgain()
	eventually(t, "the keeper to pass its test again", func() bool { return k.keeping().Keeper.Reachable })
}
