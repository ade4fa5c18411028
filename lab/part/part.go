//go:build linux

package part

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/site"
	"umbra/internal/net/forward"
	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
)

const (
	// flushEvery is how long a note may wait. It carries its own time, so this
	// delays only what the conductor knows.
	flushEvery = 20 * time.Millisecond
	// patience is how long a part goes on without its conductor. It also
	// bounds the notes that can pile up.
	patience = 30 * time.Second
	// hostsPerShard keeps a shard at about a third of a core.
	hostsPerShard = 64
)

// Config is what the machine's operator decides.
type Config struct {
	Umbra  Binary
	Logs   string       // a folder for the processes' logs; empty drops them
	Tunnel *net.UDPConn // nil if there are no other machines
}

// Part carries out orders. It must run in a process that fabric has isolated.
type Part struct {
	Config
	ctx   context.Context
	clock *clock
	epoch atomic.Int64
	tasks sync.WaitGroup

	// Set by Setup, and not changed afterwards.
	setup  Setup
	source *director.Source
	small  *director.Source
	site   site.Files // nil unless there are browsers
	tunnel *fabric.Tunnel
	sw     *fabric.Switch

	// hosts belongs to the goroutine that reads orders.
	hosts map[check.HostID]*host

	mu      sync.Mutex
	notes   []Note
	running map[check.ProcID]*process
	starts  fabric.Lateness
	wakes   fabric.Lateness
}

// Serve plays one run for the conductor at the other end of conn. It returns
// once that hangs up, with every process ended and every host gone.
func Serve(ctx context.Context, conn net.Conn, c Config) error {
	// Each collection stops the switch for a moment, and with so small a heap
	// they would come many times a second. Untouched, this takes no memory.
	defer runtime.KeepAlive(make([]byte, 256<<20))
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	p := &Part{Config: c, ctx: ctx, clock: newClock(), hosts: map[check.HostID]*host{}, running: map[check.ProcID]*process{}}
	p.tasks.Go(func() { p.sendNotes(conn) })
	err := p.takeOrders(conn)
	cancel()
	p.tasks.Wait()
	if p.sw != nil {
		p.sw.Close()
	}
	return err
}

func (p *Part) takeOrders(conn net.Conn) error {
	orders := gob.NewDecoder(conn)
	for finished := false; ; {
		var order Order
		conn.SetReadDeadline(time.Now().Add(patience))
		if err := orders.Decode(&order); err != nil {
			if finished {
				return nil
			}
			if errors.Is(err, io.EOF) {
				return errors.New("the conductor hung up before the run's end")
			}
			return fmt.Errorf("read the conductor's orders: %w", err)
		}
		_, isSetup := order.(Setup)
		_, isPong := order.(Pong)
		if order == nil || !isPong && isSetup != (p.source == nil) {
			return fmt.Errorf("the conductor sent %T out of turn", order)
		}
		order.carryOut(p)
		if _, ok := order.(Finish); ok {
			finished = true
		}
	}
}

func (p *Part) sendNotes(conn net.Conn) {
	defer conn.Close()
	out := gob.NewEncoder(conn)
	for next := time.Now(); p.ctx.Err() == nil; {
		next = next.Add(flushEvery)
		time.Sleep(time.Until(next))
		p.mu.Lock()
		p.wakes.Add(time.Since(next))
		batch := p.notes
		p.notes = nil
		p.mu.Unlock()
		conn.SetWriteDeadline(time.Now().Add(patience))
		if out.Encode(append(batch, Ping{p.clock.own()})) != nil {
			return
		}
		if now := time.Now(); now.After(next.Add(flushEvery)) {
			next = now
		}
	}
}

func (p *Part) note(n Note) {
	p.mu.Lock()
	p.notes = append(p.notes, n)
	p.mu.Unlock()
}

func (p *Part) remark(format string, args ...any) {
	p.note(Remark{fmt.Sprintf("at %.1f s ", p.now().Seconds()) + fmt.Sprintf(format, args...)})
}

// failIf ends the run for an error of the lab's own.
func (p *Part) failIf(err error) {
	if err != nil && p.ctx.Err() == nil {
		p.note(Failure{err.Error()})
	}
}

// now counts from the first chunk.
func (p *Part) now() time.Duration { return p.clock.shared() - time.Duration(p.epoch.Load()) }

// sleepUntil returns false if ctx ends first.
func (p *Part) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - p.now()):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (o Setup) carryOut(p *Part) {
	p.setup, p.source, p.small = o, director.NewSource(&o.Source), director.NewSmallSource(&o.Source)
	if o.Browsers {
		var err error
		p.site, err = p.writeSite()
		p.failIf(err)
	}
	if len(o.Machines) > 0 {
		p.tunnel = fabric.NewTunnel(p.Tunnel, o.Machines)
	}
}

// carryOut also starts the switch, once there is a clock for it to run on.
func (o Pong) carryOut(p *Part) {
	if !p.clock.adjust(o) || p.source == nil || p.sw != nil {
		return
	}
	shards := min(p.setup.Hosts/hostsPerShard+1, (runtime.NumCPU()+1)/2)
	// A shard must never wait for another goroutine to give up its processor.
	runtime.GOMAXPROCS(runtime.NumCPU() + shards)
	sw, err := fabric.NewSwitch(fabric.Config{Now: p.clock.shared, Shards: shards, KindOf: kindOf, Machine: p.setup.Machine, Tunnel: p.tunnel})
	if p.failIf(err); err == nil {
		p.sw = sw
		p.note(Ready{Switches: p.Umbra.Switches})
	}
}

func kindOf(first byte) fabric.Kind {
	const dtlsData = 23 // a data channel to or from a browser
	if first == dtlsData || first == forward.FirstByte {
		return fabric.Opaque
	}
	switch wire.Classify(first) {
	case wire.Stream:
		return fabric.Stream
	case wire.QUIC:
		return fabric.Archive
	}
	return fabric.Control
}

func (o Begin) carryOut(p *Part) {
	p.epoch.Store(int64(o.Epoch))
	p.tasks.Go(p.measure)
}
