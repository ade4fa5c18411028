package lan

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// building is a LAN in memory.
type building struct {
	t               *testing.T
	multicast, ipv6 bool

	mu      sync.Mutex
	screens map[netip.AddrPort]*screen
	names   map[string]netip.Addr
	sentTo  map[netip.AddrPort]int
	lookups int
	joined  int // programs that are using multicast now
}

func inBuilding(t *testing.T, test func(b *building)) {
	synctest.Test(t, func(t *testing.T) {
		test(&building{t: t, multicast: true, screens: map[netip.AddrPort]*screen{}, names: map[string]netip.Addr{}, sentTo: map[netip.AddrPort]int{}})
	})
}

// screen is a program in the building, with its socket and its Network.
type screen struct {
	b        *building
	port     *Port
	id       identity.ID
	v4, v6   netip.AddrPort
	name     string
	inbox    chan datagram.Datagram
	got      []datagram.Datagram
	browsers sync.Map // token to path
}

func (b *building) add(number byte) *screen {
	s := &screen{b: b, id: identity.ID{Name: identity.Name(number)}, inbox: make(chan datagram.Datagram, 100)}
	s.v4 = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, number}), 7400)
	s.v6 = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0x0d, 0xb8, 8: 9, 8, 7, 6, 5, 4, 3, number}), 7400)
	s.port = New(Config{Port: s, Addr: s.v4, Join: s.join, Browser: func(token string) (datagram.Path, bool) {
		found, ok := s.browsers.Load(token)
		path, _ := found.(datagram.Path)
		return path, ok
	}})
	b.locked(func() { b.screens[s.v4], b.screens[s.v6] = s, s })
	go s.port.Serve(func(batch []datagram.Datagram) { s.got = append(s.got, batch...) })
	return s
}

func (b *building) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (s *screen) Serve(handle func([]datagram.Datagram)) error {
	for {
		select {
		case d := <-s.inbox:
			handle([]datagram.Datagram{d})
		case <-s.b.t.Context().Done():
			return nil
		}
	}
}

func (s *screen) Queue(datagram.Path, int) []byte { panic("the tests use Write") }
func (s *screen) NewOutbox() datagram.Outbox      { return s }
func (s *screen) Flush()                          {}

func (s *screen) Write(to datagram.Path, data []byte) {
	from := s.v4
	if to.Remote.Addr().Is6() {
		from = s.v6
	}
	s.b.locked(func() {
		s.b.sentTo[to.Remote]++
		if other := s.b.screens[to.Remote]; other != nil {
			other.hear(from, data)
		}
	})
}

func (s *screen) hear(from netip.AddrPort, data []byte) {
	s.inbox <- datagram.Datagram{Path: datagram.Path{Remote: from, OverUDP: true}, Data: bytes.Clone(data)}
}

func (s *screen) join(_ netip.Addr, name string) Network {
	s.b.locked(func() { s.name, s.b.names[name], s.b.joined = name, s.v4.Addr(), s.b.joined+1 })
	return s
}

func (s *screen) Close() {
	s.b.locked(func() { delete(s.b.names, s.name); s.b.joined-- })
}

func (s *screen) Subnets() []netip.Prefix {
	subnets := []netip.Prefix{netip.PrefixFrom(s.v4.Addr(), 24)}
	if s.b.ipv6 {
		subnets = append(subnets, netip.PrefixFrom(s.v6.Addr(), 64))
	}
	return subnets
}

func (s *screen) Find(ctx context.Context, name string) (addr netip.Addr) {
	s.b.locked(func() { addr, s.b.lookups = s.b.names[name], s.b.lookups+1 })
	if s.b.multicast && addr.IsValid() {
		return addr
	}
	<-ctx.Done()
	return netip.Addr{}
}

// ready polls for a card, as the tree does.
func ready(get func() wire.Card) wire.Card {
	get()
	synctest.Wait()
	return get()
}

func (s *screen) offer(to *screen) wire.Card {
	return ready(func() wire.Card { return s.port.Offer(to.id) })
}

func (s *screen) answer(from identity.ID, offer wire.Card) wire.Card {
	return ready(func() wire.Card { return s.port.Answer(from, offer) })
}

func (s *screen) call(other *screen) {
	s.port.Meet(other.id, other.answer(s.id, s.offer(other)))
	synctest.Wait()
}

// talks reports whether datagrams pass both ways, under the addresses that stand for the path.
func talks(a, b *screen) bool {
	synctest.Wait()
	a.got, b.got = nil, nil
	a.port.Write(datagram.Path{Remote: wire.IndoorAddr(b.id)}, []byte{1})
	b.port.Write(datagram.Path{Remote: wire.IndoorAddr(a.id)}, []byte{1})
	synctest.Wait()
	heard := func(s, from *screen) bool {
		return len(s.got) == 1 && s.got[0].Remote == wire.IndoorAddr(from.id) && s.port.Reaches(from.id)
	}
	return heard(a, b) && heard(b, a)
}

func TestProgramsMeetByMulticastOrByIPv6(t *testing.T) {
	for _, c := range []struct{ multicast, ipv6 bool }{{true, false}, {false, true}, {true, true}, {false, false}} {
		inBuilding(t, func(b *building) {
			b.multicast, b.ipv6 = c.multicast, c.ipv6
			one, two := b.add(1), b.add(2)
			one.call(two)
			if got := talks(one, two); got != (c.multicast || c.ipv6) {
				t.Errorf("%+v: they meet is %v", c, got)
			}
			time.Sleep(2 * card.OpenWithin)
			b.locked(func() {
				if b.joined != 0 {
					t.Errorf("%+v: %d still use multicast", c, b.joined)
				}
			})
		})
	}
}

func TestAProgramWithoutNeighboursLeavesMulticastAlone(t *testing.T) {
	inBuilding(t, func(b *building) {
		one, two := b.add(1), b.add(2)
		one.port.Write(datagram.Path{Remote: two.v4}, []byte{1})
		one.answer(two.id, wire.Card("no card"))
		one.port.Meet(two.id, card.Card{Program: true}.Encode())
		if one.port.Reaches(two.id) || one.name != "" || two.name != "" || len(two.got) != 1 {
			t.Errorf("names %q and %q were announced, and %d datagrams passed", one.name, two.name, len(two.got))
		}
	})
}

func TestOffersThatCrossMakeOnePath(t *testing.T) {
	inBuilding(t, func(b *building) {
		one, two := b.add(1), b.add(2)
		first, second := one.offer(two), two.offer(one)
		if !bytes.Equal(one.answer(two.id, second), first) || !bytes.Equal(two.answer(one.id, first), second) || !talks(one, two) {
			t.Error("they did not keep the paths that they had offered")
		}
	})
}

func TestANeighbourThatHasRestartedIsMetAgain(t *testing.T) {
	for _, itCalls := range []bool{false, true} {
		inBuilding(t, func(b *building) {
			one := b.add(1)
			one.call(b.add(2))
			two := b.add(2)
			one.port.Write(datagram.Path{Remote: wire.IndoorAddr(two.id)}, []byte{1})
			time.Sleep(staleAfter)
			if one.port.Reaches(two.id) {
				t.Error("a path that brings no answer counts as open")
			}
			if itCalls {
				two.call(one)
			} else {
				one.call(two)
			}
			if !talks(one, two) {
				t.Errorf("no path, when it calls is %v", itCalls)
			}
		})
	}
}

func TestACardInAParentsNameDoesNotCutItsPath(t *testing.T) {
	inBuilding(t, func(b *building) {
		child, parent, other := b.add(1), b.add(2), b.add(3)
		child.call(parent)
		if child.answer(parent.id, other.offer(child)) != nil || !talks(child, parent) {
			t.Error("the path was replaced")
		}
	})
}

func TestNoCardMakesAProgramSendToAHostOfItsChoosing(t *testing.T) {
	const device = "1f4712db-ea17-4bcf-a596-105139dfd8bf.local"
	honest := card.Card{Program: true, Name: card.Name{1}, Port: 7400}
	for what, c := range map[string]struct {
		card   card.Card
		answer string // that the LAN gives for the card's name
		sends  bool
	}{
		"a neighbour":               {honest, "192.168.1.9", true},
		"a low port":                {card.Card{Program: true, Name: honest.Name, Port: 631}, "192.168.1.9", false},
		"the computer itself":       {honest, "127.0.0.1", false},
		"another private network":   {honest, "10.0.0.1", false},
		"the internet":              {honest, "203.0.113.5", false},
		"every host of the subnet":  {honest, "192.168.1.255", false},
		"the same, on old systems":  {honest, "192.168.1.0", false},
		"a device's own name":       {card.Card{Program: true, Name: card.NameOf(device), Port: 8009}, "", false},
		"the same, from a browser":  {card.Card{Name: card.NameOf(device), Port: 8009}, "", false},
		"the router's IPv6 address": {card.Card{Program: true, IPv6: netip.MustParseAddrPort("[2001:db8::1]:1900")}, "", false},
	} {
		inBuilding(t, func(b *building) {
			name, _ := honest.Host()
			b.ipv6, b.names[device] = true, netip.MustParseAddr("192.168.1.9")
			b.names[name], _ = netip.ParseAddr(c.answer)
			b.add(1).answer(identity.ID{Name: 9}, c.card.Encode())
			time.Sleep(time.Minute)
			b.locked(func() {
				if sent := b.sentTo[netip.MustParseAddrPort("192.168.1.9:7400")]; (len(b.sentTo) > 0) != c.sends || sent > 17 {
					t.Errorf("%s: it sent %v", what, b.sentTo)
				}
			})
		})
	}
}

func TestAFloodOfCardsCostsFewLookups(t *testing.T) {
	inBuilding(t, func(b *building) {
		s := b.add(1)
		for i := range 10_000 {
			s.answer(identity.ID{Name: identity.Name(i % 8)}, card.Card{Program: true, Name: card.Name{1}, Port: 7400, Token: card.Token{byte(i), byte(i >> 8)}}.Encode())
			time.Sleep(time.Millisecond)
		}
		b.locked(func() {
			if b.lookups < 100 || b.lookups > 132 {
				t.Errorf("%d names were looked up in 10 s", b.lookups)
			}
		})
	})
}

func TestATokenOpensAPathOnlyFromInsideTheLAN(t *testing.T) {
	for from, want := range map[string]bool{"192.168.1.9:50000": true, "203.0.113.1:50000": false} {
		for _, browser := range []bool{false, true} {
			inBuilding(t, func(b *building) {
				s, peer, addr := b.add(1), b.add(2), netip.MustParseAddrPort(from)
				offer, _ := card.Decode(s.offer(peer))
				s.hear(addr, greeting(0, card.Token{1}, card.Token{2}))
				s.hear(wire.IndoorAddr(peer.id), []byte{1})
				synctest.Wait()
				if s.port.Reaches(peer.id) || len(s.got) > 0 {
					t.Error("a wrong token, or a forged address, was taken")
				}
				if browser {
					s.browsers.Store(offer.Token.ICE(), datagram.Path{Remote: addr, OverUDP: true})
				} else {
					s.hear(addr, greeting(0, offer.Token, card.Token{2}))
				}
				s.hear(addr, []byte{1})
				synctest.Wait()
				indoors := slices.ContainsFunc(s.got, func(d datagram.Datagram) bool { return wire.IsIndoors(d.Remote) })
				if indoors != want || s.port.Reaches(peer.id) != want {
					t.Errorf("from %s, as a browser %v: indoors is %v", from, browser, indoors)
				}
			})
		}
	}
}
