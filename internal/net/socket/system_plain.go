//go:build !linux || plainudp

package socket

// system moves one datagram a call. The plainudp build tag selects it on
// Linux too, so that the tests cover what other systems run.
type system struct{ socket *Socket }

func newSystem(s *Socket) (*system, error) { return &system{socket: s}, nil }

func (y *system) receive(batchDone func()) error {
	buffer, control := make([]byte, maxUDPBytes), make([]byte, controlBytes)
	for {
		n, controlSize, _, from, err := y.socket.conn.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return err
		}
		y.socket.demux(unmap(from), buffer[:n], readControl(control[:controlSize]))
		batchDone()
	}
}

func (*system) closeTwins() {}

type sender struct{ socket *Socket }

func newSender(o *outbox) *sender { return &sender{o.socket} }

func (y *sender) send(trains []train) {
	for i := range trains {
		y.socket.sendSingly(&trains[i])
	}
}
