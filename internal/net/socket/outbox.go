package socket

import "slices"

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

type outbox struct {
	trains  [maxTrains]train
	used    int
	failure error
}

// Queue returns room for a datagram of size bytes, size > 0, which the caller
// fills before its next call. Datagrams on one path keep their order.
func (s *Socket) Queue(path Path, size int) []byte {
	t := s.outbox.latest(path)
	if t == nil || !t.takes(size) {
		if s.outbox.used == maxTrains {
			s.Flush()
		}
		t = &s.outbox.trains[s.outbox.used]
		s.outbox.used++
		s.strangers.noteWrite(path.Remote.Addr())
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

// Flush sends what was queued. A datagram that the system refuses is lost like
// any other; SendFailure says why.
func (s *Socket) Flush() {
	if s.outbox.used > 0 {
		s.outbox.failure = nil
		for i := range s.outbox.used {
			s.count(s.outbox.trains[i].data, s.outbox.trains[i].segment)
		}
		s.system.send(s.outbox.trains[:s.outbox.used])
		s.outbox.used = 0
	}
}

// SendFailure returns why the system refused a datagram of the last flush, if
// it did.
func (s *Socket) SendFailure() error { return s.outbox.failure }

// sendSingly is the way that works everywhere: a call for each datagram.
func (s *Socket) sendSingly(t *train) {
	for datagram := range slices.Chunk(t.data, t.segment) {
		if err := s.write(t.path, datagram); err != nil {
			s.outbox.failure = err
		}
	}
}

// Write sends one datagram at once. Unlike Queue, it is safe for concurrent use.
func (s *Socket) Write(path Path, data []byte) {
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
