package check

import (
	"math"
	"testing"

	"umbra/internal/stream/chunk"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

var (
	cone      = Connection{Access: netmodel.Access{NAT: netmodel.ConeNAT}}
	symmetric = Connection{Access: netmodel.Access{NAT: netmodel.SymmetricNAT}}
	onlyIPv6  = Connection{Access: netmodel.Access{Family: netmodel.IPv6}}
	onlyTCP   = Connection{Access: cone.Access, Kind: scenario.Browser, NoUDP: true}
	phone     = Connection{Kind: scenario.Phone}
)

// viewerOn starts a viewer at 0 s, which plays throughout or is queued throughout.
func (r run) viewerOn(c Connection, uploadMbps float64, plays bool) {
	p := r.start(0, uploadMbps)
	r.Connect(r.procs[p].host, r.procs[p].host, c)
	if !plays {
		r.state(p, 1, stateQueued)
		return
	}
	r.state(p, 0, stateLive)
	r.play(p, 0, 58, 1.5)
}

func TestSafeSlotsCountEachLineOnce(t *testing.T) {
	r := newRun()
	first := r.start(0, 10)
	host := r.AddHost(10)
	r.Connect(host, 1, Connection{})
	second := r.Start(at(5), r.AddPeer(), host, false)
	r.Stop(at(10), first)
	r.Throttle(at(12), 1, 5)
	r.Throttle(at(14), 1, 10)
	r.Stop(at(20), second)
	timeline := r.finish().Timeline
	for second, want := range map[int]int{2: 8, 7: 8, 13: 6, 15: 8, 25: 4} {
		if got := timeline[second].SafeSlots; got != want {
			t.Errorf("%d safe slots at %d s, want %d", got, second, want)
		}
	}
}

// The origin's four slots are taken by viewers like the one that waits. Only a fifth peer has more.
func TestARelaysSlotsCountForThoseWhoCanReachIt(t *testing.T) {
	for _, test := range []struct {
		name          string
		relay, waiter Connection
		wronglyQueued int
	}{
		{"an open relay", Connection{}, symmetric, 1},
		{"two ordinary NATs", cone, cone, 1},
		{"an ordinary and a symmetric NAT", cone, symmetric, 0},
		{"a relay behind a symmetric NAT", symmetric, Connection{}, 0},
		{"another family", onlyIPv6, cone, 0},
		{"TCP to an open program", Connection{}, onlyTCP, 1},
		{"TCP to an open browser", Connection{Kind: scenario.Browser}, onlyTCP, 0},
		{"TCP to a NAT", cone, onlyTCP, 0},
		{"a phone", phone, cone, 0},
		{"a phone that knows of its Wi-Fi", Connection{Kind: scenario.Phone, WiFi: scenario.WiFiTold}, cone, 1},
	} {
		r := newRun()
		r.Connect(OriginHost, OriginHost, Connection{Access: netmodel.Access{Family: netmodel.Dual}})
		r.viewerOn(test.relay, 50, true)
		for i := range 5 {
			r.viewerOn(test.waiter, 0.5, i < 4)
		}
		if got := r.finish().WronglyQueued; got != test.wronglyQueued {
			t.Errorf("%s: %d wrongly queued, want %d", test.name, got, test.wronglyQueued)
		}
	}
}

func TestSafeSlotsAreThoseOfTheWorstServedPartOfTheCrowd(t *testing.T) {
	r := newRun()
	for range 4 {
		r.viewerOn(cone, 100, true)
		r.viewerOn(symmetric, 100, true)
	}
	// The symmetric half of the crowd needs all four of the origin's slots.
	if got := r.finish().Timeline[10].SafeSlots; got != 8 {
		t.Errorf("%d safe slots, want 8", got)
	}
}

// At 0.868 Mbps a child, the origin can feed 11, and an upload of 4.4 Mbps can feed 5.
func TestRoomUsed(t *testing.T) {
	for _, test := range []struct {
		name            string
		relay, others   Connection
		playing, queued int
		want            float64
	}{
		{"nobody waits", cone, cone, 3, 0, 1},
		{"all could play", cone, cone, 8, 1, 9.0 / 10},
		{"the slots are the limit", cone, cone, 11, 30, 12.0 / 16},
		{"the relay is out of reach", cone, symmetric, 8, 30, 9.0 / 11},
		{"a symmetric NAT feeds open viewers", symmetric, Connection{}, 11, 30, 12.0 / 16},
	} {
		r := newRun()
		r.viewerOn(test.relay, 4.4, true)
		for i := range test.playing + test.queued {
			r.viewerOn(test.others, 0.5, i < test.playing)
		}
		if got := r.finish().RoomUsed; math.Abs(got-test.want) > 1e-9 {
			t.Errorf("%s: got %.3f, want %.3f", test.name, got, test.want)
		}
	}
}

// The origin's 10 Mbps feed 11 children of 0.868 Mbps, and leave 0.452. A small picture takes 0.217.
func TestUploadThatCarriesTheSmallPictureIsNotIdle(t *testing.T) {
	for small, want := range map[int]float64{0: 8.0 / 11, 2: 8.0 / 11, 3: 8.0 / 10, 14: 1} {
		r := newRun()
		r.scenario.Stream.SmallMbps = 0.2
		for i := range 30 {
			r.viewerOn(Connection{}, 0.5, i < 8)
			if id := ProcID(i + 1); i >= 30-small {
				r.Observe(Observation{Kind: SawParent, Picture: chunk.Small, Proc: id, Parent: 0})
			} else if i < 8 { // it has given its small picture up
				r.Observe(Observation{Kind: SawParent, Picture: chunk.Small, Proc: id, Parent: 0})
				r.Observe(Observation{Kind: SawParent, Picture: chunk.Small, Proc: id, At: at(1), Parent: NoProc})
			}
		}
		if got := r.finish().RoomUsed; math.Abs(got-want) > 1e-9 {
			t.Errorf("beside %d small pictures: got %.3f, want %.3f", small, got, want)
		}
	}
}

func TestAPeerThatLeavesAtOnceTakesNoSlotsWithIt(t *testing.T) {
	r := newRun()
	r.Stop(at(5.08), r.start(5.02, 10))
	equal(t, "the safe slots", r.finish().Timeline[10].SafeSlots, 4)
}

func TestARelayIsNoViewer(t *testing.T) {
	r := newRun()
	r.viewerOn(Connection{Kind: scenario.Relay}, 100, true)
	r.watcher(58)
	if got := r.finish(); got.ViewersTried != 1 || got.ViewersPeak != 1 || got.Owed != 53 || got.Timeline[10].SafeSlots != 44 {
		t.Errorf("%d tried, %d at the peak, %d owed, %d safe slots", got.ViewersTried, got.ViewersPeak, got.Owed, got.Timeline[10].SafeSlots)
	}
}
