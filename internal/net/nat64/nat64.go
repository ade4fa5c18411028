// Package nat64 lets a computer that has only IPv6 reach IPv4 peers through its network's translator, as on many mobile networks.
// The rest of the program goes on seeing IPv4 addresses, and so behaves as it does behind any other NAT.
package nat64

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// checkEvery is the least time between two looks at the network.
	checkEvery = 5 * time.Second
	// A name server that makes up IPv6 addresses reveals their prefix when it is asked for this name (RFC 7050).
	probeName = "ipv4only.arpa"
	// reservedByte is skipped when an IPv4 address is written into an IPv6 one (RFC 6052).
	reservedByte = 8
)

var (
	probeAddresses = [...]netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}
	prefixLengths  = [...]int{96, 64, 56, 48, 40, 32}
)

// Translator changes addresses at the socket. It changes none until Refused has found a translator, and none
// once IPv4 works again. The zero value is ready, and safe for concurrent use.
type Translator struct {
	// LookUp replaces the system's resolver, if it is set.
	LookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	prefix  atomic.Pointer[netip.Prefix]
	resting atomic.Bool // a check is under way, or has just ended
}

// Out returns where to send a datagram that is meant for addr.
func (t *Translator) Out(addr netip.AddrPort) netip.AddrPort {
	prefix := t.prefix.Load()
	if prefix == nil || !translatable(addr.Addr()) {
		return addr
	}
	t.check(addr) // the computer may have moved to another network
	return netip.AddrPortFrom(embed(*prefix, addr.Addr()), addr.Port())
}

// In returns who has sent a datagram that came from addr.
func (t *Translator) In(addr netip.AddrPort) netip.AddrPort {
	if prefix := t.prefix.Load(); prefix != nil && prefix.Contains(addr.Addr()) {
		return netip.AddrPortFrom(extract(prefix.Bits(), addr.Addr()), addr.Port())
	}
	return addr
}

// Refused says that the system would not send to addr.
func (t *Translator) Refused(addr netip.AddrPort) {
	if translatable(addr.Addr()) {
		t.check(addr)
	}
}

func translatable(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// check finds out, in the background, whether there is a route to an IPv4 address, and if not, whether there is a translator.
func (t *Translator) check(addr netip.AddrPort) {
	if t.resting.Load() || t.resting.Swap(true) {
		return
	}
	// Connecting a UDP socket sends nothing, but fails without a route.
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(addr))
	go func() {
		if err == nil {
			conn.Close()
			t.prefix.Store(nil)
		} else {
			t.discover()
		}
		time.AfterFunc(checkEvery, func() { t.resting.Store(false) })
	}()
}

// discover keeps the last prefix if the name server does not answer.
func (t *Translator) discover() {
	lookUp := t.LookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupNetIP
	}
	ips, _ := lookUp(context.Background(), "ip6", probeName)
	for _, ip := range ips {
		for _, bits := range prefixLengths {
			if inside := extract(bits, ip); inside == probeAddresses[0] || inside == probeAddresses[1] {
				t.prefix.Store(new(netip.PrefixFrom(ip, bits).Masked()))
				return
			}
		}
	}
}

// places returns where the bytes of an IPv4 address stand after a prefix of that length.
func places(bits int) (at [4]int) {
	for i, next := 0, bits/8; i < len(at); i, next = i+1, next+1 {
		if next == reservedByte {
			next++
		}
		at[i] = next
	}
	return at
}

func embed(prefix netip.Prefix, ip netip.Addr) netip.Addr {
	six, four := prefix.Addr().As16(), ip.As4()
	for i, at := range places(prefix.Bits()) {
		six[at] = four[i]
	}
	return netip.AddrFrom16(six)
}

func extract(bits int, ip netip.Addr) netip.Addr {
	six, at := ip.As16(), places(bits)
	return netip.AddrFrom4([4]byte{six[at[0]], six[at[1]], six[at[2]], six[at[3]]})
}
