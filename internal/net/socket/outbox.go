package socket

import (
	"slices"

	"umbra/internal/net/datagram"
)

const (
	maxTrains        = 32 // more than this in one turn are sent early
	maxTrainSegments = 48 // keeps a train under the kernel's 64 segments
	maxTrainBytes    = 60 << 10
)

// In a train every datagram has segment bytes, except that the last may be shorter.
type train struct {
	path    Path
	segment int
	data    []byte // kept between flushes, so that sending makes no garbage
}

func (t *train) takes(size int) bool {
	return size <= t.segment && len(t.data)%t.segment == 0 &&
		len(t.data)+size <= min(maxTrainBytes, maxTrainSegments*t.segment)
}

// outbox is a datagram.Outbox.
type outbox struct {
	socket *Socket
	sender *sender
	// patient says that it waits a moment when the system's buffer is full. The socket's own does not, because that would stall receiving too.
	patient bool
	trains  [maxTrains]train
	used    int
}

func newOutbox(s *Socket, patient bool) *outbox {
	o := &outbox{socket: s, patient: patient}
	o.sender = newSender(o)
	return o
}

// NewOutbox implements datagram.Port. Only a server needs one, so it also makes room for the reports of a server's children.
func (s *Socket) NewOutbox() datagram.Outbox {
	_ = s.conn.SetReadBuffer(serverBufferBytes)
	return newOutbox(s, true)
}

// Queue implements datagram.Outbox. size must be over 0.
func (o *outbox) Queue(path Path, size int) []byte {
	t := o.latest(path)
	if t == nil || !t.takes(size) {
		if o.used == maxTrains {
			o.Flush()
		}
		t = &o.trains[o.used]
		o.used++
		o.socket.strangers.noteWrite(path.Remote.Addr())
		*t = train{path: path, segment: size, data: t.data[:0]}
	}
	start := len(t.data)
	t.data = slices.Grow(t.data, size)[:start+size]
	return t.data[start : start+size : start+size]
}

func (o *outbox) latest(path Path) *train {
	for i := o.used - 1; i >= 0; i-- {
		if o.trains[i].path == path {
			return &o.trains[i]
		}
	}
	return nil
}

// Flush implements datagram.Outbox. A datagram that the system refuses is lost like any other; SendFailure says why.
func (o *outbox) Flush() {
	if o.socket.tunnel != nil {
		o.flushToTunnel()
	}
	if o.used == 0 {
		return
	}
	bytes := 0
	for i := range o.used {
		bytes += trainCost(o.trains[i].data, o.trains[i].segment)
	}
	o.socket.traffic.Add(int64(bytes))
	o.socket.failure.Store(nil)
	o.sender.send(o.trains[:o.used])
	o.used = 0
}

// flushToTunnel takes the tunnel's trains out, and keeps the others in order.
func (o *outbox) flushToTunnel() {
	kept := 0
	for i := range o.used {
		if t := &o.trains[i]; !tunnels(o.socket.tunnel, t.path.Remote, t.data, t.segment) {
			o.trains[kept], *t = *t, o.trains[kept]
			kept++
		}
	}
	o.used = kept
}

func (s *Socket) refused(err error) { s.failure.Store(&err) }

// SendFailure returns why the system refused a datagram of the last flush, if it did.
func (s *Socket) SendFailure() error {
	failure := s.failure.Load()
	if failure == nil {
		return nil
	}
	return *failure
}

// sendSingly is the way that works everywhere: a call for each datagram.
func (s *Socket) sendSingly(t *train) {
	for datagram := range slices.Chunk(t.data, t.segment) {
		if err := s.write(t.path, datagram); err != nil {
			s.refused(err)
		}
	}
}

// Write sends one datagram at once. Unlike Queue, it is safe for concurrent use.
func (s *Socket) Write(path Path, data []byte) {
	if !tunnels(s.tunnel, path.Remote, data, len(data)) {
		s.WriteDirectly(path, data)
	}
}

// WriteDirectly is Write for the tunnel's own datagrams.
func (s *Socket) WriteDirectly(path Path, data []byte) {
	s.count(data, len(data))
	s.strangers.noteWrite(path.Remote.Addr())
	_ = s.write(path, data) // a refused datagram is lost like any other
}

// write sends from the path's local address, or from another if that one has gone.
func (s *Socket) write(path Path, data []byte) error {
	to := s.nat64.Out(path.Remote)
	if path.Local.IsValid() {
		if _, _, err := s.conn.WriteMsgUDPAddrPort(data, sourceControl(path.Local), to); err == nil {
			return nil
		}
	}
	_, err := s.conn.WriteToUDPAddrPort(data, to)
	if err != nil {
		s.nat64.Refused(to)
	}
	return err
}
