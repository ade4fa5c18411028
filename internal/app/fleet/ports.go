package fleet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/base/wait"
)

const (
	// A TCP port that was open is called again after so many looks.
	retestOpen = 60
	// One that was closed is called sooner, since its owner may be opening it.
	retestClosed = 10
	// callTime allows for two lost packets.
	callTime = 5 * time.Second
	// callsPerSecond go to the operator's servers at most, and as many to volunteers'.
	callsPerSecond = 25
)

// TestPorts calls each server's TCP port now and then, until ctx ends. It calls only the address and port number that the server has
// proved to be its own, and sends nothing there. The call shows the origin's address, so it is made only where mayCall allows.
func (l *List) TestPorts(ctx context.Context, mayCall func(netip.AddrPort) bool) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wait.For(ctx, time.Second) {
		for key, addr := range l.dueForTest() {
			if mayCall(addr) {
				calls.Go(func() { l.tested(key, addr, call(ctx, addr)) })
			}
		}
	}
	return nil
}

func call(ctx context.Context, addr netip.AddrPort) Port {
	conn, err := (&net.Dialer{Timeout: callTime}).DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return Closed
	}
	conn.Close()
	return Open
}

func (l *List) dueForTest() map[string]netip.AddrPort {
	l.mu.Lock()
	defer l.mu.Unlock()
	due, byOwner := map[string]netip.AddrPort{}, map[bool]int{}
	for key, e := range l.entries {
		if e.State == Up && e.testAt <= l.looks && byOwner[e.Own] < callsPerSecond {
			due[key], e.testAt = e.Addr, l.looks+retestClosed
			byOwner[e.Own]++
		}
	}
	return due
}

func (l *List) tested(key string, addr netip.AddrPort, found Port) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entries[key]
	if e == nil || e.Addr != addr {
		return
	}
	e.TCP = found
	if found == Open {
		e.testAt = l.looks + retestOpen
	}
}
