package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
)

var (
	broadcast = ed25519.PublicKey(bytes.Repeat([]byte{1}, ed25519.PublicKeySize))
	epoch     = time.Unix(1e9, 0)
)

// host is an endpoint with a network that a test carries by hand.
type host struct {
	*Endpoint
	id   identity.ID
	addr netip.AddrPort
	now  time.Time
	sent []socket.Datagram
}

func newHost(n byte, broadcast ed25519.PublicKey) *host {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
	h := &host{addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, n}), 7400), now: epoch}
	h.id = must(identity.Of(key.Public().(ed25519.PublicKey)))
	h.Endpoint = NewEndpoint(key, broadcast, h)
	return h
}

func (h *host) Queue(path socket.Path, size int) []byte {
	h.sent = append(h.sent, socket.Datagram{Path: path, Data: make([]byte, size)})
	return h.sent[len(h.sent)-1].Data
}

// emit sends p, and returns the datagrams as their receiver will see them.
func (h *host) emit(p wire.Packet) []socket.Datagram {
	h.Send(&p)
	return h.drain()
}

func (h *host) drain() (out []socket.Datagram) {
	out, h.sent = h.sent, nil
	for i := range out {
		out[i].Path = socket.Path{Remote: h.addr}
	}
	return out
}

// take returns the packet in d, or nil if it was rejected.
func (h *host) take(d socket.Datagram) (got *wire.Packet) {
	d.Data = bytes.Clone(d.Data)
	h.Receive(h.now, d, func(p *wire.Packet) { got = new(*p) })
	return got
}

// answer accepts a Dial under the given name, as a node does.
func (h *host) answer(dial socket.Datagram, name wire.ConnID) []socket.Datagram {
	h.Receive(h.now, dial, func(p *wire.Packet) {
		h.Send(&wire.Packet{Addr: p.Addr, Local: name, Remote: p.Remote, Msg: &wire.Accept{}})
	})
	return h.drain()
}

func (h *host) dialUnder(name wire.ConnID) socket.Datagram {
	return h.emit(wire.Packet{Local: name, Msg: &wire.Dial{}})[0]
}

// The lane in these tests is named 1 at its dialler and 2 at the other end.
func connected(t testing.TB) (dialler, dialled *host) {
	dialler, dialled = newHost(1, broadcast), newHost(2, broadcast)
	if dialler.take(dialled.answer(dialler.dialUnder(1), 2)[0]) == nil {
		t.Fatal("the Accept was rejected")
	}
	return dialler, dialled
}

func pulse(local, remote wire.ConnID, number uint32) wire.Packet {
	return wire.Packet{Local: local, Remote: remote, Num: number, Msg: &wire.Pulse{Head: 77}}
}

func slice(number uint32, content []byte) wire.Packet {
	binary.BigEndian.PutUint64(content[1:], 5) // a slice's header has its position there
	return wire.Packet{Local: 2, Remote: 1, Num: number, Data: wire.DataOf(5, content, false)}
}

func TestHandshakeNamesBothEndsAndAmplifiesNothing(t *testing.T) {
	a, b := newHost(1, broadcast), newHost(2, broadcast)
	dial := a.dialUnder(1)
	if p := b.take(dial); p.Peer != a.id || p.Remote != 1 || p.Addr != a.addr {
		t.Fatalf("Dial: %+v", p)
	}
	accept := b.answer(dial, 2)[0]
	if p := a.take(accept); p.Peer != b.id || p.Local != 1 || p.Remote != 2 {
		t.Fatalf("Accept: %+v", p)
	}
	if len(accept.Data) > len(dial.Data) {
		t.Fatalf("%d bytes answer %d", len(accept.Data), len(dial.Data))
	}
	if a.take(b.emit(pulse(2, 1, 0))[0]) == nil || b.take(a.emit(pulse(1, 2, 0))[0]) == nil {
		t.Fatal("the lane carries nothing")
	}
}

func TestSliceCrossesSealed(t *testing.T) {
	a, b := connected(t)
	content := bytes.Repeat([]byte("corona "), 1000)
	var got []byte
	for i, d := range b.emit(slice(10, content)) {
		p := a.take(d)
		if len(d.Data) > wire.MaxDatagram || bytes.Contains(d.Data, []byte("corona")) || p.Num != uint32(10+i) {
			t.Fatalf("datagram %d: %d bytes, number %d", i, len(d.Data), p.Num)
		}
		got = append(got, p.Data.Bytes...)
	}
	if !bytes.Equal(got, content) {
		t.Fatal("the slice changed")
	}
}

func TestWholeSliceOutlivesTheReceiveBuffer(t *testing.T) {
	a, b := connected(t)
	content := bytes.Repeat([]byte("short"), 20)
	d := b.emit(slice(0, content))[0]
	var kept []byte
	a.Receive(epoch, d, func(p *wire.Packet) { kept = p.Data.Bytes })
	clear(d.Data)
	if !bytes.Equal(kept, content) {
		t.Fatalf("%q", kept)
	}
}

func TestAlteredReplayedAndReflectedDatagramsAreRejected(t *testing.T) {
	a, b := connected(t)
	d := b.emit(pulse(2, 1, 3))[0]
	for i := range 8 * len(d.Data) {
		altered := socket.Datagram{Path: d.Path, Data: bytes.Clone(d.Data)}
		altered.Data[i/8] ^= 1 << (i % 8)
		if p := a.take(altered); p != nil && p.Sealed() {
			t.Fatalf("bit %d may change", i)
		}
	}
	if a.take(d) == nil || a.take(d) != nil {
		t.Fatal("a datagram must be taken exactly once")
	}
	if a.take(a.emit(pulse(1, 1, 4))[0]) != nil {
		t.Fatal("a peer took its own datagram")
	}
	a.Forget(1)
	if a.take(b.emit(pulse(2, 1, 5))[0]) != nil || a.emit(pulse(1, 2, 9)) != nil || a.Sessions() != 0 {
		t.Fatal("a forgotten lane still has keys")
	}
}

func TestNumberIsNeverSealedTwice(t *testing.T) {
	_, b := connected(t)
	if len(b.emit(pulse(2, 1, 3))) != 1 || b.emit(slice(3, []byte("other bytes"))) != nil {
		t.Fatal("a nonce was used twice")
	}
}

func TestRepeatsChangeNoKeys(t *testing.T) {
	a, b := newHost(1, broadcast), newHost(2, broadcast)
	first, second := b.answer(a.dialUnder(1), 2)[0], b.answer(a.dialUnder(1), 2)[0]
	if !bytes.Equal(first.Data, second.Data) || a.take(second) == nil || a.take(first).Peer != b.id {
		t.Fatal("a repeated Dial must get the same Accept")
	}
	if b.answer(newHost(3, broadcast).dialUnder(1), 2) != nil {
		t.Fatal("a stranger got keys under a lane's name")
	}
	if a.take(newHost(3, broadcast).answer(a.dialUnder(1), 2)[0]) != nil {
		t.Fatal("a second Accept replaced the first")
	}
	if b.take(a.emit(pulse(1, 2, 0))[0]) == nil {
		t.Fatal("the lane broke")
	}
}

func TestBadAcceptLeavesTheDialOpen(t *testing.T) {
	a, b := newHost(1, broadcast), newHost(2, broadcast)
	otherBroadcast := newHost(3, bytes.Repeat([]byte{2}, ed25519.PublicKeySize))
	dial := a.dialUnder(1)
	accept := b.answer(dial, 2)[0]
	badTag := socket.Datagram{Path: accept.Path, Data: bytes.Clone(accept.Data)}
	badTag.Data[len(badTag.Data)-1]++
	if a.take(otherBroadcast.answer(dial, 2)[0]) != nil || a.take(badTag) != nil {
		t.Fatal("a bad Accept was taken")
	}
	if a.take(accept) == nil {
		t.Fatal("the true Accept was rejected")
	}
}

// Children reconnect to a restarted parent without asking, and a parent of another version would misread what they report.
func TestNoLaneOpensBetweenTwoVersions(t *testing.T) {
	this, other := newHost(1, broadcast), newHost(2, broadcast)
	other.handshaker.version++
	for _, ends := range [][2]*host{{this, other}, {other, this}} {
		if dialler, dialled := ends[0], ends[1]; dialler.take(dialled.answer(dialler.dialUnder(1), 2)[0]) != nil {
			t.Errorf("version %d took the Accept of version %d", dialler.handshaker.version, dialled.handshaker.version)
		}
	}
}

func TestFloodedPeerStillOpensLanesOfItsOwn(t *testing.T) {
	flooded, other := newHost(1, broadcast), newHost(2, broadcast)
	dial := newHost(3, broadcast).dialUnder(1)
	for i := range 2 * totalHandshakes {
		dial.Remote = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 1)
		flooded.take(dial)
	}
	if flooded.Counters.Throttled == 0 {
		t.Fatal("the flood did not reach the limit")
	}
	if flooded.take(other.answer(flooded.dialUnder(1), 2)[0]) == nil {
		t.Fatal("the Accept for its own Dial was rejected")
	}
}

func TestFloodOfDialsIsBoundedAndSparesOthers(t *testing.T) {
	a, b := connected(t)
	b.take(a.emit(pulse(1, 2, 0))[0])
	dial := newHost(3, broadcast).dialUnder(1)
	for i := range 1000 {
		b.answer(dial, wire.ConnID(100+i))
	}
	if got := b.Sessions() - 1; got > hostHandshakes {
		t.Fatalf("one host got %d handshakes at once", got)
	}
	served := 0
	for n := range byte(10) { // one may share the flooder's bucket
		served += len(b.answer(newHost(10+n, broadcast).dialUnder(1), wire.ConnID(10+n)))
	}
	if served < 7 {
		t.Fatalf("only %d of 10 other hosts were served", served)
	}

	before := b.Counters.Handshakes
	const seconds = 4
	for i := range seconds * 5000 {
		b.now = b.now.Add(time.Second / 5000)
		dial.Remote = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 1)
		b.answer(dial, wire.ConnID(10000+i))
	}
	if made := int(b.Counters.Handshakes - before); made <= maxUnproven || made > (seconds+1)*totalHandshakes || b.Sessions() > maxUnproven+1 {
		t.Fatalf("%d handshakes left %d sessions", made, b.Sessions())
	}
	if b.take(a.emit(pulse(1, 2, 1))[0]) == nil {
		t.Fatal("the flood pushed a proven lane out")
	}
}

func TestAnswersLeaveFromTheAddressThatWasAsked(t *testing.T) {
	a, b := newHost(1, broadcast), newHost(2, broadcast)
	asked := netip.MustParseAddr("2001:db8::2")
	dial := a.dialUnder(1)
	dial.Local = asked
	b.Receive(epoch, dial, func(p *wire.Packet) {
		b.Send(&wire.Packet{Addr: p.Addr, Local: 2, Remote: 1, Msg: &wire.Accept{}})
	})
	acceptFrom := b.sent[0].Local
	a.take(b.drain()[0])
	d := a.emit(pulse(1, 2, 0))[0]
	d.Local = asked
	b.take(d)
	b.Send(new(pulse(2, 1, 0)))
	if acceptFrom != asked || b.sent[0].Local != asked {
		t.Fatal(acceptFrom, b.sent[0].Local)
	}
}

func FuzzReceive(f *testing.F) {
	a, b := connected(f)
	dial := a.dialUnder(9)
	f.Add(dial.Data)
	f.Add(b.answer(dial, 8)[0].Data)
	f.Add(b.emit(pulse(2, 1, 0))[0].Data)
	f.Add(b.emit(slice(1, make([]byte, 2000)))[1].Data)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		// Fresh keys, so that no input can know them.
		a, b := connected(t)
		a.dialUnder(9)
		d := socket.Datagram{Path: socket.Path{Remote: b.addr}, Data: data}
		if p := a.take(d); p != nil && (p.Sealed() || p.Local == 9 && p.Peer == b.id && a.sessions[9].keyed()) {
			t.Fatalf("took %+v", p)
		}
		if a.take(b.emit(pulse(2, 1, 0))[0]) == nil {
			t.Fatal("the lane broke")
		}
	})
}

// discard is an outbox that reuses one buffer, as the socket's does.
type discard struct{ last []byte }

func (d *discard) Queue(_ socket.Path, size int) []byte {
	d.last = d.last[:size]
	return d.last
}

func BenchmarkSealAndOpen(b *testing.B) {
	to, from := connected(b)
	out := &discard{make([]byte, wire.MaxDatagram)}
	from.out = out
	p := slice(0, make([]byte, 2*wire.FragmentSize))
	p = p.Cut(0, 1)
	b.ReportAllocs()
	b.SetBytes(wire.FragmentSize)
	for b.Loop() {
		from.Send(&p)
		to.Receive(epoch, socket.Datagram{Data: out.last}, func(*wire.Packet) { p.Num++ })
	}
	if int(p.Num) != b.N {
		b.Fatal("datagrams were rejected")
	}
}
