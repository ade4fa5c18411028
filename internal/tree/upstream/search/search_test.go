package search

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// void is a network in which nobody answers.
type void struct{}

func (void) Send(*wire.Packet)  {}
func (void) Forget(wire.ConnID) {}

// orphan owns a search in need, and would take any parent.
type orphan struct{}

func (orphan) Intent() wire.Intent            { return wire.Need }
func (orphan) Wants(identity.ID, bool) bool   { return true }
func (orphan) Dials() (atOnce, most int)      { return 4, MaxAttempts }
func (orphan) Waits(unit.Instant, int) bool   { return false }
func (orphan) Ask(unit.Instant, *parent.Link) {}
func (orphan) GaveUp(unit.Instant, *Attempt)  {}
func (orphan) OriginAddr() netip.AddrPort     { return netip.AddrPort{} }
func (orphan) SparesOrigin() bool             { return false }
func (orphan) AbandonDial(*wire.Contact)      {}

func searchInNeed() *Search {
	n := &local.Node{ID: identity.ID{Name: 1000}, Tuning: &tuning.Default, Uplink: new(lane.Uplink), Rand: rand.New(rand.NewPCG(1, 1))}
	n.Conns = conn.Table{Config: conn.Config{Network: void{}, Rand: n.Rand, Uplink: n.Uplink}, NAT: nat.New(n.ID, wire.Open)}
	return new(New(n, new(line.New(n)), orphan{}, orphan{}))
}

func candidate(name byte, features wire.Features) wire.Offer {
	o := OpenAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, name}), 7000))
	o.ID, o.Features = identity.ID{Name: identity.Name(name)}, features
	return o
}

func (s *Search) dialled() (names []identity.Name) {
	for _, a := range s.Attempts {
		names = append(names, a.Link.Peer.ID.Name)
	}
	return names
}

func TestAPeerThatIsNamedTwiceIsDialledOnce(t *testing.T) {
	now := unit.Instant(time.Hour)
	s := searchInNeed()
	s.Consider(candidate(1, 0), candidate(2, 0))
	s.ForgetTried()
	s.Consider(candidate(2, 0))
	s.dialMore(now)
	if got := s.dialled(); !slices.Equal(got, []identity.Name{2, 1}) {
		t.Errorf("it dialled %v", got)
	}
}

func TestDialsToBrowsersKeepNoViewerInNeedFromAProgram(t *testing.T) {
	const program = 99
	now := unit.Instant(time.Hour)
	s := searchInNeed()
	for name := range byte(MaxAttempts + 2) {
		s.Queue = append(s.Queue, candidate(name+1, wire.Browser))
	}
	s.Queue = append(s.Queue, candidate(program, 0))
	s.dialMore(now)
	if got := s.dialled(); !slices.Contains(got, program) {
		t.Errorf("it dialled only %v", got)
	}
}

func TestAPeerWhoseAnswerWasHeldUpIsDialledAfresh(t *testing.T) {
	for took, afresh := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		now := unit.Instant(time.Hour)
		s := searchInNeed()
		s.node.Conns.Closed = func(_ unit.Instant, c *conn.Conn) { s.Forget(c.Role.(*parent.Link)) }
		s.Consider(candidate(1, 0))
		s.dialMore(now)
		first := s.Attempts[0].Link
		now = now.Add(took)
		s.node.Conns.Receive(now, &wire.Packet{Local: first.Name(), Remote: 1, Peer: first.Peer.ID, Msg: &wire.Accept{}})
		s.RetryDue(now)
		s.dialMore(now)
		if len(s.Attempts) != 1 || s.Attempts[0].Link.Dialling() != afresh {
			t.Errorf("after an answer that took %v, want a fresh dial: %v", took, afresh)
		}
	}
}
