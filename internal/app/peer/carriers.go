package peer

import (
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/tcp"
	"umbra/internal/net/webrtc"
)

// carriers is all that moves a program's datagrams: WebRTC for browsers, above TCP for those
// whose UDP is blocked, above the socket. Each passes on what is not its own.
type carriers struct {
	*webrtc.Server
	tcp  *tcp.Port
	port uint16
}

func newCarriers(cfg Config, self identity.ID) carriers {
	port := tcp.New(cfg.Socket, cfg.Socket.Addr(), cfg.Origin == nil)
	port.TLS = cfg.Socket.AdoptTCP
	return carriers{webrtc.New(webrtc.Config{Port: port, Self: self, Stream: cfg.Stream}), port, cfg.Socket.Addr().Port()}
}

// AvoidUDP implements transport.Detourer.
func (c carriers) AvoidUDP() { c.tcp.AvoidUDP() }

// Traits implements conn.Carrier.
func (c carriers) Traits() nat.Traits {
	return nat.Traits{OverTCP: c.tcp.Blocked(), ListensOnTCP: c.tcp.Listening(), Port: c.port}
}
