package rpc

import (
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"
)

// Path is what one open connection has measured so far.
type Path struct {
	Conn                 uint64 // differs for each connection
	Addr                 netip.AddrPort
	LeastRTT, LatestRTT  time.Duration
	Sent, Received, Lost uint64 // packets
}

// Paths describes the connections that this end has dialled. A simulated socket has none to show.
func (e *Endpoint) Paths() (paths []Path) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for to, links := range e.pool {
		for _, l := range links {
			if !l.open.Load() {
				continue
			}
			if conn, ok := l.conn.(interface{ ConnectionStats() quic.ConnectionStats }); ok {
				s := conn.ConnectionStats()
				paths = append(paths, Path{l.number, to.Addr, s.MinRTT, s.LatestRTT, s.PacketsSent, s.PacketsReceived, s.PacketsLost})
			}
		}
	}
	return paths
}
