//go:build linux

package run

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/part"
	"umbra/lab/scenario"
)

const (
	// silenceLimit is how long a part may be silent before its machine counts
	// as lost. It is under the 8 s that a viewer's last chunks are not owed.
	silenceLimit = 5 * time.Second
	outboxSize   = 1 << 16 // orders
	inboxSize    = 1 << 12 // batches of notes
)

// Machine is the way to one part.
type Machine struct {
	Conn net.Conn
	Addr netip.AddrPort // of its tunnel; zero if it is the only machine
}

type machine struct {
	Machine
	number          int
	outbox          chan part.Order
	hosts           int // placed on it so far
	ready, switches bool
	lost            bool
	final           *part.Final
	load            machineLoad
}

// fleet is the machines of a run, by number.
type fleet []*machine

// batch is some notes from a part, or the error that ended them.
type batch struct {
	from  *machine
	notes []part.Note
	err   error
}

// silence is a lost machine's last sign of life.
type silence struct {
	error
	since time.Time
}

func (c *conductor) connect(ctx context.Context) {
	s := c.scenario
	for number, config := range c.Machines {
		m := &machine{Machine: config, number: number, outbox: make(chan part.Order, outboxSize)}
		c.machines = append(c.machines, m)
		m.outbox <- part.Setup{
			Machine: number, Machines: c.seenFrom(number), Hosts: s.Viewers() / len(c.Machines),
			Source:     scenario.Scenario{Seed: s.Seed, Duration: s.Duration, Stream: s.Stream},
			OriginMbps: s.Origin.UploadMbps, BackupMbps: backupMbps(s), MaxUploadMbps: c.MaxUploadMbps, Expects: s.Origin.Expects,
			Rollbacks: s.Uses(scenario.Rollback), Fills: s.Uses(scenario.Fill),
			Past:     s.WatchesThePast(),
			Browsers: slices.ContainsFunc(s.Crowds, func(c scenario.Crowd) bool { return c.Kind.InBrowser() }),
		}
		context.AfterFunc(ctx, func() { m.Conn.Close() })
		go m.sendOrders(ctx)
		go m.readNotes(ctx, c.start, c.inbox)
	}
}

func (c *conductor) seenFrom(number int) (machines []fabric.Far) {
	if len(c.Machines) == 1 {
		return nil
	}
	for other, m := range c.Machines {
		machines = append(machines, fabric.Far{Addr: m.Addr, Delay: c.Sites.Delay(number, other)})
	}
	return machines
}

func (m *machine) sendOrders(ctx context.Context) {
	out := gob.NewEncoder(m.Conn)
	for {
		select {
		case order := <-m.outbox:
			if out.Encode(&order) != nil {
				return // readNotes finds the silence
			}
		case <-ctx.Done():
			return
		}
	}
}

// send never blocks. A part that is so far behind is given up.
func (m *machine) send(order part.Order) {
	select {
	case m.outbox <- order:
	default:
		m.Conn.Close()
	}
}

// readNotes answers pings itself, so that a busy conductor cannot skew a clock.
func (m *machine) readNotes(ctx context.Context, start time.Time, inbox chan<- batch) {
	in := gob.NewDecoder(m.Conn)
	for limit := readyLimit; ; limit = silenceLimit {
		b, since := batch{from: m}, time.Now()
		m.Conn.SetReadDeadline(since.Add(limit))
		if err := in.Decode(&b.notes); err != nil {
			b.err = silence{err, since}
		} else if len(b.notes) > 0 {
			if ping, ok := b.notes[len(b.notes)-1].(part.Ping); ok {
				m.send(part.Pong{Asked: ping.Asked, Clock: time.Since(start)})
			}
		}
		select {
		case inbox <- b:
		case <-ctx.Done():
			return
		}
		if b.err != nil {
			return
		}
	}
}

// lose plays on without a machine: its peers have vanished. The origin's
// machine holds the source too, so without that one there is no run.
func (c *conductor) lose(m *machine, err error) {
	m.Conn.Close()
	if m.final != nil {
		return
	}
	if c.world.link == "" || m.number == 0 {
		c.fail(fmt.Errorf("lost machine %d (%v): %w", m.number, m.Conn.RemoteAddr(), err))
		return
	}
	m.lost = true
	var hosts []check.HostID
	for id, h := range c.world.hosts {
		if h.machine == m {
			hosts = append(hosts, check.HostID(id))
			delete(c.archive.fetching, check.HostID(id))
		}
	}
	last, _ := errors.AsType[silence](err)
	at := last.since.Sub(c.start) - c.epoch
	c.checker.Note("at %.1f s machine %d (%v) was lost, with all its peers: %v", at.Seconds(), m.number, m.Addr, err)
	c.director.Lose(at, hosts)
}

func (f fleet) broadcast(order part.Order) {
	for _, m := range f {
		m.send(order)
	}
}

// each makes a condition that holds once it does for every machine not lost.
func (f fleet) each(holds func(*machine) bool) func() bool {
	return func() bool {
		return !slices.ContainsFunc(f, func(m *machine) bool { return !m.lost && !holds(m) })
	}
}
