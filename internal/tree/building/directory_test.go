package building

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
	"umbra/lab/knownbug"
)

type directoryRig struct {
	Directory
	out outbox
	now unit.Instant
}

func newDirectoryRig(upload unit.Rate) *directoryRig {
	r := &directoryRig{now: start}
	n := newNode(id(1000), &r.out)
	n.Uplink.Declare(upload)
	r.Directory = NewDirectory(n, [32]byte{1})
	return r
}

func school(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), uint16(port))
}

var elsewhere = netip.MustParseAddrPort("203.0.113.2:5000")

func newcomer(n int) wire.Visit {
	return wire.Visit{Self: wire.Door{ID: id(n), Head: wire.Head{Tag: id(n).Tag(), Merit: wire.FeedsIndoors, Screens: 1}, Free: 8, Spare: 16}}
}

// member is a screen in a tree that has the full picture.
func member(n, head int, depth uint8) wire.Visit {
	v := newcomer(n)
	v.Self.Head, v.Self.Depth = wire.Head{Tag: id(head).Tag(), Merit: wire.FeedsIndoors | wire.AsksOutside | wire.GetsFull, Screens: 30}, depth
	return v
}

func (r *directoryRig) send(from netip.AddrPort, m wire.Indoors) []wire.Packet {
	r.Receive(r.now, from, &m)
	return r.out.take()
}

func (r *directoryRig) visit(from netip.AddrPort, v wire.Visit) *wire.Doors {
	return r.send(from, wire.Indoors{Visit: &v})[0].Msg.(*wire.Indoors).Doors
}

func (r *directoryRig) ring(from netip.AddrPort, pass uint64, to int) []wire.Packet {
	return r.send(from, wire.Indoors{Ring: &wire.Ring{Pass: pass, From: id(999), To: id(to), Card: wire.Card{1}}})
}

func named(m *wire.Doors) (screens []int) {
	for _, d := range m.Doors {
		screens = append(screens, int(d.ID.Name))
	}
	return screens
}

func TestScreensHearOnlyOfTheirOwnAddress(t *testing.T) {
	r, head := newDirectoryRig(100*unit.Mbps), member(1, 1, 0)
	r.visit(school(1), head)
	if m := r.visit(elsewhere, newcomer(2)); len(m.Doors) > 0 || m.Company {
		t.Errorf("another address is told %+v", m)
	}
}

// A bridge or a Wi-Fi extender can show one router to a LAN under several hardware addresses.
func TestTheLineOnlyOrdersTheDoors(t *testing.T) {
	r := newDirectoryRig(100 * unit.Mbps)
	for n := 1; n <= 2; n++ {
		head := member(n, n, 0)
		head.Line = wire.Line(n)
		r.visit(school(n), head)
	}
	for line, want := range map[wire.Line][]int{1: {1, 2}, 2: {2, 1}} {
		v := newcomer(3)
		v.Line = line
		if got := named(r.visit(school(3), v)); !slices.Equal(got, want) {
			t.Errorf("line %d is told of %v", line, got)
		}
	}
}

func TestOnlyTheFirstOfACrowdIsToldOfNobody(t *testing.T) {
	r := newDirectoryRig(100 * unit.Mbps)
	for n := 1; n <= 50; n++ {
		if got := named(r.visit(school(n), newcomer(n))); (len(got) == 0) != (n == 1) {
			t.Fatalf("screen %d is told of %v", n, got)
		}
	}
}

func TestAnAnswerHasTheShallowestDoorOfEachBuilding(t *testing.T) {
	r := newDirectoryRig(100 * unit.Mbps)
	for head := 100; head <= 400; head += 100 {
		for depth := range 10 {
			r.visit(school(head+depth), member(head+depth, head, uint8(depth)))
		}
	}
	v := newcomer(1)
	v.Foreign = []identity.Tag{id(200).Tag()}
	got := named(r.visit(school(1), v))
	if first := slices.Sorted(slices.Values(got[:3])); !slices.Equal(first, []int{100, 300, 400}) {
		t.Errorf("the doors are %v", got)
	}
}

func TestCardsStayWithinOneAddress(t *testing.T) {
	r := newDirectoryRig(100 * unit.Mbps)
	pass, otherPass := r.visit(school(1), member(1, 1, 0)).Pass, r.visit(elsewhere, newcomer(2)).Pass
	for name, sent := range map[string][]wire.Packet{
		"from elsewhere":             r.ring(elsewhere, otherPass, 1),
		"with the school's own pass": r.ring(elsewhere, pass, 1),
		"with a forged source":       r.ring(school(2), otherPass, 1),
	} {
		if len(sent) > 0 {
			t.Errorf("a card %s is passed on", name)
		}
	}
	if sent := r.ring(school(2), pass, 1); len(sent) != 1 || sent[0].Addr != school(1) {
		t.Errorf("a neighbour's card makes the directory send %+v", sent)
	}
}

func TestForgedVisitsDisplaceNoScreenThatIsThere(t *testing.T) {
	r, head := newDirectoryRig(100*unit.Mbps), member(1, 1, 0)
	head.Pass = r.visit(school(1), head).Pass
	r.visit(school(1), head)
	for n := 1; n < 3*maxListings; n++ {
		if m := r.visit(school(9), newcomer(n)); m.Screens > maxListings {
			t.Fatalf("%d screens are listed", m.Screens)
		}
	}
	if sent := r.ring(school(2), head.Pass, 1); len(sent) != 1 || sent[0].Addr != school(1) {
		t.Errorf("a card for the head makes the directory send %+v", sent)
	}
}

func TestAnAbsentHeadIsCalledBackOnlyByAPublicIntroducer(t *testing.T) {
	for via, want := range map[netip.AddrPort]int{elsewhere: 1, netip.MustParseAddrPort("192.168.1.1:53"): 0} {
		r, head := newDirectoryRig(100*unit.Mbps), member(1, 1, 0)
		head.Via = via
		pass := r.visit(school(1), head).Pass
		r.now = r.now.Add(time.Minute)
		sent := slices.Concat(r.ring(school(2), pass, 1), r.ring(school(2), pass, 1))
		if calls := slices.DeleteFunc(sent, func(p wire.Packet) bool { return p.Addr != via }); len(calls) != want {
			t.Errorf("%v is sent %+v", via, calls)
		}
	}
}

func TestAFloodOfVisitsIsNotAmplifiedAndTakesLittleUpload(t *testing.T) {
	const upload, lasts = 10 * unit.Mbps, 10 * time.Second
	r, bytes := newDirectoryRig(upload), 0
	for n := 0; r.now.Sub(start) < lasts; n++ {
		r.now = r.now.Add(time.Millisecond)
		question := wire.Indoors{Visit: new(newcomer(1 + n%20))}
		for _, p := range r.send(netip.MustParseAddrPort("[2001:db8::1]:5000"), question) {
			bytes += p.Size()
			if p.Size() > wire.SizeOf(&question) {
				t.Fatalf("%d bytes answer %d", p.Size(), wire.SizeOf(&question))
			}
		}
	}
	if most := upload.Times(tuning.DirectoryShare).Bytes(lasts + directoryBurst + time.Second); bytes == 0 || bytes > most {
		t.Errorf("it sent %d bytes, of %d", bytes, most)
	}
}

func TestADirectoryIsBoundedAndKeepsThoseThatVisit(t *testing.T) {
	r := newDirectoryRig(100_000 * unit.Mbps)
	for n := range 3 * generation {
		if n%(generation/4) == 0 {
			r.visit(school(1), member(1, 1, 0))
		}
		r.visit(netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(n >> 16), byte(n >> 8), byte(n)}), 5000), newcomer(2))
	}
	if addresses := len(r.newer) + len(r.older); addresses > 2*generation || len(r.visit(school(2), newcomer(2)).Doors) != 1 {
		t.Errorf("it has %d addresses, or has lost the school", addresses)
	}
}

func TestALineIsCrowdedOnlyIfManyAtItsAddressSaySo(t *testing.T) {
	for _, c := range []struct {
		screens, squeezed int
		want              wire.Squeeze
	}{{20, 2, wire.NoSqueeze}, {20, 3, wire.AllSqueezed}, {200, 10, wire.NoSqueeze}} {
		r := newDirectoryRig(100 * unit.Mbps)
		var last *wire.Doors
		for n := range c.screens {
			last = r.visit(school(1+n), newcomer(1+n))
		}
		for n := range c.squeezed {
			v := newcomer(1 + n)
			v.Pass, v.Squeeze = last.Pass, wire.AllSqueezed
			last = r.visit(school(1+n), v)
		}
		if last.Squeeze != c.want {
			t.Errorf("%+v: got %d", c, last.Squeeze)
		}
	}
}

func TestAFloodOfVisitsLeavesOtherAddressesTheirAnswers(t *testing.T) {
	// unanswered counts the school's visits, of 100 in 10 s, that get no answer beside so many from elsewhere in each millisecond.
	unanswered := func(flood int) (count int) {
		r := newDirectoryRig(10 * unit.Mbps)
		for ms := range 10_000 {
			r.now = r.now.Add(time.Millisecond)
			for range flood {
				r.send(elsewhere, wire.Indoors{Visit: new(newcomer(1 + ms%20))})
			}
			if ms%100 == 0 && len(r.send(school(1), wire.Indoors{Visit: new(newcomer(50))})) == 0 {
				count++
			}
		}
		return count
	}
	if count := unanswered(0); count > 0 {
		t.Fatalf("with no flood, %d visits get no answer", count)
	}
	var seen error
	if count := unanswered(2); count > 0 {
		seen = fmt.Errorf("%d of 100 visits get no answer", count)
	}
	knownbug.Open(t, "One stranger can use up an entry peer's answers to screens, so that a building's screens each take their own copy.", seen)
}

func TestScreensThatDoNotExistHideNoRealOne(t *testing.T) {
	r, head := newDirectoryRig(100*unit.Mbps), member(1, 1, 0)
	head.Pass = r.visit(school(1), head).Pass
	r.visit(school(1), head)
	if got := named(r.visit(school(2), newcomer(2))); !slices.Contains(got, 1) {
		t.Fatalf("with no liar, a joiner is told of %v", got)
	}
	for n := 100; n < 300; n++ {
		invented := member(n, n, 0)
		invented.Pass = head.Pass // the liar is at the same address
		r.visit(school(9), invented)
	}
	var seen error
	if got := named(r.visit(school(3), newcomer(3))); !slices.Contains(got, 1) {
		seen = fmt.Errorf("a joiner is told only of %v", got)
	}
	knownbug.Open(t, "Somebody at a building's public address can list screens that do not exist, which hides the real ones from a joiner.", seen)
}
