package peer

import (
	"net/netip"

	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lan"
	"umbra/internal/net/nat"
	"umbra/internal/net/tcp"
	"umbra/internal/net/webrtc"
)

// carriers is all that moves a program's datagrams: paths across the LAN, above WebRTC for browsers, above TCP for those
// whose UDP is blocked, above the socket. Each passes on what is not its own.
type carriers struct {
	*lan.Port
	browsers
	tcp  *tcp.Port
	port uint16
}

// browsers lies one level below the lan.Port, so that a carriers' methods of datagram.Port are that one's.
type browsers struct{ *webrtc.Server }

var _ conn.LAN = carriers{}

func newCarriers(cfg Config, self identity.ID) carriers {
	listen := cfg.Socket.Addr()
	if cfg.Socket.Hidden() {
		listen = netip.AddrPort{}
	}
	port := tcp.New(cfg.Socket, listen, cfg.Origin == nil)
	port.TLS = cfg.Socket.AdoptTCP
	server := webrtc.New(webrtc.Config{Port: port, Self: self, Stream: cfg.Stream})
	indoors := lan.New(lan.Config{Port: server, Addr: cfg.Socket.Addr(), Browser: server.Browser, Join: lan.Join})
	port.OnLAN = indoors.OnLAN
	return carriers{indoors, browsers{server}, port, cfg.Socket.Addr().Port()}
}

// AvoidUDP implements transport.Detourer.
func (c carriers) AvoidUDP() { c.tcp.AvoidUDP() }

// ResumeUDP implements conn.Detourer.
func (c carriers) ResumeUDP() { c.tcp.ResumeUDP() }

// Traits implements conn.Carrier.
func (c carriers) Traits() nat.Traits {
	return nat.Traits{OverTCP: c.tcp.Blocked(), ListensOnTCP: c.tcp.Listening(), Port: c.port}
}
