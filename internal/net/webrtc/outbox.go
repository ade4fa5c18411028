package webrtc

import (
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// outbox wraps the datagrams that are for browsers.
type outbox struct {
	server *Server
	below  datagram.Outbox

	// The last path since Flush and its link, if it has one, so that a train needs one look at the table.
	path datagram.Path
	link *link

	filling  []byte // the datagram that the caller of Queue is filling for that link, or nil
	packet   []byte // around filling, or nil if that is aside
	aside    [wire.WideDatagram]byte
	overhead int // since Flush
}

// NewOutbox implements datagram.Port.
func (s *Server) NewOutbox() datagram.Outbox { return &outbox{server: s, below: s.Port.NewOutbox()} }

// Queue implements datagram.Outbox. A packet is sealed where it lies in the outbox below, so that trains stay whole.
func (o *outbox) Queue(path datagram.Path, size int) []byte {
	o.finish()
	if path != o.path {
		o.path, o.link = path, o.server.links.opened(path)
	}
	switch l := o.link; {
	case l == nil:
		return o.below.Queue(path, size)
	case size > wire.MaxDatagram:
		return o.aside[:size] // it is lost, as on any path that is too narrow for it
	case l.mustSplit(size):
		o.packet, o.filling = nil, o.aside[:size]
	default:
		total, prefix := l.wrapping(size)
		o.packet = o.below.Queue(l.path, total)
		o.filling = o.packet[prefix:][:size]
	}
	return o.filling
}

// finish wraps the datagram that the caller of Queue has filled.
func (o *outbox) finish() {
	l, data := o.link, o.filling
	if data == nil {
		return
	}
	o.filling = nil
	o.overhead += len(o.packet) - len(data)
	l.noteSent(data)
	if o.packet != nil {
		l.seal(o.packet, len(data))
		return
	}
	o.overhead += headerBytes
	l.channel.split(data, func(size int) []byte {
		o.overhead += size
		return o.below.Queue(l.path, size)
	})
}

// Flush implements datagram.Outbox.
func (o *outbox) Flush() {
	o.finish()
	o.server.overhead.Add(int64(o.overhead))
	o.path, o.link, o.overhead = datagram.Path{}, nil, 0
	o.below.Flush()
}
