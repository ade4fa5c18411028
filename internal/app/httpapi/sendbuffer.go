package httpapi

import "net"

// LimitSendBuffers bounds what the system queues for each client, so that a
// handler soon notices one that reads slowly. Call it before Serve.
func (s *Server) LimitSendBuffers(bytes int) { s.listener = sendLimitListener{s.listener, bytes} }

type sendLimitListener struct {
	net.Listener
	bytes int
}

func (l sendLimitListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetWriteBuffer(l.bytes) // with a larger buffer the connection still works
	}
	return conn, err
}
