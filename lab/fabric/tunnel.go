package fabric

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"umbra/lab/netmodel"
)

const (
	// maxTunnelDatagram is the most that is sent at once. A path with a
	// smaller MTU carries it in IP fragments.
	maxTunnelDatagram = 56 << 10
	// A bundle waits for others to the same machine for at most tunnelHold,
	// and never past tunnelMargin before the earliest that it could be due.
	tunnelHold   = 8 * time.Millisecond
	tunnelMargin = 8 * time.Millisecond
	// recordHeader is two endpoints, sides, first, last, segment, size, the
	// endpoints' IPv6 suffixes, the sender and its loss, the tcpStart, and the role.
	recordHeader = 6 + 6 + 8 + 8 + 8 + 2 + 2 + 4 + 2 + 4 + 5 + 1
)

// Far is another machine of the lab.
type Far struct {
	Addr netip.AddrPort
	// Delay is added to all that is sent there: the distance between sites.
	Delay time.Duration
}

// Tunnel joins one machine's switch to the others over UDP. A bundle crosses
// as soon as it has its place on the uplink, with the time at which it is due,
// so the real journey hides inside the modelled delay. If it does not fit
// there, the far switch records the excess as lateness.
type Tunnel struct {
	conn           *net.UDPConn
	machines       []Far
	sent, received []atomic.Int64 // datagrams, by machine
}

// NewTunnel uses conn until it is closed. machines lists every machine by number.
func NewTunnel(conn *net.UDPConn, machines []Far) *Tunnel {
	n := len(machines)
	return &Tunnel{conn: conn, machines: machines, sent: make([]atomic.Int64, n), received: make([]atomic.Int64, n)}
}

// Counts returns how many datagrams have gone to and come from each machine.
// What one machine sent and the other never got, the real network lost.
func (t *Tunnel) Counts() (sent, received []int64) {
	for i := range t.machines {
		sent = append(sent, t.sent[i].Load())
		received = append(received, t.received[i].Load())
	}
	return sent, received
}

// receive hands over the bundles that listed machines send, until conn is closed.
func (t *Tunnel) receive(pass func(*bundle)) {
	numbers := map[netip.AddrPort]int{}
	for i, m := range t.machines {
		numbers[m.Addr] = i
	}
	buf := make([]byte, 1<<16)
	for {
		n, from, err := t.conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if machine, listed := numbers[netip.AddrPortFrom(from.Addr().Unmap(), from.Port())]; listed && err == nil {
			t.received[machine].Add(1)
			parseRecords(buf[:n], pass)
		}
	}
}

// tunnelSender gathers one shard's bundles into datagrams.
type tunnelSender struct {
	*Tunnel
	pending []pendingDatagram // by machine
}

type pendingDatagram struct {
	records []byte
	since   time.Duration // when flush first saw it; zero before that
	first   time.Duration // the earliest time in it
}

func (t *Tunnel) newSender() *tunnelSender {
	return &tunnelSender{t, make([]pendingDatagram, len(t.machines))}
}

func (s *tunnelSender) add(machine int, b *bundle) {
	if machine >= len(s.machines) {
		return
	}
	b.first += s.machines[machine].Delay
	b.last += s.machines[machine].Delay
	p := &s.pending[machine]
	if len(p.records)+recordHeader+len(b.payload()) > maxTunnelDatagram {
		s.send(machine)
	}
	if len(p.records) == 0 || b.first < p.first {
		p.first = b.first
	}
	p.records = appendRecord(p.records, b)
}

// flush sends the datagrams that can wait no longer.
func (s *tunnelSender) flush(now time.Duration) {
	for machine := range s.pending {
		p := &s.pending[machine]
		if len(p.records) == 0 {
			continue
		}
		if p.since == 0 {
			p.since = now
		}
		if now >= min(p.since+tunnelHold, p.first-tunnelMargin) {
			s.send(machine)
		}
	}
}

func (s *tunnelSender) send(machine int) {
	p := &s.pending[machine]
	// A failure shows in Counts, as any other loss on the way does.
	_, _ = s.conn.WriteToUDPAddrPort(p.records, s.machines[machine].Addr)
	s.sent[machine].Add(1)
	*p = pendingDatagram{records: p.records[:0]}
}

func appendRecord(to []byte, b *bundle) []byte {
	be := binary.BigEndian
	to = be.AppendUint16(be.AppendUint32(to, b.from.IP), b.from.Port)
	to = be.AppendUint16(be.AppendUint32(to, b.to.IP), b.to.Port)
	to = be.AppendUint64(to, b.sides)
	to = be.AppendUint64(be.AppendUint64(to, uint64(b.first)), uint64(b.last))
	to = be.AppendUint16(be.AppendUint16(to, uint16(b.segment)), uint16(len(b.payload())))
	to = be.AppendUint16(be.AppendUint16(to, b.from.Suffix), b.to.Suffix)
	to = be.AppendUint32(be.AppendUint16(to, uint16(b.sender)), math.Float32bits(b.loss))
	protocol := byte(protocolUDP)
	if b.isTCP {
		protocol = protocolTCP
	}
	to = be.AppendUint32(append(to, protocol), b.sequence)
	return append(append(to, byte(b.role)), b.payload()...)
}

// parseRecords passes on each record up to the first that is malformed.
func parseRecords(data []byte, pass func(*bundle)) {
	be := binary.BigEndian
	for len(data) >= recordHeader {
		segment, size, isTCP := int(be.Uint16(data[36:])), int(be.Uint16(data[38:])), data[50] == protocolTCP
		if segment == 0 || segment > maxSegment || size == 0 || size > min(maxBundle, len(data)-recordHeader) || isTCP && (size != segment || size < tcpHeader-udpHeader) {
			return
		}
		b := newBundle(size)
		b.from = netmodel.Endpoint{IP: be.Uint32(data), Port: be.Uint16(data[4:]), Suffix: be.Uint16(data[40:])}
		b.to = netmodel.Endpoint{IP: be.Uint32(data[6:]), Port: be.Uint16(data[10:]), Suffix: be.Uint16(data[42:])}
		b.sender, b.loss = int(be.Uint16(data[44:])), math.Float32frombits(be.Uint32(data[46:]))
		b.sides, b.segment, b.tcpStart = be.Uint64(data[12:]), segment, tcpStart{isTCP, be.Uint32(data[51:])}
		b.first, b.last = time.Duration(be.Uint64(data[20:])), time.Duration(be.Uint64(data[28:]))
		b.role = netmodel.Role(data[55])
		b.buf = append(b.buf, data[recordHeader:recordHeader+size]...)
		pass(b)
		data = data[recordHeader+size:]
	}
}
