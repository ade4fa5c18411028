package sim

import (
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// Viewer is a running viewer, as Options.EachViewer sees it.
type Viewer struct {
	ID check.ProcID
	p  *process
	at time.Duration
}

// Showing returns what is on its screen, and why.
func (v Viewer) Showing() pictures.Showing { return v.p.viewer.Showing(v.p.epoch.Add(v.at)) }

// Status returns that of its node in the full picture's tree.
func (v Viewer) Status() tree.Status { return v.p.viewer.Status(v.p.epoch.Add(v.at)) }

// RelayedBytes returns what it has sent its children.
func (v Viewer) RelayedBytes() int64 { return v.p.viewer.RelayedBytes() }

// IsPhone reports whether it runs on one.
func (v Viewer) IsPhone() bool { return v.p.page != nil }

// WeakenLink slows all that its host receives, from its neighbours too, as at the edge of the Wi-Fi. The checker is not told.
func (v Viewer) WeakenLink(mbps float64, queue time.Duration) {
	v.p.host.weakLink = new(netmodel.NewLink(mbps, queue))
}

func (s *simulation) visitViewers(at time.Duration) {
	if s.EachViewer == nil {
		return
	}
	s.eachHost(func(h *host) {
		for _, p := range h.seats {
			if p != nil && !p.isOrigin {
				s.EachViewer(at, Viewer{p.id, p, at})
			}
		}
	})
}

// receiveWeakly takes a packet over the host's weak link, one datagram at a time.
func (p *process) receiveWeakly(packet *wire.Packet) {
	h := p.host
	for i := range packet.Datagrams() {
		one := *packet
		if packet.Datagrams() > 1 {
			one = packet.Cut(i, 1)
		}
		if done, passes := h.weakLink.Send(h.now, one.Size()); passes {
			p.after(done-h.now, func() { p.receive(&one, one.Size()) })
		}
	}
}
