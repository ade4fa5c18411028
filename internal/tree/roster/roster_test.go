package roster

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const million = 1_000_000

func servers(count int) (list []wire.Server) {
	for i := range count {
		list = append(list, wire.Server{IP: [4]byte{198, 51, byte(i >> 8), byte(i)}, Port: 7400})
	}
	return list
}

func addrsOf(list []wire.Server) (addrs []netip.AddrPort) {
	for _, s := range list {
		addrs = append(addrs, s.Addr())
	}
	return addrs
}

type rig struct {
	Register
	now unit.Instant
}

// run has the servers enlist once a second, and returns the last list.
func (r *rig) run(seconds int, running []wire.Server) []wire.Server {
	for range seconds {
		r.now = r.now.Add(time.Second)
		for _, s := range running {
			r.Enlist(r.now, s, 400)
		}
	}
	listed, _ := r.List(r.now, million)
	return listed
}

func TestTheRosterFollowsTheServersAndKeepsTheirOrder(t *testing.T) {
	r, all := rig{now: unit.Instant(time.Hour)}, servers(6)
	expect := func(when string, got, want []wire.Server) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", when, got, want)
		}
	}
	expect("before all can have been heard", r.run(1, all[:1]), nil)
	expect("later", r.run(3, all), all)
	expect("after two have failed", r.run(3, all[2:]), all[2:])
	expect("after they have come back", r.run(1, all), all)
	r.Enlist(r.now, wire.Server{IP: all[0].IP, Port: 1}, 400)
	r.Enlist(r.now, servers(7)[6], 10)
	expect("with a second port and a small server", r.run(1, all), all)
	r.now = r.now.Add(10 * time.Second)
	expect("just after the origin has paused", r.run(1, all[5:]), nil)
	expect("later", r.run(3, all), all)
}

func TestLatecomersDisplaceNoServer(t *testing.T) {
	r, all := rig{now: unit.Instant(time.Hour)}, servers(1000)
	r.run(1, all[:10])
	flood := slices.Clone(all)
	slices.Reverse(flood)
	listed := r.run(3, flood)
	if len(listed) != wire.MaxRoster || !slices.Equal(listed[:10], all[:10]) {
		t.Errorf("%d are listed, beginning with %v", len(listed), listed[:10])
	}
}

func TestServersOutsideTheLinkAreCalledOnOnlyAsNeeded(t *testing.T) {
	all := servers(100)
	for wanted, want := range map[uint8][]wire.Server{1: all[:16], 16: all[:16], 20: all[:20], 160: all[16:]} {
		got := Serving(&wire.Roster{Servers: all, Wanted: wanted}, addrsOf(all[:16]))
		if !slices.Equal(got, want) {
			t.Errorf("with %d wanted: got %v, want %v", wanted, got, want)
		}
	}
}

func TestAddressesAreSpreadEvenlyAndMoveOnlyFromAFailedServer(t *testing.T) {
	const each = 200
	all, firsts := servers(50), map[wire.Server]int{}
	for i := range each * len(all) {
		host := netip.AddrFrom4([4]byte{203, 0, byte(i >> 8), byte(i)})
		before, after, ranked := Assign(host, all), Assign(host, all[1:]), addrsOf(all)
		Rank(host, ranked)
		if !slices.Equal(addrsOf(before), ranked[:wire.MaxAssigned]) {
			t.Fatalf("%v is assigned %v, and ranks %v", host, before, ranked)
		}
		firsts[before[0]]++
		left := slices.DeleteFunc(before, func(s wire.Server) bool { return s == all[0] })
		if !slices.Equal(after[:len(left)], left) {
			t.Fatalf("%v moves from %v to %v", host, left, after)
		}
	}
	for _, s := range all {
		if firsts[s] < each*7/10 || firsts[s] > each*13/10 {
			t.Errorf("%v comes first for %d addresses", s, firsts[s])
		}
	}
}
