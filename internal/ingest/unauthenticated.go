package ingest

import (
	"net"
	"slices"
	"sync"
)

// maxUnauthenticated bounds the connections with no key. The oldest makes room, so idle connections cannot lock the encoder out.
const maxUnauthenticated = 16

// unauthenticated holds the connections that have not yet shown the key, oldest first.
type unauthenticated struct {
	mu    sync.Mutex
	conns []net.Conn
}

func (l *unauthenticated) add(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == maxUnauthenticated {
		l.conns[0].Close()
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.conns = append(l.conns, conn)
}

func (l *unauthenticated) remove(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = slices.DeleteFunc(l.conns, func(c net.Conn) bool { return c == conn })
}
