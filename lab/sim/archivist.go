package sim

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/task"
	"umbra/internal/net/invite"
	"umbra/lab/check"
	"umbra/lab/sim/coop"
	"umbra/lab/sim/quicmodel"
)

// An archivist runs the product's archive code for one process: a keeper, the
// origin, a station or a fetcher. It is its QUIC stack's quicmodel.Host.
type archivist struct {
	host    *host
	process *process // nil for a client, and once the live part has quit
	tunnels *tunnels // the process's, or nil
	tasks   *coop.Scheduler
	stack   *quicmodel.Stack
	ctx     context.Context
	stop    context.CancelFunc // as SIGTERM does
	mount   *fakedisk.FS       // nil for a client
	wake    time.Duration
	origin  netip.AddrPort // what the name in the link resolves to
	done    bool
	adding  int // jobs that send files from here
	role
}

// The hosts in the link. It has the second only if the origin has IPv6.
const originName, originIPv6Name = "origin.invalid", "ipv6.origin.invalid"

// Sockets of their own get ports from firstFreePort up, in turn.
const firstFreePort = 32768

var timeZero = time.Unix(0, int64(firstChunkAt))

func (h *host) newArchivist(seed [32]byte, origin netip.AddrPort) *archivist {
	a := &archivist{host: h, origin: origin, wake: h.now}
	a.tasks = coop.New(func() time.Time { return timeZero.Add(h.now) }, seed)
	a.stack = quicmodel.NewStack(a, a.tasks)
	a.ctx, a.stop = context.WithCancel(task.Env{Scheduler: a.tasks}.Background())
	h.archivists = append(h.archivists, a)
	return a
}

// main starts the task whose end is the archivist's.
func (a *archivist) main(run func()) {
	a.tasks.Go(func() {
		run()
		a.done = true
	})
}

func (a *archivist) paused() bool { return a.process != nil && a.process.paused }

// plan sets when the archivist must next be stepped.
func (a *archivist) plan() {
	a.wake = a.stack.Due()
	if at, ever := a.tasks.Due(); ever {
		a.wake = min(a.wake, at.Sub(timeZero))
	}
	if a.wake = max(a.wake, a.host.now); a.paused() {
		a.wake = never
	}
}

func (a *archivist) step() {
	h := a.host
	h.active = a.process
	if at, ever := a.tasks.Due(); ever && at.Sub(timeZero) <= h.now {
		a.tasks.Run()
	}
	a.stack.Advance()
	if a.plan(); a.done && a.wake > h.now {
		a.kill()
	}
}

// poke has the tasks look at what the live part has just given them.
func (a *archivist) poke() {
	a.tasks.Poke()
	a.plan()
}

func (a *archivist) kill() {
	if a.mount != nil {
		a.mount.Unmount()
	}
	a.stack.Unplug()
	a.tasks.Kill()
	a.stop()
	a.host.archivists = slices.DeleteFunc(a.host.archivists, func(other *archivist) bool { return other == a })
}

func (a *archivist) receive(port uint16, from netip.AddrPort, d *quicmodel.Datagram) {
	if a.paused() {
		a.process.postpone(d.Size, func() { a.receive(port, from, d) })
		return
	}
	a.stack.Receive(port, from, d)
	a.plan()
}

func (a *archivist) Now() time.Duration { return a.host.now }

func (a *archivist) Number() uint64 {
	a.host.sent++
	return uint64(a.host.id)<<40 | uint64(a.host.sent)
}

func (a *archivist) FreePort() uint16 { return a.host.freePort() }

func (h *host) freePort() uint16 {
	for {
		if h.lastPort = max(h.lastPort+1, firstFreePort); h.archivistAt(h.lastPort) == nil {
			return h.lastPort
		}
	}
}

func (h *host) archivistAt(port uint16) *archivist {
	for _, a := range h.archivists {
		if a.stack.Has(port) {
			return a
		}
	}
	return nil
}

func (a *archivist) Resolve(address invite.Address) netip.AddrPort {
	switch address.Host {
	case originName:
		return a.origin
	case originIPv6Name:
		return inIPv6(a.origin)
	}
	return netip.AddrPortFrom(netip.MustParseAddr(address.Host), address.Port)
}

func (a *archivist) Send(from uint16, to netip.AddrPort, d *quicmodel.Datagram) {
	if t := a.tunnels; from == firstPort && t.takes(to) {
		t.send(to, cargo{quic: d})
	} else {
		a.host.transmitArchives(passage{port: from}, to, d, a.adding > 0)
	}
}

// transmitArchives is transmitDatagram with the accounts. adding says that the host is a station.
func (h *host) transmitArchives(by passage, to netip.AddrPort, d *quicmodel.Datagram, adding bool) {
	size, at, sent := h.transmitDatagram(by, to, d)
	if !sent {
		return
	}
	h.use.add(archiveUse, size)
	work := &h.shard.worker.work
	if d == nil {
		work.ControlBytes += int64(size)
	} else if work.ArchiveBytes += int64(size); adding {
		work.SourceBytes += int64(size)
	}
	if h.id == check.OriginHost && at >= 0 && at < h.sim.end {
		second := &h.shard.worker.traffic[at/time.Second]
		if second.Origin += int64(size); d == nil || !d.Push {
			second.OriginControl += int64(size)
		}
	}
}
