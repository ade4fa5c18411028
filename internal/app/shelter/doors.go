package shelter

import (
	"errors"
	"net"
	"net/netip"

	"umbra/internal/net/datagram"
	"umbra/internal/net/forward"
	"umbra/internal/net/socket"
	"umbra/internal/net/tcp"
)

// door listens on UDP and TCP, as an origin's own port would.
type door struct {
	*socket.Socket
	both *tcp.Port
}

func (s *Server) openDoor(name forward.Door, addr netip.AddrPort) (port, error) {
	udp, err := socket.Listen(addr.String())
	if err != nil {
		return nil, err
	}
	udp.KeepQUIC()
	d := door{Socket: udp, both: tcp.New(udp, addr, false)}
	s.serving.Go(func() {
		err := d.both.Serve(func(batch []datagram.Datagram) { s.receiveAtDoor(name, batch) })
		if err != nil {
			s.cfg.Log.Error("the port for the origin has failed", "port", addr.Port(), "err", err)
		}
	})
	return d, nil
}

func (d door) Write(to datagram.Path, data []byte) { d.both.Write(to, data) }

// sparePort is a plain socket, since a server may have dozens.
type sparePort struct{ *net.UDPConn }

func (s *Server) openSpare(name forward.Door, host netip.Addr) (port, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 0)))
	if err != nil {
		return nil, err
	}
	s.serving.Go(func() {
		for room := make([]byte, 2048); ; {
			size, from, err := conn.ReadFromUDPAddrPort(room)
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
				s.receiveAtDoor(name, []datagram.Datagram{{Path: datagram.Path{Remote: from}, Data: room[:size]}})
			}
		}
	})
	return sparePort{conn}, nil
}

func (p sparePort) Write(to datagram.Path, data []byte) {
	_, _ = p.WriteToUDPAddrPort(data, to.Remote) // a refused datagram is lost like any other
}
