package ingest

import (
	"net"
	"slices"
	"sync"
)

// maxStrangers bounds a lobby. The oldest makes room, so idle connections cannot lock the encoder out.
const maxStrangers = 16

// lobby holds the connections that have not yet shown the key, oldest first.
type lobby struct {
	mu    sync.Mutex
	conns []net.Conn
}

func (l *lobby) enter(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == maxStrangers {
		l.conns[0].Close()
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.conns = append(l.conns, conn)
}

func (l *lobby) leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = slices.DeleteFunc(l.conns, func(c net.Conn) bool { return c == conn })
}
