package lan

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/mdns/v2"
	"golang.org/x/net/ipv4"

	"umbra/internal/net/wire"
)

// askEvery repeats a question by multicast, which Wi-Fi sends only once.
const askEvery = 500 * time.Millisecond

// Network is the computer's LANs, while the program answers to its name there.
type Network interface {
	// Subnets returns the computer's own addresses, each with the length of its subnet's prefix.
	Subnets() []netip.Prefix
	// Find returns the address of the host that has a name, or zero if ctx ends first.
	Find(ctx context.Context, name string) netip.Addr
	Close()
}

// sharedNetwork is open for as long as any path's search needs it.
type sharedNetwork struct {
	mu      sync.Mutex
	network Network
	users   int
}

func (s *sharedNetwork) join(open func() Network) Network {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users == 0 {
		s.network = open()
	}
	s.users++
	return s.network
}

func (s *sharedNetwork) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users--
	if s.users == 0 {
		s.network.Close()
	}
}

// system is the real Network.
type system struct {
	subnets []netip.Prefix
	names   *mdns.Conn // nil if no interface takes multicast, or the system refuses it
	stop    context.CancelFunc
}

// Join is Config.Join for the computer's real interfaces. It uses multicast only on those that have a private IPv4 address.
func Join(bound netip.Addr, name string) Network {
	ctx, stop := context.WithCancel(context.Background())
	s := &system{stop: stop}
	var multicast, withoutIPv6 []net.Interface
	interfaces, _ := net.Interfaces() // without them there is no LAN
	for _, device := range interfaces {
		subnets := subnetsOf(device, bound)
		s.subnets = append(s.subnets, subnets...)
		if device.Flags&net.FlagMulticast != 0 && slices.ContainsFunc(subnets, func(p netip.Prefix) bool { return p.Addr().Is4() }) {
			multicast = append(multicast, device)
			if lacksIPv6(subnetsOf(device, netip.IPv6Unspecified())) {
				withoutIPv6 = append(withoutIPv6, device)
			}
		}
	}
	if len(multicast) == 0 {
		return s
	}
	var socket *ipv4.PacketConn
	if s.names, socket = answerTo(name, multicast); s.names != nil && name != "" {
		for _, device := range withoutIPv6 {
			go denyIPv6(ctx, name, func(message []byte) { sendOn(socket, device, message) })
		}
	}
	return s
}

// subnetsOf returns the addresses at which neighbours can reach a socket on an interface.
func subnetsOf(device net.Interface, bound netip.Addr) []netip.Prefix {
	if device.Flags&net.FlagUp == 0 || device.Flags&net.FlagLoopback != 0 {
		return nil
	}
	addrs, _ := device.Addrs()
	return subnetsAmong(addrs, bound)
}

// subnetsAmong keeps the private IPv4 addresses, and the public and private IPv6 ones. Multicast DNS may answer with any of those.
func subnetsAmong(addrs []net.Addr, bound netip.Addr) (subnets []netip.Prefix) {
	for _, addr := range addrs {
		own, err := netip.ParsePrefix(addr.String())
		switch scope := wire.ScopeOf(own.Addr()); {
		case err != nil || !bound.IsUnspecified() && bound != own.Addr():
		case own.Addr().Is4() && scope == wire.Private:
			subnets = append(subnets, own)
		case own.Addr().Is6() && (scope == wire.Public || own.Addr().IsPrivate()):
			subnets = append(subnets, netip.PrefixFrom(own.Addr(), wire.HostOf(own.Addr()).Bits()))
		}
	}
	return subnets
}

// answerTo starts multicast DNS, or returns nil. A program whose port is too low has no name, and can only look others up.
func answerTo(name string, interfaces []net.Interface) (*mdns.Conn, *ipv4.PacketConn) {
	listener, err := net.ListenPacket("udp4", mdns.DefaultAddressIPv4)
	if err != nil {
		return nil, nil
	}
	socket := ipv4.NewPacketConn(listener)
	options := []mdns.ServerOption{
		mdns.WithInterfaces(interfaces...), mdns.WithCacheRefresh(false), mdns.WithQueryInterval(askEvery),
		mdns.WithLoggerFactory(&logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}),
	}
	if name != "" {
		options = append(options, mdns.WithLocalNames(name))
	}
	names, err := mdns.NewServer(socket, nil, options...)
	if err != nil {
		socket.Close()
		return nil, nil
	}
	return names, socket
}

func (s *system) Subnets() []netip.Prefix { return s.subnets }

func (s *system) Find(ctx context.Context, name string) netip.Addr {
	if s.names == nil {
		return netip.Addr{}
	}
	_, addr, _ := s.names.QueryAddr(ctx, name)
	return addr.Unmap()
}

func (s *system) Close() {
	s.stop()
	if s.names != nil {
		s.names.Close()
	}
}
