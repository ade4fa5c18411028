package promises

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// hostsWithRoom is how many hosts an origin could archive on.
func (w *world) hostsWithRoom(origin *peer) int {
	var status struct {
		Archive struct {
			Origin struct{ Takers struct{ Hosts int } }
		}
	}
	_, body, _ := page(w.ctx, origin, "/status", nil)
	json.Unmarshal(body, &status)
	return status.Archive.Origin.Takers.Hosts
}

// A new keeper offers no room until it has tried its router. The peers that it is trying it with die, and it is the third host.
func TestANewKeeperDoesNotWaitForDeadPeers(t *testing.T) {
	needs(t, "nft")
	s := newPair(t, "14Mbps")
	s.keepers, s.viewers = s.crowd(4, "keep", keeperArgs...), s.crowd(1, "watch", "--max-upload", "10Mbps")
	acting, standing := s.settle()
	eventually(t, "both origins to count the keepers", func() bool { return s.hostsWithRoom(acting) == 4 && s.hostsWithRoom(standing) == 4 })

	// A keeper with more upload would join the stream, where a stranger could reach it and spare it the trial.
	newcomer := s.add("keep", "", "--keep", "2GB", "--max-upload", "1900kbps")
	// Until the kill it reaches only the peers that will die, and only from its own port.
	nft := func(format string, args ...any) {
		if out, err := exec.Command("nft", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
			t.Fatalf("nft: %v: %s", err, out)
		}
	}
	nft("table inet hold%d { chain c { type filter hook input priority 0; ip saddr %s udp sport != %d drop; ip saddr %[2]s ip daddr { %[4]s, %s, %s } drop; }; }",
		s.number, newcomer.host, netip.MustParseAddrPort(newcomer.listen).Port(), standing.host, s.keepers[2].host, s.keepers[3].host)
	s.start(newcomer)
	time.Sleep(2200 * time.Millisecond) // it has been told its address, and its first try is still waiting
	for _, p := range []*peer{acting, s.keepers[0], s.keepers[1]} {
		s.stop(p, syscall.SIGKILL)
	}
	killed := s.now()
	nft("delete table inet hold%d", s.number)

	eventually(t, "the backup to act, and to count the dead no more", func() bool { return s.dutyOf(standing).Acting && s.hostsWithRoom(standing) < 4 })
	eventually(t, "three hosts with room", func() bool { return s.hostsWithRoom(standing) == 3 && s.now() > killed+5*time.Second })
	if took := s.now() - killed; took > 20*time.Second {
		t.Errorf("the new keeper counted only %v after the others had died", took)
	} else {
		t.Logf("the new keeper counted within %v", took)
	}
}
