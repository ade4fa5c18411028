package placement

import (
	"net/netip"
	"testing"

	"umbra/internal/base/codec"
)

func TestAKeeperIsReadBackWithOrWithoutItsOtherAddress(t *testing.T) {
	one := Keeper{Addr: netip.MustParseAddrPort("192.0.2.1:7400"), Machine: Machine{1}, Open: true, Free: 7}
	both := one
	both.OtherAddr = netip.MustParseAddrPort("[2001:db8::1]:0")
	var got []Keeper
	if err := codec.Decode(codec.Encode([]Keeper{both, one}), &got); err != nil || len(got) != 2 || got[0] != both || got[1] != one {
		t.Errorf("read back %+v, with the error %v", got, err)
	}
	if codec.Decode(codec.Encode([]int{1, 2}), new(Keeper)) == nil {
		t.Error("a pair of numbers passed for a keeper")
	}
}

func TestTheOtherAddressJoinsOnlyKeepersThatAreKnownByDifferentKindsOrOpenThere(t *testing.T) {
	at := func(id byte, addr, other string) *Keeper {
		k := &Keeper{Addr: netip.MustParseAddrPort(addr), Machine: Machine{id}}
		k.Key[0] = id
		k.OtherAddr, _ = netip.ParseAddrPort(other)
		return k
	}
	for _, c := range []struct {
		name string
		a, b *Keeper
		same bool
	}{
		{"one IPv6 network", at(1, "192.0.2.1:1", "[2001:db8::1]:0"), at(2, "[2001:db8::2]:1", ""), true},
		{"one IPv4 address", at(1, "192.0.2.1:1", ""), at(2, "[2001:db8::2]:1", "192.0.2.1:0"), true},
		{"one LAN", at(1, "192.168.1.2:1", "[2001:db8::1]:1"), at(2, "192.168.1.3:1", "[2001:db8::2]:1"), false},
		{"one LAN, with one known by IPv6", at(1, "192.168.1.2:1", "[2001:db8::1]:1"), at(2, "[2001:db8::2]:1", ""), false},
		{"two homes", at(1, "192.0.2.1:1", "[2001:db8::1]:0"), at(2, "[2001:db8:1::2]:1", "192.0.2.2:0"), false},
		{"two homes behind one provider's NAT", at(1, "[2001:db8::1]:1", "192.0.2.1:0"), at(2, "[2001:db8:1::2]:1", "192.0.2.1:0"), false},
		{"both may answer in one IPv6 network", at(1, "192.0.2.1:1", "[2001:db8::1]:1"), at(2, "192.0.2.2:1", "[2001:db8::2]:1"), true},
		{"both may answer at one IPv4 address", at(1, "[2001:db8::1]:1", "192.0.2.1:1"), at(2, "[2001:db8:1::2]:1", "192.0.2.1:2"), true},
	} {
		if SameHost(c.a, c.b) != c.same || SameHost(c.b, c.a) != c.same {
			t.Errorf("%s: one host should be %v", c.name, c.same)
		}
	}
}
