package fabric

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Config describes one machine's switch.
type Config struct {
	// Now is the lab's clock. All machines' clocks must agree to about a tick.
	Now func() time.Duration
	// Shards is the number of threads that carry traffic.
	Shards int
	// KindOf sorts a datagram by the first byte of its payload.
	KindOf func(first byte) Kind
	// Machine is this machine's number, and Tunnel the way to the others, if any.
	Machine int
	Tunnel  *Tunnel
}

// Load says how well the switch kept up since it was last read.
type Load struct {
	// Lateness has a record for each frame taken from a host and each handed
	// to one. Up to a tick is the switch's grain, and no sign of overload.
	Lateness Lateness
	// Tunnel has a record for each bundle from another machine: how long after
	// it was due the real network brought it.
	Tunnel    Lateness
	Datagrams int64 // delivered
}

// Switch carries UDP and TCP between hosts. Its methods are safe for concurrent use
// until Close.
type Switch struct {
	now     func() time.Duration
	kindOf  kindTable
	machine int
	tunnel  *Tunnel
	shards  []*shard
}

// NewSwitch starts a switch with no hosts.
func NewSwitch(c Config) (*Switch, error) {
	sw := &Switch{now: c.Now, machine: c.Machine, tunnel: c.Tunnel}
	for first := range sw.kindOf {
		sw.kindOf[first] = c.KindOf(byte(first))
	}
	for range c.Shards {
		s, err := newShard(sw, c.Shards)
		if err != nil {
			return nil, fmt.Errorf("start the switch: %w", err)
		}
		sw.shards = append(sw.shards, s)
	}
	for _, s := range sw.shards {
		go s.run()
	}
	if sw.tunnel != nil {
		go sw.tunnel.receive(func(b *bundle) {
			b.crossed = sw.now()
			sw.shard(Address(b.to.IP).Host()).post(b)
		})
	}
	return sw, nil
}

// shardOf scatters the addresses, whose numbers on one machine may share a factor
// with the number of shards. All the hosts at an address are in one shard.
func (sw *Switch) shardOf(host int) int {
	return int(uint64(uint32(host)*0x9e3779b1) * uint64(len(sw.shards)) >> 32)
}

func (sw *Switch) shard(host int) *shard { return sw.shards[sw.shardOf(host)] }

func (sw *Switch) plug(tun int, l Line) (err error) {
	address := l.Address.Host()
	s := sw.shard(address)
	s.do(func() {
		err = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.Host)})
		if err != nil {
			return
		}
		if s.addresses[address].ports == nil {
			s.addresses[address] = newSharers(l.Sharing)
		}
		p := newPort(sw.now(), tun, l, s.addresses[address].firstOnLine(l.Sharing))
		s.ports[l.Host], s.addresses[address].ports[l.Member] = p, p
	})
	return err
}

func (sw *Switch) unplug(l Line) {
	address := l.Address.Host()
	s := sw.shard(address)
	s.do(func() {
		p := s.ports[l.Host]
		_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, p.tun, nil) // it was added
		if s.addresses[address].ports[l.Member] = nil; s.addresses[address].empty() {
			delete(s.addresses, address)
		}
		delete(s.ports, l.Host)
	})
}

// Read returns each host's traffic and the switch's load since the last Read.
func (sw *Switch) Read() (traffic []Traffic, load Load) {
	var mu sync.Mutex
	sw.eachShard(func(s *shard) {
		mu.Lock()
		defer mu.Unlock()
		for _, p := range s.ports {
			if s.addresses[p.line.Address.Host()].firstOnLine(p.line.Sharing) == p { // a line has one rival
				p.traffic.RivalBytes = p.links.Up.TakeRivalBytes(sw.now())
			}
			traffic = append(traffic, p.takeTraffic())
		}
		load.Lateness.Merge(&s.load.Lateness)
		load.Tunnel.Merge(&s.load.Tunnel)
		load.Datagrams += s.load.Datagrams
		s.load = Load{}
	})
	return traffic, load
}

// Close stops the switch. Close its hosts first.
func (sw *Switch) Close() { sw.eachShard(func(s *shard) { s.stopped = true }) }

func (sw *Switch) eachShard(f func(*shard)) {
	var wg sync.WaitGroup
	for _, s := range sw.shards {
		wg.Go(func() { s.do(func() { f(s) }) })
	}
	wg.Wait()
}
