package socket

// A Service shares the port with the live protocol, and is the first byte of its own datagrams.
// Those lie between the first bytes of DTLS and that of a greeting on the local network.
type Service byte

const (
	// Tunnelled is all that passes between a hidden origin and its servers. See Tunnel.
	Tunnelled Service = 0x1c
	// Recap is what two origins tell each other of the event's figures.
	Recap Service = 0x1d
	// Fleet is the servers' check-ins at the origins.
	Fleet Service = 0x1e
)

// Divert gives a service's datagrams to handle, in place of the caller of Serve. It must be called before Serve.
// handle runs on the socket's reader, so it must be quick, and must copy what it keeps.
func (s *Socket) Divert(service Service, handle func(Datagram)) { s.diverted[service] = handle }

// take passes on a datagram that is not QUIC's.
func (s *Socket) take(d Datagram) {
	if handle := s.diverted[d.Data[0]]; handle != nil {
		handle(d)
	} else {
		s.received = append(s.received, d)
	}
}
