package fabric

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"umbra/lab/netmodel"
)

// readsPerTick bounds what one host can make its shard read in one tick.
const readsPerTick = 256

// shard is one thread's share of the switch: some hosts' ports, and all the
// bundles on their way to them. Other threads reach it only through its inbox.
type shard struct {
	sw        *Switch
	epoll     int
	ports     map[int]*port   // by host
	addresses map[int]sharers // by Address.Host
	wheel     wheel
	outbox    [][]*bundle // by shard, handed over at the end of each tick
	tunnel    *tunnelSender
	load      Load
	stopped   bool

	mu    sync.Mutex
	inbox []*bundle
	calls []func()
}

func newShard(sw *Switch, shards int) (*shard, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	s := &shard{sw: sw, epoll: epoll, ports: map[int]*port{}, addresses: map[int]sharers{}, outbox: make([][]*bundle, shards)}
	s.wheel.next = int64(sw.now() / tick)
	if sw.tunnel != nil {
		s.tunnel = sw.tunnel.newSender()
	}
	return s, nil
}

// do runs f on the shard's thread and waits for it, about a tick.
func (s *shard) do(f func()) {
	done := make(chan struct{})
	s.mu.Lock()
	s.calls = append(s.calls, func() { f(); close(done) })
	s.mu.Unlock()
	<-done
}

func (s *shard) post(bundles ...*bundle) {
	s.mu.Lock()
	s.inbox = append(s.inbox, bundles...)
	s.mu.Unlock()
}

func (s *shard) run() {
	defer unix.Close(s.epoll)
	events := make([]unix.EpollEvent, 1024)
	scratch := make([]byte, virtioHeader+1<<16)
	var arrived []*bundle
	route, advance := s.route, s.advance
	for polled := s.sw.now(); !s.stopped; {
		now := s.sw.now()
		ready, _ := unix.EpollWait(s.epoll, events, 0)
		for _, e := range events[:max(ready, 0)] {
			s.read(s.ports[int(e.Fd)], polled, scratch, route)
		}
		if now/pingEvery != polled/pingEvery {
			for _, p := range s.ports {
				p.ping(now)
			}
		}
		polled = now
		s.handOver(now)

		s.mu.Lock()
		arrived, s.inbox = s.inbox, arrived[:0]
		calls := s.calls
		s.calls = nil
		s.mu.Unlock()
		for _, f := range calls {
			f()
		}
		for _, b := range arrived {
			s.accept(b)
		}
		s.wheel.expire(s.sw.now(), advance)

		if rest := (now/tick+1)*tick - s.sw.now(); rest > 0 {
			pause := unix.NsecToTimespec(int64(min(rest, tick)))
			_ = unix.Nanosleep(&pause, nil) // a signal only makes the tick short
		}
	}
}

// read takes what a host has sent since the devices were last polled.
func (s *shard) read(p *port, polled time.Duration, scratch []byte, route func(*bundle)) {
	now := s.sw.now()
	for range readsPerTick {
		n, err := unix.Read(p.tun, scratch)
		if err != nil {
			return
		}
		// The frame may have waited since the last poll, so that is charged.
		s.load.Lateness.Add(now - polled)
		switch out, ok := parseFrame(scratch[:n]); {
		case !ok:
		case out.to.IsMulticast():
			s.multicast(now, p, out)
		case Address(out.to.IP).inLab() || p.router.OnLAN(out.to):
			p.upload(now, out, &s.sw.kindOf, route)
		}
	}
}

// multicast hands a datagram to every other host on the sender's line, if the LAN passes it.
func (s *shard) multicast(now time.Duration, from *port, out send) {
	l := from.line
	if l.LAN != netmodel.OpenLAN || out.isTCP {
		return
	}
	for _, p := range s.addresses[l.Address.Host()].onLine(l.Sharing) {
		if p == nil || p == from || !l.Reach.Passes(p.line.Reach) {
			continue
		}
		b := newBundle(len(out.payload))
		b.buf, b.segment = append(b.buf, out.payload...), out.segment
		b.from, b.to, b.sender, b.host = l.Own(uint32(l.Address), false), out.to, l.Host, p.line.Host
		b.from.Port, b.last, b.onLAN, b.downloaded = out.fromPort, now+netmodel.LANDelay, true, true
		s.wheel.add(b.last, b)
	}
}

func (s *shard) route(b *bundle) {
	if b.onLAN {
		sender := s.ports[b.sender].line
		if p := s.addresses[sender.Address.Host()].member(sender.MemberAt(b.to)); p != nil {
			b.host = p.line.Host
			s.wheel.add(b.first, b)
		} else {
			b.free()
		}
		return
	}
	to := Address(b.to.IP)
	if to.machine() == s.sw.machine {
		i := s.sw.shardOf(to.Host())
		s.outbox[i] = append(s.outbox[i], b)
		return
	}
	if s.tunnel != nil {
		s.tunnel.add(to.machine(), b)
	}
	b.free()
}

func (s *shard) handOver(now time.Duration) {
	for i, bundles := range s.outbox {
		if len(bundles) > 0 {
			s.sw.shards[i].post(bundles...)
			s.outbox[i] = bundles[:0]
		}
	}
	if s.tunnel != nil {
		s.tunnel.flush(now)
	}
}

// accept adds the receiver's half of the path's delay.
func (s *shard) accept(b *bundle) {
	p := s.addresses[Address(b.to.IP).Host()].at(b.to)
	if p == nil {
		b.free()
		return
	}
	b.host = p.traffic.Host
	delay := p.delay()
	if Address(b.from.IP).machine() != s.sw.machine {
		late := max(b.crossed-b.first-delay, 0)
		s.load.Tunnel.Add(late)
		delay += late
	}
	b.first += delay
	b.last += delay
	p.approach(b, func(b *bundle) { s.wheel.add(b.first, b) })
}

// advance moves a bundle that is due into the downlink, or out of it to the host.
func (s *shard) advance(b *bundle) {
	p := s.ports[b.host]
	if p != nil && !b.downloaded && p.download(b) {
		s.wheel.add(b.last, b)
		return
	}
	if p != nil && b.downloaded {
		// The write fails only while the host's address is being changed.
		if _, err := unix.Write(p.tun, b.frame()); err == nil {
			p.countDelivered(b, &s.sw.kindOf)
			s.load.Lateness.Add(s.sw.now() - b.last)
			s.load.Datagrams += int64(b.count())
		}
	}
	b.free()
}
