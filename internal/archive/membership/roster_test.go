package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

var broadcast = identity.Key{1}

func newRoster() *Roster { return NewRoster(broadcast, func(netip.AddrPort) bool { return true }) }

func keyOf(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(n)))
}

func recordOf(n, host int, version uint64, shelves ...store.ShortID) *Record {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), uint16(n+1))
	return SignRecord(keyOf(n), broadcast, version, placement.Keeper{Addr: addr, Open: true}, shelves)
}

// exchange is one round of gossip, whose messages take travel each way.
func exchange(t *testing.T, now, travel time.Duration, asker, other *Roster) {
	news := other.Compare(now+travel, now, asker.Digest(now), 1<<20)
	if err := asker.Learn(now+2*travel, now, news); err != nil {
		t.Fatal(err)
	}
	asker.Compare(now+2*travel, now, other.Digest(now+travel), 0)
}

func TestNewestRecordWinsAndSilenceGrowsThroughGossip(t *testing.T) {
	a, b := newRoster(), newRoster()
	a.Add(0, recordOf(1, 1, 5, 10), 0)
	b.Add(0, recordOf(1, 1, 6, 20), 0)
	var now time.Duration
	for ; now < time.Minute; now += time.Second {
		exchange(t, now, 400*time.Millisecond, a, b)
		a, b = b, a
	}
	for _, r := range []*Roster{a, b} {
		keepers, holders := r.View(now, []store.ShortID{10, 20})
		if len(holders[0]) != 0 || len(holders[1]) != 1 || keepers[0].Silence < time.Minute {
			t.Errorf("holders %v, silence %v", holders, keepers[0].Silence)
		}
	}
}

func TestOwnFindingsOutrankGossip(t *testing.T) {
	r, rec := newRoster(), recordOf(1, 1, 1, 10)
	r.Add(0, rec, 0)
	r.Missed(0, rec.Key)
	r.Missed(time.Hour, rec.Key)
	r.Add(time.Hour+1, rec, 0)
	if keepers, _ := r.View(time.Hour+1, nil); keepers[0].Silence < time.Hour || r.Disputed() != rec {
		t.Error("hearsay keeps an unreachable keeper present")
	}
	r.Distrust(time.Hour, rec.Key)
	r.Add(time.Hour, recordOf(1, 1, 2, 10), 0)
	if keepers, _ := r.View(time.Hour, nil); keepers[0].Open {
		t.Error("a new record clears a failed audit")
	}
}

func TestRosterIsBounded(t *testing.T) {
	r := newRoster()
	for n := range 3 * maxPerHost {
		r.Add(0, recordOf(n, 0, 1), 0)
	}
	r.Add(0, recordOf(100, 1, 1), 0)
	r.Add(0, recordOf(100, 0, 2), 0) // it moves to the full host
	if r.Len() != maxPerHost {
		t.Errorf("one host has %d records", r.Len())
	}
	for n := range rpc.MaxKeepers + 50 {
		// Unsigned: Add takes what has been checked, and signing so many is slow.
		rec := &Record{Keeper: placement.Keeper{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, byte(n >> 8), byte(n)}), 1)}}
		binary.BigEndian.PutUint64(rec.Key[:], uint64(n))
		r.Add(time.Duration(n), rec, 0)
	}
	if r.Len() != rpc.MaxKeepers {
		t.Errorf("%d records", r.Len())
	}
}

func TestSavedRosterAgesWhileOffButIsNotForgotten(t *testing.T) {
	r, saved := newRoster(), time.Unix(1e9, 0)
	r.Add(0, recordOf(1, 1, 1), 0)
	after := newRoster()
	if err := after.Load(0, saved.Add(400*24*time.Hour), r.Save(0, saved)); err != nil {
		t.Fatal(err)
	}
	if keepers, _ := after.View(0, nil); len(keepers) != 1 || keepers[0].Silence < maxMemory {
		t.Errorf("%+v", keepers)
	}
}

func FuzzRecord(f *testing.F) {
	raw := recordOf(1, 1, 1, 10, 20).Raw
	f.Add(raw[:len(raw)-sign.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		rec, err := ParseRecord(broadcast, sign.Record.Sign(keyOf(1), broadcast, body))
		if err != nil {
			return
		}
		r := newRoster()
		r.Add(0, rec, 0)
		_, holders := r.View(0, []store.ShortID{10, 20, 30, 40})
		for _, claimants := range holders {
			if len(claimants) > 1 || rec.Key != identity.KeyOf(keyOf(1)) {
				t.Fatal("one keeper counts twice, or as another")
			}
		}
	})
}

func FuzzDigestAndFile(f *testing.F) {
	seed, rec := newRoster(), recordOf(1, 1, 1, 10)
	seed.Add(0, rec, 0)
	f.Add(seed.Digest(0))
	f.Add(seed.Save(0, time.Unix(1e9, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newRoster()
		r.Add(0, rec, 0)
		r.Compare(time.Second, time.Second, data, 1000)
		r.Load(time.Second, time.Unix(1e9, 0), data)
		if keepers, _ := r.View(time.Second, nil); len(keepers) != 1 || keepers[0].Silence < 0 {
			t.Fatalf("%+v", keepers)
		}
	})
}

func TestAKeeperThatHoldsNothingIsRememberedForADayUnlessItHasRetired(t *testing.T) {
	for open, memory := range map[bool]time.Duration{false: retiredMemory, true: MinMemory} {
		keeper := recordOf(1, 1, 1).Keeper
		keeper.Open = open
		record := SignRecord(keyOf(1), broadcast, 1, keeper, nil)
		if forgotten(record, memory) || !forgotten(record, memory+time.Second) {
			t.Errorf("open is %v, and it is not remembered for just %v", open, memory)
		}
	}
}
