//go:build linux

package part

import (
	"fmt"
	"net/netip"
	"time"

	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

const (
	// hostQueue bounds a host's waiting jobs. Past it, all orders wait.
	hostQueue = 64
	// lingering is how long a host outlasts its last process, so that its
	// last bytes are counted.
	lingering = 3 * time.Second
)

// host carries out the orders for one host in turn, while other hosts do theirs.
// It is plugged in only while something runs on it, so that hours of churn
// cost no more than the crowd of the moment. Its fields belong to its jobs.
type host struct {
	part  *Part
	jobs  chan func() error
	line  fabric.Line
	net   *fabric.Host // nil while unplugged
	users int
	peers map[check.PeerID]*peer
}

// peer is a data folder, and the last process that used it.
type peer struct {
	disk    *disk
	process *process
}

func (o SetLine) carryOut(p *Part) {
	id := check.HostID(o.Line.Host)
	if p.hosts[id] == nil {
		h := &host{part: p, jobs: make(chan func() error, hostQueue), peers: map[check.PeerID]*peer{}}
		p.hosts[id] = h
		p.tasks.Go(h.work)
	}
	p.onHost(id, func(h *host) error {
		if h.line = o.Line; h.net == nil {
			return nil
		}
		return h.net.SetLine(o.Line)
	})
}

func (p *Part) onHost(id check.HostID, job func(*host) error) {
	h := p.hosts[id]
	if h == nil || p.sw == nil {
		p.failIf(fmt.Errorf("an order came for host %d, which is not on this machine", id))
		return
	}
	h.queue(func() error { return job(h) })
}

func (h *host) queue(job func() error) {
	select {
	case h.jobs <- job:
	case <-h.part.ctx.Done():
	}
}

func (h *host) work() {
	for {
		select {
		case job := <-h.jobs:
			h.part.failIf(job())
		case <-h.part.ctx.Done():
			h.unplug()
			return
		}
	}
}

// use plugs the host in, until as many calls of leave.
func (h *host) use() (err error) {
	if h.net == nil {
		h.net, err = h.part.sw.AddHost(h.line)
	}
	h.users++
	return err
}

// leave may be called from any goroutine.
func (h *host) leave() {
	time.AfterFunc(lingering, func() {
		h.queue(func() error {
			if h.users--; h.users == 0 {
				h.unplug()
			}
			return nil
		})
	})
}

func (h *host) unplug() {
	if h.net != nil {
		h.net.Close()
		h.net = nil
	}
}

// advertised lists an origin's addresses as --advertise takes them.
func advertised(l fabric.Line, port int) string {
	list := netip.AddrPortFrom(l.Address.IP(), uint16(port)).String()
	if l.Family == netmodel.Dual {
		list += "," + netip.AddrPortFrom(l.Address.InIPv6(), uint16(port)).String()
	}
	return list
}
