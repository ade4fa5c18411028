package placement

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func keeperAt(id byte, addr string, machine byte) *Keeper {
	return &Keeper{Key: [32]byte{id}, Addr: netip.MustParseAddrPort(addr), Machine: Machine{machine}, Open: true, Viewing: true, Free: 1 << 30}
}

func TestHostsAreToldApartByAddressAndMergedByMachine(t *testing.T) {
	for name, c := range map[string]struct {
		keepers []*Keeper
		hosts   int
	}{
		"one address":        {[]*Keeper{keeperAt(1, "10.0.0.1:1", 1), keeperAt(2, "10.0.0.1:2", 2), keeperAt(3, "[::ffff:10.0.0.1]:3", 3)}, 1},
		"neighbours":         {[]*Keeper{keeperAt(1, "10.0.0.1:1", 1), keeperAt(2, "10.0.0.2:1", 2)}, 2},
		"one /64":            {[]*Keeper{keeperAt(1, "[2001:db8::1]:1", 1), keeperAt(2, "[2001:db8::2]:1", 2), keeperAt(3, "[2001:db8:0:1::1]:1", 3)}, 2},
		"one machine":        {[]*Keeper{keeperAt(1, "10.0.0.1:1", 1), keeperAt(2, "[2001:db8::1]:1", 1)}, 1},
		"tied by a third":    {[]*Keeper{keeperAt(1, "10.0.0.1:1", 1), keeperAt(2, "10.0.0.2:1", 2), keeperAt(3, "10.0.0.2:2", 1)}, 1},
		"one key":            {[]*Keeper{keeperAt(1, "10.0.0.1:1", 1), keeperAt(1, "10.0.0.2:1", 2)}, 1},
		"loopback":           {[]*Keeper{keeperAt(1, "127.0.0.1:1", 1), keeperAt(2, "127.0.0.2:1", 1)}, 1},
		"loopback, declared": {[]*Keeper{keeperAt(1, "127.0.0.1:1", 1), keeperAt(2, "127.0.0.1:2", 2)}, 2},
	} {
		if got := len(Distinct(c.keepers)); got != c.hosts {
			t.Errorf("%s: %d hosts, not %d", name, got, c.hosts)
		}
	}
}

func crowd(count int) (keepers []*Keeper) {
	for i := range byte(count) {
		keepers = append(keepers, keeperAt(i, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, i}), 1).String(), i))
	}
	return keepers
}

func TestCommitteeChangesSlowlyAndDropsWhoFails(t *testing.T) {
	keepers, rng := crowd(100), rand.New(rand.NewPCG(1, 1))
	keepers[0].Viewing, keepers[1].Open, keepers[2].Free = false, false, 0
	var c Committee
	var last []*Keeper
	served := map[*Keeper]bool{}
	for range 2000 {
		members := c.Next(keepers, 250_000, rng)
		joined := Only(members, func(k *Keeper) bool { return !slices.Contains(last, k) })
		if len(Distinct(members)) != committeeSize || last != nil && len(joined) > 1 {
			t.Fatalf("%d hosts, %d of them new", len(Distinct(members)), len(joined))
		}
		for _, k := range members {
			served[k] = true
		}
		last = members
	}
	if served[keepers[0]] || served[keepers[1]] || served[keepers[2]] || len(served) < 80 {
		t.Errorf("%d served, or one that cannot", len(served))
	}
	if c.Failed(last[5].Key); slices.Contains(c.Next(keepers, 250_000, rng), last[5]) {
		t.Error("a keeper that failed is asked again at once")
	}
}

func TestRepairWaitsInProportionToTenure(t *testing.T) {
	p, holders := Policy{Absent: time.Minute, Copies: 5}, crowd(5)
	for _, c := range []struct {
		tenure, silence time.Duration
		short           int
	}{
		{0, 30 * time.Second, 0}, {10 * time.Minute, 5 * time.Minute, 1}, {7 * 24 * time.Hour, 9 * time.Hour, 0}, {90 * 24 * time.Hour, 48 * time.Hour, 1},
	} {
		holders[0].Tenure, holders[0].Silence = c.tenure, c.silence
		if got := p.Judge(holders).Short; got != c.short {
			t.Errorf("%+v: short by %d", c, got)
		}
	}
}
