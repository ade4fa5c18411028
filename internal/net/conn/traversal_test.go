package conn

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

type nowhere struct{}

func (nowhere) Send(*wire.Packet)  {}
func (nowhere) Forget(wire.ConnID) {}

const start = unit.Instant(time.Hour)

func host(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 1, byte(i >> 8), byte(i)}), 7400)
}

// untested returns the table of a peer that knows its address, and nothing of its reach.
func untested() *Table {
	t := &Table{NAT: nat.New(identity.ID{Name: 1}, wire.Cone)}
	t.Config = Config{Network: nowhere{}, Rand: rand.New(rand.NewPCG(1, 2)), Uplink: new(lane.Uplink), Closed: func(unit.Instant, *Conn) {}}
	t.NAT.SeenByOrigin(start, netip.MustParseAddrPort("11.0.0.1:7400"), netip.MustParseAddr("11.0.0.2"))
	return t
}

// passesTest reports whether a test datagram from the given host shows the peer to be open.
func passesTest(t *Table, now unit.Instant, from netip.AddrPort) bool {
	t.Receive(now, &wire.Packet{Addr: from, Msg: &wire.Punch{Nonce: t.NAT.DueTest(now, t.Rand).Nonce}})
	return t.NAT.Open()
}

func TestAnEntryPeerThatEveryoneHasAskedFindsThatItIsOpen(t *testing.T) {
	table := untested()
	for i := range 20_000 {
		table.SendPlain(start, host(i), &wire.Welcome{})
		table.SendPlain(start, host(i), &wire.Indoors{Doors: &wire.Doors{}})
	}
	if !passesTest(table, start, host(7)) {
		t.Error("its answers were taken to have opened a NAT")
	}
}

func TestManyContactsLeaveOthersStrangers(t *testing.T) {
	for from, open := range map[int]bool{0: false, 499: false, 500: true} {
		table := untested()
		for i := range 500 {
			table.SendPlain(start, host(i), &wire.Punch{})
		}
		if passesTest(table, start, host(from)) != open {
			t.Errorf("after a test from host %d, open is %v", from, !open)
		}
	}
}

func TestAnswersKeepANATOpen(t *testing.T) {
	table, now := untested(), start
	table.SendPlain(now, host(1), &wire.Punch{})
	for range 20 {
		now = now.Add(time.Minute)
		table.SendPlain(now, host(1), &wire.Welcome{})
	}
	if passesTest(table, now, host(1)) {
		t.Error("a host that it never stopped sending to passed for a stranger")
	}
}

func TestAHousemateOverIPv6IsNoStranger(t *testing.T) {
	for from, open := range map[string]bool{"[2a01:1:2:3::9]:7400": false, "[2a01:1:2:4::9]:7400": true} {
		table := untested()
		table.NAT.SeenByOrigin(start, netip.MustParseAddrPort("[2a01:1:2:3::1]:7400"), netip.MustParseAddr("2a02::1"))
		check := table.NAT.DueTest(start, table.Rand)
		table.Receive(start, &wire.Packet{Addr: netip.MustParseAddrPort(from), Msg: &wire.Punch{Nonce: check.Nonce}})
		if table.NAT.Open() != open {
			t.Errorf("after a test from %s, open is %v", from, !open)
		}
	}
}

type recorder struct {
	nowhere
	sent *[]wire.Message
}

func (r recorder) Send(p *wire.Packet) { *r.sent = append(*r.sent, p.Msg) }

func TestAPeerThatWasReachedOnlyOverTCPIsStillIntroducedAndTested(t *testing.T) {
	table, now := untested(), start.Add(time.Hour)
	table.Receive(start, &wire.Packet{Addr: host(1), Remote: 1, Peer: identity.ID{Name: 2}, Msg: &wire.Dial{}})
	for dialled := range table.All() {
		table.Described(dialled, wire.Contact{Way: wire.Way{Addr: host(1), Reach: wire.OverTCP}})
	}
	parent := &Conn{Peer: wire.Offer{Contact: wire.Contact{Features: wire.Introduces, Way: wire.Way{Addr: host(2), Reach: wire.Open}}}}
	self := table.Contact(parent)
	if self.Via != host(2) || nat.CanIntroduce(&self) {
		t.Fatalf("it names no introducer, or offers to be one: %+v", self)
	}
	var sent []wire.Message
	home := untested()
	home.Network = recorder{sent: &sent}
	if home.Dial(now, wire.Offer{Contact: self}); len(sent) != 2 {
		t.Errorf("a viewer on UDP sends %v, and should send a dial and an introduction", sent)
	}
	if passesTest(table, now, host(3)); table.Contact(parent).Via.IsValid() {
		t.Error("a test over UDP did not settle it")
	}
}

func TestOnlyAnUninvitedPeerThatNeedsAnOpenOneProvesReach(t *testing.T) {
	for _, c := range []struct {
		reach         wire.Reach
		invited, open bool
	}{{wire.Symmetric, false, true}, {wire.OverTCP, false, true}, {wire.Symmetric, true, false}, {wire.Cone, false, false}} {
		table := untested()
		if c.invited {
			table.SendPlain(start, host(1), &wire.Punch{})
		}
		table.Receive(start, &wire.Packet{Addr: host(1), Remote: 1, Peer: identity.ID{Name: 2}, Msg: &wire.Dial{}})
		for dialled := range table.All() {
			table.Described(dialled, wire.Contact{Way: wire.Way{Addr: host(1), Reach: c.reach}})
		}
		if table.NAT.Open() != c.open {
			t.Errorf("%+v: open is %v", c, !c.open)
		}
	}
}

func TestAnIntroductionReachesAPeerThatHasRestarted(t *testing.T) {
	table, peer := untested(), identity.ID{Name: 2}
	for i := range 2 {
		now := start.Add(time.Duration(i) * time.Second)
		table.Receive(now, &wire.Packet{Addr: host(i), Peer: peer, Remote: wire.ConnID(1 + i), Msg: &wire.Dial{}})
		c := table.FindFrom(peer, func(c *Conn) bool { return c.Peer.Addr == host(i) })
		table.Receive(now, &wire.Packet{Addr: host(i), Local: c.Name(), Msg: &wire.Pulse{}})
		if table.client(host(9), &wire.Introduce{Target: peer}) != c {
			t.Errorf("the introduction does not go to the peer's process %d", i+1)
		}
	}
}
