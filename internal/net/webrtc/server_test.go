package webrtc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/socket"
	"umbra/internal/net/webrtc/carrier"
	"umbra/internal/net/wire"
	"umbra/lab/standin"
)

const patience = 30 * time.Second

var self = identity.ID{Name: 1, Rest: 2}

// program is a server on loopback that sends each datagram back.
type program struct {
	*Server
	addr netip.AddrPort
	mu   sync.Mutex // serialises Queue and Flush
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newProgram(t *testing.T, address string) *program {
	s, err := socket.Listen(address)
	if err != nil && address[0] == '[' {
		t.Skip("SKIPPED: no IPv6: ", err)
	}
	must(t, err)
	p := &program{addr: s.Addr()}
	p.Server = New(Config{Port: s, Self: self, Stream: func(c io.ReadWriteCloser, _ netip.AddrPort) { io.Copy(c, c) }})
	var serving sync.WaitGroup
	serving.Go(func() {
		p.Serve(func(batch []datagram.Datagram) {
			p.mu.Lock()
			defer p.mu.Unlock()
			for _, d := range batch {
				copy(p.Queue(d.Path, len(d.Data)), d.Data)
			}
			p.Flush()
		})
	})
	t.Cleanup(func() { s.Close(); serving.Wait() })
	return p
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("waited in vain for ", what)
		}
	}
}

type tab struct {
	*standin.Conn
	got chan []byte
}

func dial(t *testing.T, to netip.AddrPort) *net.UDPConn {
	c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func connect(t *testing.T, over net.Conn, mode standin.Mode) tab {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	got := make(chan []byte, 4096)
	c, err := standin.Over(ctx, over, mode, func(data []byte) { got <- bytes.Clone(data) })
	must(t, err)
	t.Cleanup(c.Vanish)
	return tab{c, got}
}

// sealed returns what looks like a lane's datagram of the given size.
func sealed(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	data[0] = 0x21
	return data
}

// echoes sends a datagram until it comes back. Nothing else may come but those in earlier.
func (b tab) echoes(t *testing.T, data []byte, earlier ...[]byte) {
	t.Helper()
	eventually(t, fmt.Sprint("an echo of ", len(data), " bytes"), func() bool {
		b.Send(data)
		for {
			select {
			case got := <-b.got:
				if bytes.Equal(got, data) {
					return true
				} else if !slices.ContainsFunc(earlier, func(e []byte) bool { return bytes.Equal(e, got) }) {
					t.Fatalf("got %d bytes that were never sent", len(got))
				}
			case <-time.After(50 * time.Millisecond):
				return false
			}
		}
	})
}

var datagramModes = []standin.Mode{standin.RTP, standin.RTPDown, standin.Channel}

func TestDatagramsOfEverySizeTravelBothWays(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		for _, mode := range datagramModes {
			t.Run(fmt.Sprintf("%c on %s", mode, address), func(t *testing.T) {
				t.Parallel()
				path := &meddler{Conn: dial(t, newProgram(t, address).addr)}
				b, sent := connect(t, path, mode), [][]byte{ping}
				b.echoes(t, ping)
				for _, size := range []int{1, 2, 3, 4, 5, 600, 1150, 1166, 1167, 1168, 1169, 1199, wire.MaxDatagram} {
					sent = append(sent, sealed(size))
					b.echoes(t, sent[len(sent)-1], sent...)
				}
				if largest := path.largest.Load(); address[0] == '[' && largest > leastMTU-headerBytes {
					t.Errorf("a packet of %d bytes does not fit IPv6's least MTU", largest)
				}
			})
		}
	}
}

// meddler is a path that loses one in every lossEvery packets each way, once that is set.
type meddler struct {
	net.Conn
	lossEvery, largest, read, written atomic.Int64
}

func (m *meddler) loses(count *atomic.Int64) bool {
	every := m.lossEvery.Load()
	return every != 0 && count.Add(1)%every == 0
}

func (m *meddler) Read(b []byte) (int, error) {
	for {
		n, err := m.Conn.Read(b)
		if m.largest.Store(max(m.largest.Load(), int64(n))); err != nil || !m.loses(&m.read) {
			return n, err
		}
	}
}

func (m *meddler) Write(b []byte) (int, error) {
	if m.loses(&m.written) {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

// This receiver keeps track of about 8,500 chunks beyond a gap, so a sender that left gaps open would stall.
func TestChannelGoesOnThroughLoss(t *testing.T) {
	t.Parallel()
	p := newProgram(t, "127.0.0.1:0")
	path := &meddler{Conn: dial(t, p.addr)}
	b := connect(t, path, standin.Channel)
	b.echoes(t, ping)
	path.lossEvery.Store(101)
	// Each datagram that comes lets the next one go, so none is lost but on the path.
	for received, heard := 0, time.Now(); received < 12_000; {
		p.Write(datagram.Path{Remote: b.Addr()}, sealed(20))
		select {
		case <-b.got:
			received, heard = received+1, time.Now()
		case <-time.After(time.Millisecond):
			if time.Since(heard) > patience {
				t.Fatalf("only %d datagrams came", received)
			}
		}
	}
}

func TestHandshakeSurvivesLoss(t *testing.T) {
	for every := range int64(4) {
		t.Run(fmt.Sprint("one in ", every+3), func(t *testing.T) {
			t.Parallel()
			path := &meddler{Conn: dial(t, newProgram(t, "127.0.0.1:0").addr)}
			path.lossEvery.Store(every + 3)
			connect(t, path, standin.RTP).echoes(t, sealed(100))
		})
	}
}

func TestReliableStreamKeepsItsBytes(t *testing.T) {
	t.Parallel()
	b, sent := connect(t, dial(t, newProgram(t, "127.0.0.1:0").addr), standin.Stream), sealed(1<<20)
	for message := range slices.Chunk(sent, streamMessage) {
		b.Send(message)
	}
	var got []byte
	eventually(t, "the echo", func() bool {
		for len(b.got) > 0 {
			got = append(got, <-b.got...)
		}
		return len(got) >= len(sent)
	})
	if !bytes.Equal(got, sent) {
		t.Error("the bytes came back changed")
	}
}

func TestScriptsExpectWhatProgramsShow(t *testing.T) {
	t.Parallel()
	b := connect(t, dial(t, newProgram(t, "127.0.0.1:0").addr), standin.RTP)
	hash := sha256.Sum256(b.Certificate)
	script, err := fs.ReadFile(carrier.Scripts, "sdp.js")
	must(t, err)
	for _, want := range []string{base64.RawStdEncoding.EncodeToString(hash[:]), icePassword} {
		if !bytes.Contains(script, []byte("'"+want+"'")) {
			t.Errorf("sdp.js lacks %s", want)
		}
	}
}

func TestClosedAndSilentBrowsersAreForgotten(t *testing.T) {
	t.Parallel()
	p := newProgram(t, "127.0.0.1:0")
	for _, mode := range datagramModes {
		b := connect(t, dial(t, p.addr), mode)
		b.echoes(t, ping)
		b.Close()
		eventually(t, "the link to close", func() bool { return p.Connections() == 0 })
	}
	b := connect(t, dial(t, p.addr), standin.RTP)
	b.echoes(t, ping)
	b.Vanish()
	now := time.Now()
	for sweeps := 0; p.Connections() > 0; sweeps++ {
		if now = now.Add(time.Hour); sweeps > 2*int(idleTimeout/sweepEvery) {
			t.Fatal("a silent link stays")
		}
		if p.links.sweep(now); sweeps == 0 && p.Connections() == 0 {
			t.Fatal("a pause of the program closed a link")
		}
	}
}

// recorder is a Port that keeps what is written, and has no socket.
type recorder struct {
	datagram.Port
	mu      sync.Mutex
	written [][]byte
}

func (r *recorder) Write(_ datagram.Path, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written = append(r.written, bytes.Clone(data))
}

func (r *recorder) total() (count, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, data := range r.written {
		size += len(data) + headerBytes
	}
	return len(r.written), size
}

// offline returns a server whose input is given by hand, and what it passes on to the tree.
func offline(t testing.TB) (*Server, *recorder, *[]datagram.Datagram) {
	out, passed := new(recorder), new([]datagram.Datagram)
	s := New(Config{Port: out, Self: self})
	s.handle = func(batch []datagram.Datagram) { *passed = append(*passed, batch...) }
	t.Cleanup(func() { s.links.closeAll(); s.running.Wait() })
	return s, out, passed
}

func from(host uint32, port int, data []byte) datagram.Datagram {
	addr := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, 11<<24+host)))
	return datagram.Datagram{Path: datagram.Path{Remote: netip.AddrPortFrom(addr, uint16(port))}, Data: bytes.Clone(data)}
}

// plainRequest is the smallest STUN request.
var plainRequest = append([]byte{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42}, make([]byte, 12)...)

func TestUnprovenAddressGetsNoMoreThanItSent(t *testing.T) {
	t.Parallel()
	many := func(first []byte) [][]byte {
		return append([][]byte{first}, slices.Repeat([][]byte{plainRequest}, 50)...)
	}
	for name, sent := range map[string][][]byte{
		"a check":              {standin.Check(standin.RTP, "")},
		"plain requests":       many(plainRequest),
		"a check and requests": many(standin.Check(standin.Channel, "")),
		"a probe and requests": many(standin.Check('p', "")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, out, _ := offline(t)
			size := 0
			for _, data := range sent {
				size += len(data) + headerBytes
				s.receive([]datagram.Datagram{from(1, 1000, data)})
			}
			time.Sleep(4 * repeatFlightAfter)
			if count, answered := out.total(); answered > size || (count == 0) != (name == "plain requests") {
				t.Errorf("%d bytes brought %d, in %d datagrams", size, answered, count)
			}
			if s.links.opened(from(1, 1000, nil).Remote) != nil {
				t.Error("the lanes' datagrams to that address would go into the link")
			}
		})
	}
}

func TestFloodOfChecksStartsFewHandshakes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hosts, most int }{"one host": {1, hostHandshakes}, "many": {1 << 20, totalHandshakes}} {
		s, _, _ := offline(t)
		now := time.Now()
		for i := range 2000 {
			s.onSTUN(now, from(uint32(i%c.hosts), 1+i, standin.Check(standin.RTP, "")))
		}
		if n := s.Connections(); n == 0 || n > c.most+1 {
			t.Errorf("%s started %d handshakes at once", name, n)
		}
	}
}

func TestTableIsBoundedAndKeepsChildren(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts, most int
		proven      bool
	}{"unfinished": {1 << 20, maxHandshakes + 1, false}, "one host": {1, maxHostLinks, true}, "many": {1 << 20, maxLinks, true}} {
		s, _, _ := offline(t)
		add := func(i int, proven bool) *link {
			l := newLink(s, time.Unix(int64(i), 0), from(uint32(i%c.hosts), 1+i, nil).Path, request{token: token{byte(i), byte(i >> 8)}})
			if l.proven.Store(proven); !s.links.add(l) {
				t.Fatalf("%s: link %d was refused", name, i)
			}
			return l
		}
		child := add(0, true)
		child.noteSent(sealed(10))
		for i := 1; i < c.most+100; i++ {
			add(i, c.proven)
		}
		if s.Connections() != c.most || s.links.at(child.path.Remote) != child {
			t.Errorf("%s: %d links are left, and the child's is %v", name, s.Connections(), s.links.at(child.path.Remote))
		}
	}
}

func TestCheckForAnotherPeerBecomesOneIntroduce(t *testing.T) {
	t.Parallel()
	s, out, _ := offline(t)
	check, now := standin.Check(standin.RTP, fmt.Sprintf("%016x%016x", 3, 4)), time.Now()
	var p wire.Packet
	must(t, p.Decode(s.onSTUN(now, from(1, 1000, check))))
	if m, ok := p.Msg.(*wire.Introduce); !ok || m.Target != (identity.ID{Name: 3, Rest: 4}) {
		t.Errorf("the tree got %+v", p.Msg)
	}
	if s.onSTUN(now, from(1, 1000, check)) != nil || s.onSTUN(now.Add(time.Second), from(1, 1000, check)) == nil {
		t.Error("a repeat should count only after a pause")
	}
	if count, _ := out.total(); count > 0 || s.Connections() > 0 {
		t.Error("the introducer answered, so the browser would take it for the target")
	}
}

func FuzzStrangersDatagrams(f *testing.F) {
	for _, seed := range [][]byte{standin.Check(standin.RTP, ""), plainRequest, {22, 0xfe, 0xfd}, {23}, {0x80}, sealed(30)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		s, _, passed := offline(t)
		s.receive([]datagram.Datagram{from(1, 1000, standin.Check(standin.RTP, "")), from(1, 1000, data)})
		if isLanes := data[0] != 0 && data[0] < 0x80 && (data[0] < 20 || data[0] > 23); isLanes && (len(*passed) != 1 || !bytes.Equal((*passed)[0].Data, data)) {
			t.Error("a lane's datagram did not get through")
		}
	})
}

// Anyone can finish a handshake, and then put what they like into a record.
func FuzzChannel(f *testing.F) {
	data := func(flags byte, number uint32) []byte {
		chunk := appendChunk(nil, dataChunk, number, 0, binaryMessage, 0x21212121)
		chunk[1] = flags
		return chunk
	}
	f.Add(appendChunk(appendChunk(nil, initChunk, 1, 2, 3, 4), cookieEchoChunk, 1))
	f.Add(slices.Concat(data(firstPart, 1), data(0, 2), data(lastPart, 3)))
	f.Add(appendChunk(appendChunk(nil, sackChunk, 1, 2, 1<<16, 5), heartbeatChunk, 1))
	f.Fuzz(func(t *testing.T, chunks []byte) {
		if len(chunks) > wire.WideDatagram {
			return
		}
		r := &records{out: gcm(make([]byte, 16)), in: gcm(make([]byte, 16))}
		record := slices.Concat(make([]byte, recordPrefix+sctpHeaderSize), chunks, make([]byte, recordTagSize))
		r.seal(record)
		c := &channel{records: r}
		if o := c.receive(record); len(o.answer) > wire.WideDatagram || len(c.parts) > len(chunks) {
			t.Errorf("an answer of %d bytes, and %d kept", len(o.answer), len(c.parts))
		}
	})
}
