package tcp

import (
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// outbox puts each datagram into a connection, or passes it on to UDP.
type outbox struct {
	port *Port
	udp  datagram.Outbox

	// The datagram that the caller of Queue is filling, and where that goes.
	filling []byte
	path    datagram.Path
	buffer  [maxFrame]byte
	// inTurn says that a datagram has been queued since the last Flush, and doubted is what the fallback said of it.
	inTurn, doubted bool
	written         []*conn // since the last Flush
}

// NewOutbox implements datagram.Port.
func (p *Port) NewOutbox() datagram.Outbox { return &outbox{port: p, udp: p.udp.NewOutbox()} }

// Queue implements datagram.Outbox.
func (o *outbox) Queue(path datagram.Path, size int) []byte {
	o.finish()
	if o.port.OnLAN(path.Remote.Addr()) && o.port.at(path) == nil {
		return o.udp.Queue(path, size)
	}
	if !o.inTurn { // reading the clock for each datagram would cost a busy relay 2% of its time
		o.inTurn, o.doubted = true, o.port.fallback != nil && o.port.fallback.doubtsUDP()
	}
	if !o.doubted && size != len(udpTest) && o.port.at(path) == nil { // the fallback must see each question
		return o.udp.Queue(path, size)
	}
	o.filling, o.path = o.buffer[:size], path
	return o.filling
}

// finish sends on the datagram that the caller of Queue has filled.
func (o *outbox) finish() {
	data, c := o.filling, (*conn)(nil)
	if data == nil {
		return
	}
	o.filling = nil
	if c = o.port.at(o.path); c == nil || c.dialled {
		c = o.fallBack(c, data)
	}
	if c != nil && c.put(data) {
		o.written = append(o.written, c)
	}
}

// Flush implements datagram.Outbox.
func (o *outbox) Flush() {
	o.finish()
	for _, c := range o.written {
		c.flush()
	}
	clear(o.written)
	o.written, o.inTurn = o.written[:0], false
	o.udp.Flush()
}

// fallBack handles a datagram while UDP is in doubt, and returns the connection that should carry it, if any. c is the one that there is.
func (o *outbox) fallBack(c *conn, data []byte) *conn {
	overUDP, test := true, false
	if o.port.fallback != nil {
		if overUDP, test = o.port.fallback.triesUDP(); wire.IsAsk(data[0]) && len(data) == len(udpTest) {
			o.port.fallback.asked()
		}
	}
	if overUDP {
		copy(o.udp.Queue(o.path, len(data)), data)
	} else if test {
		copy(o.udp.Queue(o.path, len(udpTest)), udpTest)
	}
	// Short questions only bring counts, and are not answered.
	if c != nil && !wire.IsSealed(data[0]) && (!wire.IsAsk(data[0]) || len(data) >= len(udpTest)) {
		c.awaitAnswer()
	}
	switch {
	case o.port.fallback == nil || !o.port.fallback.doubtsUDP() || !o.port.serving.Load():
		return nil
	case c == nil && (wire.IsAsk(data[0]) || o.port.Blocked() && !wire.IsSealed(data[0])): // a lane stays on the carrier that it began on
		return o.port.start(o.path.Remote, nil)
	}
	return c
}
