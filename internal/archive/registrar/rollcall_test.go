package registrar

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
)

func someKeepers(count int) (keepers []*placement.Keeper) {
	for i := range count {
		keepers = append(keepers, &placement.Keeper{Key: [32]byte{byte(i), byte(i >> 8)}, Silence: 30 * time.Second})
	}
	return keepers
}

// noticesDeath reports whether a keeper counts as silent 10 s after it dies.
func noticesDeath(t *testing.T, roll *rollCall, present []*placement.Keeper, k *placement.Keeper, dies time.Duration) bool {
	checked := dies + 10*time.Second
	for now := callEvery; now <= checked; now += callEvery {
		due := roll.next(now, present)
		if len(due) > maxCalled+maxJoining+1 {
			t.Fatalf("%d keepers are called in one second", len(due))
		}
		for _, to := range due {
			roll.ended(to, to != rpc.To(k) || now < dies)
		}
	}
	answers, called := roll.result(checked, present)[rpc.To(k)]
	return called && !answers
}

func TestAnyOfFortyKeepersIsKnownToBeSilentWithinTenSeconds(t *testing.T) {
	for count, dies := range map[int]time.Duration{40: 20 * time.Second, 100: 20 * time.Second, maxWatched: time.Minute} {
		present := someKeepers(count)
		for i, k := range present {
			if !noticesDeath(t, new(rollCall), present, k, dies) {
				t.Errorf("keeper %d of %d goes unnoticed", i, count)
			}
		}
	}
}

func TestAmongManyKeepersTheHoldersOfBareShelvesAreWatchedAndTheOthersAreDated(t *testing.T) {
	present := someKeepers(500)
	holder := present[len(present)-1]
	roll := &rollCall{need: map[rpc.Contact]int{rpc.To(holder): 2}}
	if !noticesDeath(t, roll, present, holder, time.Minute) {
		t.Error("one of a shelf's three holders goes unnoticed")
	}
	const now = 70 * time.Second
	if watched, all := roll.oldestAnswer(now, present[:100]), roll.oldestAnswer(now, present); watched > 5*time.Second || all != 30*time.Second {
		t.Errorf("the oldest answer has the age %v among watched keepers, and %v among all", watched, all)
	}
}

func TestLateGossipDoesNotBringBackAKeeperThatHasGone(t *testing.T) {
	roll, keepers, now := new(rollCall), someKeepers(8), time.Duration(0)
	gone, running, fresh := keepers[5], keepers[6], keepers[7]
	fresh.Silence = 0
	second := func(present []*placement.Keeper) {
		now += callEvery
		for _, to := range roll.next(now, present) {
			if to != rpc.To(gone) {
				roll.ended(to, true)
			}
		}
		roll.result(now, present)
	}
	counts := func(k *placement.Keeper) bool {
		answers, known := roll.result(now, keepers)[rpc.To(k)]
		return answers || !known
	}
	if !counts(running) {
		t.Error("a keeper is called silent before the roll call has begun")
	}
	for range 20 {
		second(keepers[:5])
	}
	for waited := range 10 {
		if counts(gone) || !counts(fresh) || waited > 0 && !counts(running) {
			t.Errorf("after %d s, the keeper that has gone counts: %v, the new one: %v, and the running one: %v", waited, counts(gone), counts(fresh), counts(running))
		}
		second(keepers)
	}
}

func TestAKeeperThatHasLostItsDiskIsNeverCountedTwice(t *testing.T) {
	for name, lost := range map[string]bool{"a new key": true, "a second keeper on the computer": false} {
		roll, keepers, now := new(rollCall), someKeepers(4), time.Duration(0)
		for i, k := range keepers {
			k.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), 7400)
		}
		old, next := keepers[2], keepers[3]
		next.Addr, next.Machine, next.Silence = netip.AddrPortFrom(old.Addr.Addr(), old.Addr.Port()+1), old.Machine, 0
		for second := range 20 {
			present, want := keepers[:3], 3
			if second >= 10 {
				present = keepers
			}
			before := roll.count(now, present)
			now += callEvery
			for _, to := range roll.next(now, present) {
				if !lost || second < 10 || to != rpc.To(old) {
					roll.ended(to, true)
				}
			}
			if !lost && second >= 10 {
				want = 4
			}
			if after := roll.count(now, present); before < 3 || before > want || after != want {
				t.Errorf("%s: in second %d the count was %d and then %d", name, second, before, after)
			}
		}
	}
}
