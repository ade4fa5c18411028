package sim

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// hostsOnly is a world that starts no process.
type hostsOnly struct{ *simulation }

func (hostsOnly) Start(director.Process) {}

// lines returns the origin's host and hosts 1 to 4, which are a crowd with these
// keys. Without any, a path takes 20 ms, and a datagram 1 ms to leave a crowd's host.
func lines(t *testing.T, keys string) *simulation {
	t.Helper()
	sc, err := scenario.Parse([]byte(`duration_s = 1000
stream = { mbps = 2 }
origin = { upload_mbps = 1000 }
network = { rtt_ms = 40 }
[[crowd]]
count = 4
arrive_s = 0
download_mbps = 1000
upload = [{ share = 1, mbps = 9.824 }]
` + keys))
	if err != nil {
		t.Fatal(err)
	}
	s := &simulation{scenario: sc, checker: check.New(sc)}
	s.shared = map[check.HostID]*sharedAddress{}
	s.init(sc, 1)
	s.shards[0].worker = s.workers[0]
	d, err := director.New(sc, hostsOnly{s}, s.checker)
	if err != nil {
		t.Fatal(err)
	}
	d.StartOrigin()
	d.Step(0)
	s.eachHost(func(h *host) { h.seats[0] = &process{host: h, paused: true, wake: never} })
	return s
}

// A delivery is a run of datagrams as its receiver got it.
type delivery struct {
	to    check.HostID
	from  netip.AddrPort
	after time.Duration
	data  wire.Data
}

// send has a host send one train, and returns what arrives anywhere, in order for each line.
func send(s *simulation, from check.HostID, to netip.AddrPort, at time.Duration) (got []delivery) {
	s.host(from).now = at
	s.host(from).transmit(&process{}, &wire.Packet{Addr: to, Data: wire.Data{Count: fullTrain, Total: fullTrain, Bytes: make([]byte, fullTrain*wire.FragmentSize)}})
	s.turn ^= 1
	s.sortPost(s.shards[0])
	for place, first := range s.shards[0].hosts {
		box := &s.shards[0].mailboxes[place]
		for box.next() != never {
			l := box.take()
			h := first.household[l.event.onLine]
			if h.now = l.at; l.landed {
				got = append(got, delivery{h.id, l.event.packet.Addr, l.at - at, l.packet().Data})
			} else {
				h.land(box, l)
			}
		}
		box.tidy()
	}
	return got
}

func ownAddr(s *simulation, id check.HostID, ipv6 bool) netip.AddrPort {
	r := s.host(id).router
	return netip.AddrPortFrom(r.Own(r.Public, ipv6).AddrPort().Addr(), firstPort)
}

// eachWay sends trains a second apart from host 1 to the origin, and then from the origin to host 1.
func eachWay(t *testing.T, keys string, trains int, judge func(got []delivery)) {
	t.Helper()
	for from := range check.HostID(2) {
		s := lines(t, keys)
		var got []delivery
		for i := range trains {
			got = append(got, send(s, from, ownAddr(s, 1-from, false), time.Duration(i)*time.Second)...)
		}
		judge(got)
	}
}

func datagrams(got []delivery) (n int) {
	for _, d := range got {
		n += int(d.data.Count)
	}
	return n
}

func TestACrowdsRoundTripAndLossAreAveragedWithTheOtherEnd(t *testing.T) {
	eachWay(t, "rtt_ms = 600\nloss = 0.4", 500, func(got []delivery) {
		if n := datagrams(got); n < 2300 || n > 2500 || got[0].after < 160*time.Millisecond || got[0].after > 167*time.Millisecond {
			t.Errorf("%d of 3000 datagrams came, the first after %v; want 2400 after 160 ms", n, got[0].after)
		}
	})
}

func TestACrowdsQueueReplacesTheNetworks(t *testing.T) {
	s := lines(t, "queue_ms = 3.5")
	if n := datagrams(send(s, 1, s.originAddress(), 0)); n != 4 {
		t.Errorf("a queue of 3.5 ms passed %d datagrams, want 4", n)
	}
}

func TestJitterLetsTheDatagramsOfATrainOvertake(t *testing.T) {
	eachWay(t, "jitter_ms = 30", 1, func(got []delivery) {
		inOrder := slices.IsSortedFunc(got, func(a, b delivery) int { return int(a.data.First) - int(b.data.First) })
		if len(got) != fullTrain || inOrder || got[0].after < 20*time.Millisecond || got[fullTrain-1].after > 57*time.Millisecond {
			t.Errorf("%d runs came, in order: %v", len(got), inOrder)
		}
	})
}

func TestAStallHoldsEverythingAndLosesNothing(t *testing.T) {
	eachWay(t, "stalls = { every_s = 1.9, for_ms = 400 }", 4, func(got []delivery) {
		if datagrams(got) != 4*fullTrain {
			t.Fatalf("%d datagrams came", datagrams(got))
		}
		for i, d := range got { // only the train of 2 s meets the stall
			if held := d.after >= 300*time.Millisecond; held != (i == 2) || d.after > 330*time.Millisecond {
				t.Errorf("train %d took %v", i, d.after)
			}
		}
	})
}

func TestTheMTUCountsTheIPHeader(t *testing.T) {
	for keys, want := range map[string]int{"mtu = 1228": fullTrain, "mtu = 1227": 0} {
		eachWay(t, keys, 1, func(got []delivery) {
			if datagrams(got) != want {
				t.Errorf("with %s, %d datagrams came", keys, datagrams(got))
			}
		})
	}
	if s := lines(t, "mtu = 1247\nfamily = 'ipv6'"); len(send(s, 1, inIPv6(s.originAddress()), 0)) > 0 {
		t.Error("an IPv6 packet of 1,248 bytes passed an MTU of 1,247")
	}
}

func TestAHostReachesItsOwnFamilies(t *testing.T) {
	for family, want := range map[string][]bool{"ipv4": {true}, "ipv6": {false, true}, "dual": {true, true}} {
		s := lines(t, "unreachable = 1\nfamily = '"+family+"'")
		var reached []bool
		for _, origin := range s.origins(s.originAddress()) {
			if len(send(s, 0, ownAddr(s, 1, true), 0)) > 0 {
				t.Errorf("%s: a train got in unasked", family)
			}
			got := send(s, 1, origin, 0)
			reached = append(reached, len(got) == 1 && got[0].from.Addr().Is4() == origin.Addr().Is4() && len(send(s, 0, got[0].from, time.Second)) == 1)
		}
		if !slices.Equal(reached, want) {
			t.Errorf("%s reached the link's addresses: %v, want %v", family, reached, want)
		}
	}
}

// behindATrain is how long a train waits for another on the origin's downlink of 1 Gbps.
const behindATrain = fullTrain * fullSize * 8 * time.Nanosecond

func TestHostsOfALineShareItsUplinkAndALAN(t *testing.T) {
	s := lines(t, "per_line = 2")
	one, three, two := send(s, 1, s.originAddress(), 0)[0], send(s, 3, s.originAddress(), 0)[0], send(s, 2, s.originAddress(), 0)[0]
	if one.from.Addr() != two.from.Addr() || one.from.Addr() == three.from.Addr() || two.after < one.after+5*time.Millisecond || three.after != one.after+behindATrain {
		t.Errorf("seen at %v, %v and %v, after %v, %v and %v", one.from, two.from, three.from, one.after, two.after, three.after)
	}
	for to, from := range map[netip.AddrPort]netip.AddrPort{ownAddr(s, 2, false): ownAddr(s, 1, false), two.from: one.from} {
		if got := send(s, 1, to, time.Second); len(got) != 1 || got[0].to != 2 || got[0].from != from || got[0].after > time.Millisecond {
			t.Errorf("a train to %v did not come at once from %v", to, from)
		}
	}
	if got := send(s, 3, ownAddr(s, 2, false), time.Second); !ownAddr(s, 2, false).Addr().IsPrivate() || got[0].to != 4 {
		t.Errorf("a private address led from host 3 to host %d", got[0].to)
	}
}

func TestHostsAtAnAddressHaveTheirOwnUplinks(t *testing.T) {
	s := lines(t, "per_address = 4\nunreachable = 1")
	one, two := send(s, 1, s.originAddress(), 0)[0], send(s, 2, s.originAddress(), 0)[0]
	if one.from.Addr() != two.from.Addr() || one.from == two.from || two.after != one.after+behindATrain {
		t.Errorf("seen at %v and %v, after %v and %v", one.from, two.from, one.after, two.after)
	}
	if len(send(s, 2, one.from, time.Second)) > 0 {
		t.Error("a neighbour got in unasked")
	}
	if got := send(s, 1, two.from, time.Second); len(got) != 1 || got[0].to != 2 || got[0].after < 20*time.Millisecond {
		t.Errorf("%d trains came through the hole, or one came at LAN speed", len(got))
	}
	if e := netmodel.EndpointOf(ownAddr(s, 1, false)); !e.IsPrivate() || len(send(s, 2, e.AddrPort(), time.Second)) > 0 {
		t.Error("hosts that only share an address have a LAN")
	}
}

func TestSharedLinesDoNotDependOnTheWorkers(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse([]byte(`duration_s = 15
stream = { mbps = 0.5 }
origin = { upload_mbps = 20 }
network = { rtt_ms = [20, 160], loss = 0.01 }
churn = { per_min = 1, replace = true }
fault = [{ at_s = 5, do = "readdress", who = "random", count = 5 }, { at_s = 5, do = "throttle", who = "random", count = 5, mbps = 1 }]
[[crowd]]
count = 120
arrive_s = [0, 3]
upload = [{ share = 1, mbps = [2, 10] }]
unreachable = 0.5
family = "dual"
jitter_ms = 10
stalls = { every_s = [2, 8], for_ms = [50, 300] }
per_line = 3
per_address = 6
`))
	if err != nil {
		t.Fatal(err)
	}
	alone, err := Run(t.Context(), sc, Options{Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	together, err := Run(t.Context(), sc, Options{Workers: 2})
	if err != nil || !reflect.DeepEqual(alone, together) || alone.ViewersPeak < 60 {
		t.Errorf("the reports differ, or only %d viewers played: %v", alone.ViewersPeak, err)
	}
}
