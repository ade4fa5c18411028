package invite

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	maxPerFamily = 2 // addresses taken from one name's answer for IPv4, and for IPv6
	// Once an address is known, the other look-ups get only stragglersFor more.
	stragglersFor = 500 * time.Millisecond
	// An answer is used without asking again for freshFor.
	freshFor = 2 * time.Second
	// The system's resolver has timeouts of its own, which add up to less than longestLookup.
	longestLookup = time.Minute
)

// resolver looks names up. A look-up outlasts the call that began it, so an answer
// that comes too late for one call serves the next, however slow the name server is.
type resolver struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	answers map[question]*answer
	news    chan struct{} // closed and replaced when a look-up ends
}

// A question asks for one family, because some servers answer only one of the two.
type question struct{ network, host string }

type answer struct {
	asking bool
	at     time.Time
	ips    []netip.Addr // they outlast a failure, unless the server says that there are none
	err    error
}

var system = newResolver(net.DefaultResolver.LookupNetIP)

func newResolver(lookUp func(context.Context, string, string) ([]netip.Addr, error)) *resolver {
	return &resolver{lookUp: lookUp, answers: map[question]*answer{}, news: make(chan struct{})}
}

// Resolve turns addresses into socket addresses, in order and without repeats. It asks about all names at once.
// It waits for the first address for as long as ctx and the system allow, and briefly for the others. It fails only if there is none.
func Resolve(ctx context.Context, addresses []Address) ([]netip.AddrPort, error) {
	return system.resolve(ctx, addresses)
}

func (r *resolver) resolve(ctx context.Context, addresses []Address) ([]netip.AddrPort, error) {
	var stragglers <-chan time.Time
	for ask := true; ; ask = false {
		found, news, err := r.collect(addresses, ask)
		if len(found) > 0 && stragglers == nil {
			stragglers = time.After(stragglersFor)
		}
		if news == nil {
			return found, err
		}
		select {
		case <-news:
		case <-stragglers:
			return found, err
		case <-ctx.Done():
			return found, err
		}
	}
}

// collect returns what is known so far. The channel is nil unless an answer is awaited.
func (r *resolver) collect(addresses []Address, ask bool) (found []netip.AddrPort, news <-chan struct{}, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var failures []error
	for _, a := range addresses {
		var ips []netip.Addr
		if ip, ok := a.IP(); ok {
			ips = append(ips, ip)
		} else {
			four, six := r.answer(question{"ip4", a.Host}, ask), r.answer(question{"ip6", a.Host}, ask)
			ips = slices.Concat(four.ips, six.ips)
			if four.asking || six.asking {
				news, failures = r.news, append(failures, fmt.Errorf("no name server has answered for %s yet", a.Host))
			} else {
				failures = append(failures, four.err)
			}
		}
		for _, ip := range ips {
			if addr := netip.AddrPortFrom(ip.Unmap(), a.Port); !slices.Contains(found, addr) {
				found = append(found, addr)
			}
		}
	}
	if len(found) > 0 {
		return found, news, nil
	}
	return nil, news, errors.Join(failures...)
}

func (r *resolver) answer(q question, ask bool) *answer {
	a := r.answers[q]
	if a == nil {
		a = new(answer)
		r.answers[q] = a
	}
	if ask && !a.asking && time.Since(a.at) >= freshFor {
		a.asking = true
		go r.ask(q, a)
	}
	return a
}

func (r *resolver) ask(q question, a *answer) {
	ctx, cancel := context.WithTimeout(context.Background(), longestLookup)
	defer cancel()
	ips, err := r.lookUp(ctx, q.network, q.host)
	if ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().IsUnspecified() }); err == nil && len(ips) == 0 {
		err = fmt.Errorf("the name server blocks %s", q.host)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); !ok || failure.IsNotFound {
		a.ips = ips[:min(len(ips), maxPerFamily)]
	}
	a.asking, a.at, a.err = false, time.Now(), err
	close(r.news)
	r.news = make(chan struct{})
}

// Loopback returns the address to listen on if the link can only lead to this computer, and otherwise the zero
// value. Such a broadcast has no business on the network. What a name server says does not count, because that can change.
func (l Link) Loopback() (listen netip.Addr) {
	for _, a := range slices.Concat(l.Origins, l.Entries, l.Keepers) {
		switch ip, _ := a.IP(); {
		case ip.Is4() && ip.IsLoopback(), strings.HasSuffix("."+a.Host, ".localhost"):
			listen = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		case !ip.IsLoopback():
			return netip.Addr{}
		case !listen.IsValid():
			listen = ip
		}
	}
	return listen
}
