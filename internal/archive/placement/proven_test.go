package placement

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"umbra/internal/base/codec"
)

func TestTheFirstThreeHoldersAreProvenIfAnyAreAndNobodyIsShutOut(t *testing.T) {
	var keepers []*Keeper
	for i := range byte(8) {
		sent := &Keeper{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, i}), 7400), Machine: Machine{i}, Open: true, Quota: 1e9, Free: 1e9, Proven: i%3 == 0, Filtered: i == 7}
		sent.Key[0] = i
		k := new(Keeper)
		if err := codec.Decode(codec.Encode(sent), k); err != nil || *k != *sent {
			t.Fatalf("%+v arrives as %+v, with the error %v", sent, k, err)
		}
		keepers = append(keepers, k)
	}
	for seed := range uint64(50) {
		var taken []*Keeper
		rng := rand.New(rand.NewPCG(seed, 0))
		for range keepers {
			k := Choose(keepers, taken, 1000, rng, nil)
			if k == nil || k.Proven != (len(taken) < Quorum) {
				t.Fatalf("with seed %d, holder %d is %+v", seed, len(taken)+1, k)
			}
			taken = append(taken, k)
		}
	}
}
