package transport

import (
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// hangUp gives the node a Bye for each lane whose connection has closed. A page that is being closed may have no time to send one.
func (e *Endpoint) hangUp(path datagram.Path, handle func(*wire.Packet)) {
	for _, s := range e.sessions {
		if s.path == path && s.keyed() {
			handle(&wire.Packet{Addr: path.Remote, Local: s.name, Picture: s.name.Picture(), Num: uint32(s.received.next), Msg: &wire.Bye{}})
		}
	}
}
