package forward

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
)

var (
	broadcastKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	rightPass    = Pass{1}
	keeper       = netip.MustParseAddrPort("198.51.100.20:7400")
)

const testBudget = 6 * unit.Mbps

// letter is a datagram, and the address that its receiver sees it come from, or that it goes to.
type letter struct {
	addr netip.AddrPort
	data string
}

// world joins origins and servers with no delay.
type world struct {
	now     unit.Instant
	origins []*testOrigin
	servers []*testServer
	mail    []func()
}

type testOrigin struct {
	*Origin
	addr    netip.AddrPort
	got     []letter
	written []letter
	bytes   int // that have reached it
}

type testServer struct {
	*Server
	addr netip.AddrPort
	down bool
	// shut says that its doors let nothing in.
	shut bool
	got  []letter
	sent map[Door][]letter
}

func newWorld(origins int, passes ...Pass) *world {
	w := &world{now: unit.Instant(time.Hour)}
	for i, pass := range passes {
		w.servers = append(w.servers, &testServer{addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(1 + i)}), 7400)})
		w.restart(w.servers[i], pass)
	}
	for seat := range Seat(origins) {
		w.addOrigin(seat)
	}
	w.run(2 * time.Second)
	return w
}

func (w *world) addOrigin(seat Seat) *testOrigin {
	o := &testOrigin{addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(1 + len(w.origins))}), 4000)}
	o.Origin = NewOrigin(OriginConfig{Key: broadcastKey, Seat: seat, Seed: [32]byte{byte(len(w.origins))}, Pass: func() Pass { return rightPass }, Write: func(to netip.AddrPort, data []byte) {
		o.written = append(o.written, letter{to, string(data)})
		w.post(o.addr, to, data)
	}})
	o.Budget = testBudget
	for i, s := range w.servers {
		o.SetServer(i, []netip.AddrPort{s.addr})
	}
	w.origins = append(w.origins, o)
	return o
}

func (w *world) restart(s *testServer, pass Pass) {
	s.sent = map[Door][]letter{}
	s.Server = NewServer(ServerConfig{
		Broadcast: broadcastKey.Public().(ed25519.PublicKey), Pass: pass, Seed: [32]byte{s.addr.Addr().As4()[3], byte(w.now / 1e9)},
		Write:    func(to datagram.Path, data []byte) { w.post(s.addr, to.Remote, data) },
		OpenDoor: func(Door) error { return nil }, CloseDoor: func(d Door) { delete(s.sent, d) },
		WriteAtDoor: func(d Door, to datagram.Path, data []byte) {
			s.sent[d] = append(s.sent[d], letter{to.Remote, string(data)})
		},
	})
}

func (w *world) post(from, to netip.AddrPort, data []byte) {
	data = slices.Clone(data)
	w.mail = append(w.mail, func() {
		path := datagram.Path{Remote: from, OverUDP: true}
		for _, o := range w.origins {
			if o.addr != to {
				continue
			}
			o.bytes += len(data) + wire.IPOverhead
			if peer, inner := o.Receive(w.now, data); inner != nil {
				o.got = append(o.got, letter{peer, string(inner)})
			}
		}
		for _, s := range w.servers {
			switch {
			case s.down || s.addr.Addr() != to.Addr() || s.shut && s.addr != to:
			case s.addr != to:
				s.ReceiveAtDoor(w.now, Door{Seat: Seat(to.Port() - First.Port(s.addr.Port()))}, path, data)
			default:
				if door, own := s.Receive(w.now, path, data); own != nil {
					s.got = append(s.got, letter{door, string(own)})
				}
			}
		}
	})
}

func (w *world) deliver() {
	for ; len(w.mail) > 0; w.mail = w.mail[1:] {
		w.mail[0]()
	}
}

func (w *world) run(length time.Duration) {
	for end := w.now.Add(length); w.now < end; w.now = w.now.Add(10 * time.Millisecond) {
		for _, o := range w.origins {
			if o.Advance(w.now); time.Duration(w.now)%time.Second == 0 {
				o.CheckDoors(w.now)
			}
		}
		w.deliver()
	}
}

func (w *world) send(o *testOrigin, to netip.AddrPort, data string) {
	o.Send(w.now, to, []byte(data))
	w.deliver()
}

func (w *world) knock(s *testServer, from netip.AddrPort, data string) {
	w.post(from, First.DoorAt(s.addr), []byte(data))
	w.deliver()
}

func expect(t *testing.T, what string, got []letter, want ...letter) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func TestAPeerIsAnsweredFromTheDoorThatItUsedOrElseFromAnother(t *testing.T) {
	w := newWorld(1, rightPass, rightPass)
	o, one, two := w.origins[0], w.servers[0], w.servers[1]
	w.knock(one, keeper, "ask")
	expect(t, "the origin has got", o.got, letter{keeper, "ask"})
	w.send(o, keeper, "answer")
	one.down = true
	w.run(silentAfter + pingEvery)
	w.send(o, keeper, "again")
	expect(t, "the first door has sent", one.sent[Door{}], letter{keeper, "answer"})
	expect(t, "the second door has sent", two.sent[Door{}], letter{keeper, "again"})
	if got := o.Publish(w.now, First.DoorAt(one.addr)); got != First.DoorAt(two.addr) {
		t.Errorf("viewers are told of %v", got)
	}
}

func TestATunnelOutlastsANewAddressAndARestartOfEitherEnd(t *testing.T) {
	w := newWorld(1, rightPass)
	o, s := w.origins[0], w.servers[0]
	passes := func(after string) {
		t.Helper()
		o.got = nil
		w.knock(s, keeper, after)
		expect(t, "the origin has got", o.got, letter{keeper, after})
	}
	o.addr = netip.MustParseAddrPort("203.0.113.99:5000")
	w.run(pingEvery)
	passes("after a move")
	if hosts := o.Hosts(); !slices.Equal(hosts, []netip.Addr{o.addr.Addr()}) {
		t.Errorf("it believes that it is at %v", hosts)
	}
	w.restart(s, rightPass)
	w.run(silentAfter + 2*pingEvery)
	passes("after the server's restart")
	o = w.addOrigin(First)
	w.origins = []*testOrigin{o}
	w.run(silentAfter + 2*pingEvery)
	passes("after the origin's restart")
}

func TestOnlyAServerWithThePassIsBelievedAndOnlyTheOriginIsServed(t *testing.T) {
	w := newWorld(1, rightPass, Pass{2}, Pass{})
	o, good := w.origins[0], w.servers[0]
	var problems []Problem
	for i, s := range o.Status(w.now) {
		problems = append(problems, s.Problem)
		if o.Feeds(w.now, w.servers[i].addr) != (i == 0) || o.Feeds(w.now, keeper) {
			t.Errorf("server %d is fed, or not, against the rule", i)
		}
	}
	if !slices.Equal(problems, []Problem{NoProblem, WrongPass, NoPass}) {
		t.Errorf("the problems are %v", problems)
	}
	// An eavesdropper plays all that the origin has sent from its own address, before and after the server restarts.
	w.send(o, keeper, "once")
	thief, recorded := netip.MustParseAddrPort("192.0.2.66:1"), slices.Clone(o.written)
	replay := func() {
		for _, l := range recorded {
			w.post(thief, l.addr, []byte(l.data))
		}
		w.deliver()
	}
	replay()
	w.knock(good, keeper, "still the origin's")
	expect(t, "the door has sent", good.sent[Door{}], letter{keeper, "once"})
	expect(t, "the origin has got", o.got, letter{keeper, "still the origin's"})
	w.restart(good, rightPass)
	if replay(); good.Budget() != 0 || len(good.sent) > 0 {
		t.Error("a replay has opened a tunnel")
	}
}

func TestAForgedSenderAtADoorPassesForNoServerAndNoOrigin(t *testing.T) {
	w := newWorld(2, rightPass, rightPass)
	o := w.origins[0]
	for _, forged := range []netip.AddrPort{w.servers[0].addr, w.servers[1].addr, Backup.DoorAt(w.servers[1].addr), o.OpenSparePort().To(keeper)} {
		w.knock(w.servers[0], forged, "forged")
	}
	expect(t, "the origin has got", o.got)
}

func TestAServerSendsNothingIntoItsOwnNetworkForAPublicOrigin(t *testing.T) {
	w := newWorld(1, rightPass)
	o := w.origins[0]
	for _, inside := range []string{"127.0.0.1:53", "10.0.0.1:7400", "224.0.0.1:7400"} {
		w.send(o, netip.MustParseAddrPort(inside), "x")
		w.send(o, o.OpenSparePort().To(netip.MustParseAddrPort(inside)), "x")
	}
	if sent := w.servers[0].sent; len(sent) > 0 {
		t.Errorf("it has sent %v", sent)
	}
}

func TestAServersOwnNodeNeedsNoOtherServer(t *testing.T) {
	w := newWorld(1, rightPass, rightPass)
	o, one, two := w.origins[0], w.servers[0], w.servers[1]
	one.down = true
	if door := First.DoorAt(one.addr); !two.MayTake(door) || !two.Send(w.now, door, []byte("attach")) || two.MayTake(keeper) {
		t.Fatal("the tunnel does not take what is for the origin, or takes more")
	}
	w.deliver()
	w.send(o, two.addr, "stream")
	expect(t, "the origin has got", o.got, letter{two.addr, "attach"})
	expect(t, "the node has got", two.got, letter{First.DoorAt(two.addr), "stream"})
}

func TestBeaconsPassWhileAServerFailsUnnoticed(t *testing.T) {
	beacon := string([]byte{beaconByte})
	for failed := range 2 {
		w := newWorld(2, rightPass, rightPass)
		w.servers[failed].down = true
		w.send(w.origins[0], Backup.DoorAt(w.servers[1].addr), beacon)
		expect(t, "the backup has got", w.origins[1].got, letter{First.DoorAt(w.servers[0].addr), beacon})
	}
}

func TestAFrozenOriginIsSentBeaconsAndSendsAtOnceWhenItWakes(t *testing.T) {
	w := newWorld(2, rightPass)
	first, backup, s, beacon := w.origins[0], w.origins[1], w.servers[0], string([]byte{beaconByte})
	w.origins = w.origins[1:]
	w.run(2 * time.Second)
	w.origins = append(w.origins, first)
	w.send(first, s.addr, "stream")
	expect(t, "the server has got", s.got, letter{First.DoorAt(s.addr), "stream"})
	w.origins = w.origins[:1]
	w.run(2 * time.Second)
	w.origins = append(w.origins, first)
	w.send(backup, First.DoorAt(s.addr), beacon)
	expect(t, "the first origin has got", first.got, letter{Backup.DoorAt(s.addr), beacon})
}

func TestEachSparePortIsANewOneAndTheirNumberIsBounded(t *testing.T) {
	w := newWorld(1, rightPass)
	o, s := w.origins[0], w.servers[0]
	acks := o.OpenSparePort()
	for range 2 * maxSpares {
		w.send(o, o.OpenSparePort().To(keeper), "test")
		w.send(o, acks.To(keeper), "ack?")
	}
	if door := (Door{Spare: acks.name}); len(s.sent) != maxSpares || len(s.sent[door]) != 2*maxSpares || s.sent[Door{}] != nil {
		t.Errorf("%d ports are open, and the one for acks has sent %d", len(s.sent), len(s.sent[door]))
	}
	for _, from := range []netip.AddrPort{keeper, netip.MustParseAddrPort("192.0.2.66:1")} {
		s.ReceiveAtDoor(w.now, Door{Spare: acks.name}, datagram.Path{Remote: from}, []byte("ack"))
	}
	w.deliver()
	expect(t, "the origin has got", o.got, letter{acks.To(keeper), "ack"})
}

func ask(purpose wire.Purpose) string {
	return string((&wire.Packet{Msg: &wire.Ask{Version: wire.Version, Purpose: purpose}}).Append(nil))
}

// Whatever comes at ten times the budget, the origin's line gets only the budget, and those who matter get through.
func TestTheShieldKeepsToItsBudgetAndLetsRepairsAndAcksThrough(t *testing.T) {
	onConnection := string(append([]byte{quicShort}, make([]byte, 799)...))
	for name, flood := range map[string]struct {
		data        string
		hosts       int
		established bool
	}{
		"joiners from everywhere":             {ask(wire.ToJoin), 1 << 16, false},
		"forged datagrams of connections":     {onConnection, 1 << 16, false},
		"false repairs from forty hosts":      {ask(wire.ToReattach), 40, false},
		"real connections from several hosts": {onConnection, 8, true},
	} {
		w := newWorld(1, rightPass)
		o, s := w.origins[0], w.servers[0]
		hostAt := func(network byte, i int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{network, 1, byte(i >> 8), byte(i)}), 9000)
		}
		w.send(o, keeper, onConnection)
		for i := 0; flood.established && i < flood.hosts; i++ {
			w.send(o, hostAt(11, i), onConnection)
		}
		const length, tick = 5 * time.Second, 10 * time.Millisecond
		sent, flooded := 0, 0
		o.bytes = 0
		for passed := time.Duration(0); passed < length; passed += tick {
			for range (10 * testBudget).Bytes(tick) / len(flood.data) {
				flooded++
				w.knock(s, hostAt(11, flooded%flood.hosts), flood.data)
			}
			if passed == time.Second { // by now the heavy hosts are known
				o.got, sent = nil, 0
			}
			w.knock(s, hostAt(12, sent), ask(wire.ToReattach))
			w.knock(s, keeper, onConnection[:100])
			sent++
			w.run(tick)
		}
		count := func(match func(netip.AddrPort) bool) int {
			return len(slices.DeleteFunc(slices.Clone(o.got), func(l letter) bool { return !match(l.addr) }))
		}
		repairs, acks := count(func(a netip.AddrPort) bool { return a.Addr().As4()[0] == 12 }), count(func(a netip.AddrPort) bool { return a == keeper })
		if most := testBudget.Bytes(length + 2*burst); o.bytes > most || o.bytes < most*3/4 || repairs != sent || acks != sent {
			t.Errorf("%s: the origin has got %d bytes of at most %d, and %d repairs and %d acks of %d", name, o.bytes, most, repairs, acks, sent)
		}
	}
}

func TestTheSendersShareCarriesEveryTelescope(t *testing.T) {
	const stream = 2 * unit.Mbps
	for telescopes := range 9 {
		if share := BudgetFor(10*unit.Mbps, stream, telescopes).Times(sendersShare); share < stream.Times(1.2*float64(telescopes)) {
			t.Errorf("%d telescopes can count on %v", telescopes, share)
		}
	}
}

func TestOnlyFourServersPassOnAtOnce(t *testing.T) {
	w := newWorld(1, slices.Repeat([]Pass{rightPass}, LinkedServers+2)...)
	passing := func() (servers string) {
		w.origins[0].got = nil
		for i, s := range w.servers {
			w.knock(s, keeper, fmt.Sprint(i))
		}
		for _, l := range w.origins[0].got {
			servers += l.data
		}
		return servers
	}
	before := passing()
	w.servers[1].down = true
	w.run(silentAfter + pingEvery)
	if after := passing(); before != "0123" || after != "0234" {
		t.Errorf("the servers %s passed a datagram on, and then %s", before, after)
	}
}

func TestALinkShowsWhichEntryPeersHideTheOrigin(t *testing.T) {
	servers := []invite.Address{{Host: "a.example", Port: 7400}, {Host: "b.example", Port: 443}}
	link := invite.Link{Origins: slices.Concat(First.Doors(servers), Backup.Doors(servers)), Entries: append(servers, invite.Address{Host: "c.example", Port: 7400})}
	if got := ServersIn(link); !slices.Equal(got, servers) {
		t.Errorf("found %v", got)
	}
}

// Neither end may crash on any datagram, or on any frame from one that has the pass.
func FuzzDatagrams(f *testing.F) {
	for _, l := range newWorld(1, rightPass).origins[0].written[:3] {
		f.Add([]byte(l.data))
	}
	for c := range byte(atSpare + 2) {
		f.Add([]byte{c})
		f.Add(append([]byte{c | hasIPv4}, bytes.Repeat([]byte{11}, 8)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		w := newWorld(2, rightPass)
		o, s := w.origins[0], w.servers[0]
		inner := frame{content: content(data[0]), payload: data[1:]}
		for _, datagram := range [][]byte{data, slices.Clone(o.tunnels[0].seal(inner)), slices.Clone(s.callers[0].seal(inner))} {
			w.post(o.addr, s.addr, datagram)
			w.post(s.addr, o.addr, datagram)
			w.knock(s, keeper, string(datagram))
		}
		w.run(2 * time.Second)
		if o.Status(w.now)[0].Problem != NoProblem {
			t.Error("the tunnel has not recovered")
		}
	})
}

// The first server still has its tunnel, but nothing from its spare port gets to the keeper.
func TestASparePortMovesToAServerThroughWhichItsPeerAnswers(t *testing.T) {
	w := newWorld(1, rightPass, rightPass, rightPass)
	o := w.origins[0]
	acks := o.OpenSparePort()
	door, working := Door{Spare: acks.name}, w.servers[2]
	for range 60 {
		before := len(working.sent[door])
		w.send(o, acks.To(keeper), "ack?")
		if len(working.sent[door]) > before {
			working.ReceiveAtDoor(w.now, door, datagram.Path{Remote: keeper}, []byte("ack"))
		}
		w.run(time.Second)
	}
	if first := len(w.servers[0].sent[door]); first < 5 || len(o.got) < 45 {
		t.Errorf("the first server was tried for %d s, which must outlast a handshake, and %d of 60 calls were answered", first, len(o.got))
	}
}

func TestADoorThatClosesLaterIsNoticedAndAvoidedUntilItOpens(t *testing.T) {
	w := newWorld(1, rightPass, rightPass)
	o, one, two := w.origins[0], w.servers[0], w.servers[1]
	check := func(problem Problem, published *testServer) {
		t.Helper()
		if got, door := o.Status(w.now)[0].Problem, o.Publish(w.now, First.DoorAt(one.addr)); got != problem || door != First.DoorAt(published.addr) {
			t.Errorf("the problem is %q, want %q, and viewers are told of %v", got, problem, door)
		}
	}
	one.shut = true
	w.run(closedAfter + 2*setupEvery)
	check(DoorClosed, two)
	one.shut = false
	w.run(setupEvery + pingEvery)
	check(NoProblem, one)
	one.down = true // a silent server's door is not closed
	w.run(2 * closedAfter)
	one.down = false
	w.run(2 * pingEvery)
	check(NoProblem, one)
}
