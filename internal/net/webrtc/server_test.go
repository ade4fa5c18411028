package webrtc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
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

	"umbra/internal/base/lacking"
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
		lacking.Skip(t, "no IPv6: %v", err)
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
				if largest := path.largest.Load(); largest > leastMTU-headerBytes {
					t.Errorf("a packet of %d bytes does not fit a tunnel of 1,280", largest)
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

func TestALinkThatCarriesDatagramsOutlastsLostChecks(t *testing.T) {
	t.Parallel()
	for _, mode := range datagramModes {
		p := newProgram(t, "127.0.0.1:0")
		b, now := connect(t, dial(t, p.addr), mode), time.Now()
		for range 3 * idleTimeout / sweepEvery {
			b.echoes(t, ping)
			now = now.Add(time.Hour)
			if p.links.sweep(now); p.Connections() == 0 {
				t.Fatal("the program dropped a link that was in use")
			}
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
