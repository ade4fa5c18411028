package transport

import (
	"slices"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// hangUp gives the node a Bye for each lane whose connection has closed. A page that is being closed may have no time to send one.
func (e *Endpoint) hangUp(path datagram.Path, handle func(*wire.Packet)) {
	for _, s := range slices.Clone(e.byAddr[path.Remote]) {
		if s.path == path && s.keyed() {
			handle(&wire.Packet{Addr: path.Remote, Local: s.name, Picture: s.name.Picture(), Num: s.expected, Msg: &wire.Bye{}})
		}
	}
}

// setPath notes how the other end has reached a session. The zero Path is none.
func (e *Endpoint) setPath(s *session, path datagram.Path) {
	from, to := s.path.Remote, path.Remote
	s.path = path
	if from == to {
		return
	}
	e.byAddr[from] = slices.DeleteFunc(e.byAddr[from], func(other *session) bool { return other == s })
	if len(e.byAddr[from]) == 0 {
		delete(e.byAddr, from)
	}
	if to.IsValid() {
		e.byAddr[to] = append(e.byAddr[to], s)
	}
}
