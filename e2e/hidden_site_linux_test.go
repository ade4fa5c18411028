package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"umbra/internal/net/invite"
	"umbra/lab/knownbug"
)

// keepersNamedBy returns the addresses in a keeper's archive link, which are those of the keepers that it counts.
func keepersNamedBy(keeper *node) (addrs []string) {
	var s struct{ Archive struct{ Link string } }
	keeper.getJSON("/status", &s)
	link, _ := invite.Parse(s.Archive.Link)
	for _, a := range link.Keepers {
		addrs = append(addrs, a.String())
	}
	slices.Sort(addrs)
	return addrs
}

// hiddenOriginWithKeeperAtSite returns once the origin has seen that keeper, and every keeper counts only the three others.
func hiddenOriginWithKeeperAtSite(t *testing.T) (origin, atSite *node) {
	origin = startOrigin(t, append(serverFlags(t, 1), "--listen", publicPort(t, 10))...)
	startServers(t, origin, 1)
	origin.waitForwarding(1)
	keepers := startKeepersInPublic(t, origin.Link)
	atSite = startKeeper(t, origin.Link, "--listen", publicHost(t, 10)+":7500")
	eventually(t, "the origin to know all four keepers", func() bool {
		var s struct {
			Archive struct {
				Origin struct {
					Takers struct {
						Hosts    int
						SameHost int `json:"same_host"`
					}
				}
			}
		}
		origin.getJSON("/status", &s)
		return s.Archive.Origin.Takers.Hosts == 3 && s.Archive.Origin.Takers.SameHost == 1
	})
	for _, k := range slices.Concat([]*node{atSite}, keepers) {
		eventually(t, "a keeper to count only the three elsewhere", func() bool {
			return slices.Equal(keepersNamedBy(k), []string{keepers[0].Listen, keepers[1].Listen, keepers[2].Listen})
		})
	}
	return origin, atSite
}

func TestAKeeperAtAHiddenOriginsSiteCountsOnlyOnceTheOriginHasLeft(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin, atSite := hiddenOriginWithKeeperAtSite(t)
	origin.stop()
	origin.startAgain("--listen", publicPort(t, 11))
	eventually(t, "the keeper to count again", func() bool { return slices.Contains(keepersNamedBy(atSite), atSite.Listen) })
}

func TestAKeeperAtAHiddenOriginsSiteKnowsThatAfterARestart(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin, atSite := hiddenOriginWithKeeperAtSite(t)
	origin.kill()
	atSite = atSite.restart()
	var seen error
	for until := time.Now().Add(patience); seen == nil && time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if slices.Contains(keepersNamedBy(atSite), atSite.Listen) {
			seen = errors.New("the keeper names itself in the archive link")
		}
	}
	knownbug.Open(t, "A keeper at a hidden origin's site counts as a host, except at that origin, from its start until the origin has called it.", seen)
}

func TestTheConsoleSaysThatADoorIsClosedForTCP(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	shell(t, `nft "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in tcp dport 7401 drop; add rule ip wall in ip daddr %s udp dport 7401 drop"`, publicHost(t, 2))
	origin := startOrigin(t, append(serverFlags(t, 2), "--listen", publicPort(t, 10))...)
	startServers(t, origin, 2)
	// Once the door that is closed for UDP too has been noticed, there has been time enough for the other.
	var seen error
	for until := time.Now().Add(patience); seen == nil && time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if servers := origin.shelter().Servers; len(servers) == 2 && servers[1].Problem == "door-closed" && servers[0].Problem == "" {
			seen = errors.New("the server whose door lets no TCP in has no problem")
		}
	}
	knownbug.Open(t, "The console does not say that a server's door is closed only for TCP.", seen)
}
