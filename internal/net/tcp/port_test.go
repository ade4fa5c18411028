package tcp

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
	"umbra/lab/testport"
)

const patience = 30 * time.Second

// firewall is a socket that sends nothing while it is on.
type firewall struct {
	*socket.Socket
	on atomic.Bool
}

func (f *firewall) Queue(path datagram.Path, size int) []byte {
	if f.on.Load() {
		return make([]byte, size)
	}
	return f.Socket.Queue(path, size)
}

type peer struct {
	*Port
	wall *firewall
	mu   sync.Mutex
	got  chan datagram.Datagram
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPeer(t *testing.T) *peer {
	addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(testport.Reserve(t)))
	s, err := socket.Listen(addr.String())
	must(t, err)
	p := &peer{wall: &firewall{Socket: s}, got: make(chan datagram.Datagram, 4096)}
	p.Port = New(p.wall, addr, true)
	var serving sync.WaitGroup
	serving.Go(func() {
		p.Serve(func(batch []datagram.Datagram) {
			for _, d := range batch {
				p.got <- datagram.Datagram{Path: d.Path, Data: bytes.Clone(d.Data)}
			}
		})
	})
	t.Cleanup(func() { s.Close(); serving.Wait() })
	eventually(t, "the listener", p.Listening)
	return p
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("waited in vain for ", what)
		}
	}
}

func (p *peer) send(to netip.AddrPort, data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	copy(p.Queue(datagram.Path{Remote: to}, len(data)), data)
	p.Flush()
}

func (p *peer) dial(t *testing.T) net.Conn {
	c, err := net.Dial("tcp", p.addr.String())
	must(t, err)
	t.Cleanup(func() { c.Close() })
	must(t, c.SetDeadline(time.Now().Add(patience)))
	return c
}

func frame(data []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...)
}

func TestViewerTurnsToTCPAndComesBack(t *testing.T) {
	t.Parallel()
	viewer, relay, ask := newPeer(t), newPeer(t), (&wire.Packet{Msg: &wire.Ask{}}).Append(nil)
	askUntil := func(what string, done func() bool) {
		eventually(t, what, func() bool {
			for viewer.send(relay.addr, ask); len(relay.got) > 0; {
				relay.send((<-relay.got).Remote, []byte("\x02welcome"))
			}
			return done()
		})
	}
	viewer.wall.on.Store(true)
	askUntil("an answer over TCP", func() bool { return len(viewer.got) > 0 })
	if d := <-viewer.got; d.Remote != relay.addr || !viewer.Blocked() || relay.Blocked() {
		t.Fatalf("the answer came from %v, and UDP is blocked: %v", d.Remote, viewer.Blocked())
	}
	viewer.wall.on.Store(false)
	viewer.fallback.mu.Lock()
	viewer.fallback.triedUDP = time.Now().Add(-retryUDPEvery)
	viewer.fallback.mu.Unlock()
	askUntil("UDP to be used again", func() bool { return !viewer.Blocked() && viewer.count.Load() == 0 })
}

func TestFramesAreFoundHoweverTheyAreCut(t *testing.T) {
	t.Parallel()
	p := newPeer(t)
	var sent [][]byte
	var stream []byte
	for size := 1; size <= maxFrame; size += 7 {
		sent = append(sent, bytes.Repeat([]byte{byte(size)}, size))
		stream = append(stream, frame(sent[len(sent)-1])...)
	}
	for _, cut := range []int{3, 1499, len(stream)} {
		c := p.dial(t)
		for rest := stream; len(rest) > 0; rest = rest[min(cut, len(rest)):] {
			_, err := c.Write(rest[:min(cut, len(rest))])
			must(t, err)
		}
		for _, want := range sent {
			if d := <-p.got; !bytes.Equal(d.Data, want) {
				t.Fatalf("in cuts of %d, got %d bytes for %d", cut, len(d.Data), len(want))
			}
		}
	}
}

func TestOtherProtocolsAreTurnedAway(t *testing.T) {
	t.Parallel()
	p := newPeer(t)
	for _, hello := range []string{"GET / HTTP/1.1\r\n\r\n", "\x16\x03\x01\x02\x00", "\x00\x00"} {
		c := p.dial(t)
		io.WriteString(c, hello)
		if answer, err := io.ReadAll(c); len(answer) > 0 || len(p.got) > 0 || err != nil && err.(net.Error).Timeout() {
			t.Errorf("%q got %q and %v", hello, answer, err)
		}
	}
}

func TestViewerThatDoesNotReadLosesDatagramsAndHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	p := newPeer(t)
	p.dial(t).Write(frame([]byte{1}))
	remote := (<-p.got).Remote
	for range 50_000 {
		p.send(remote, make([]byte, wire.MaxDatagram))
	}
	c := p.at(datagram.Path{Remote: remote})
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) > maxWaiting+lengthBytes {
		t.Errorf("%d bytes wait", len(c.waiting))
	}
}

func TestATLSConnectionIsHandedOverUnread(t *testing.T) {
	t.Parallel()
	addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(testport.Reserve(t)))
	s, err := socket.Listen(addr.String())
	must(t, err)
	port := New(s, addr, false)
	port.TLS = s.AdoptTCP
	var serving sync.WaitGroup
	defer serving.Wait()
	defer s.Close()
	serving.Go(func() { port.Serve(func([]datagram.Datagram) {}) })
	for deadline := time.Now().Add(patience); !port.Listening() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	client, err := net.Dial("tcp", addr.String())
	must(t, err)
	hello := []byte{22, 3, 1, 0, 0}
	client.Write(hello)
	client.Close()
	select {
	case conn := <-s.AcceptedTCP():
		defer conn.Close()
		if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, hello) || port.count.Load() != 0 || s.Traffic() < int64(len(hello)) {
			t.Errorf("read %v (%v), counted %d bytes, and the port still has %d connections", got, err, s.Traffic(), port.count.Load())
		}
	case <-time.After(patience):
		t.Error("nothing was handed over")
	}
}

// onTCP returns a viewer whose UDP is blocked, and a relay that has answered it over TCP.
func onTCP(t *testing.T) (viewer, relay *peer) {
	viewer, relay = newPeer(t), newPeer(t)
	viewer.wall.on.Store(true)
	eventually(t, "an answer over TCP", func() bool {
		for viewer.send(relay.addr, udpTest); len(relay.got) > 0; {
			relay.send((<-relay.got).Remote, []byte("\x02welcome"))
		}
		return viewer.Blocked()
	})
	return viewer, relay
}

func TestViewerThatHasNothingToAskComesBackToUDP(t *testing.T) {
	t.Parallel()
	viewer, relay := onTCP(t)
	viewer.wall.on.Store(false)
	report := (&wire.Packet{Msg: &wire.Report{}}).Append(nil)
	eventually(t, "UDP to be used again", func() bool {
		for viewer.send(relay.addr, report); len(relay.got) > 0; {
			relay.send((<-relay.got).Remote, []byte("\x02welcome"))
		}
		return !viewer.Blocked()
	})
}

func TestAConnectionThatAnswersNoQuestionIsDialledAfresh(t *testing.T) {
	t.Parallel()
	viewer, relay := onTCP(t)
	dead := viewer.at(datagram.Path{Remote: relay.addr})
	for range 3 { // the last answers may still be on their way
		dead.askedAt.Store(new(time.Now().Add(-2 * answerTimeout)))
		viewer.send(relay.addr, udpTest)
		time.Sleep(10 * time.Millisecond)
	}
	if dead.ctx.Err() == nil {
		t.Error("the connection is still in use")
	}
	eventually(t, "another", func() bool {
		viewer.send(relay.addr, udpTest)
		c := viewer.at(datagram.Path{Remote: relay.addr})
		return c != nil && c != dead
	})
}
