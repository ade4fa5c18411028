package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"go.uber.org/goleak"

	"umbra/internal/base/lacking"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func serve(t testing.TB, addr string) (*Socket, <-chan Datagram) {
	t.Helper()
	s, err := Listen(addr)
	if err != nil {
		lacking.Skip(t, "this machine cannot listen on %s: %v", addr, err)
	}
	got, done := make(chan Datagram, 1024), make(chan error)
	go func() {
		done <- s.Serve(func(batch []Datagram) {
			for _, d := range batch {
				got <- Datagram{Path: d.Path, Data: bytes.Clone(d.Data)}
			}
		})
	}()
	t.Cleanup(func() {
		s.Close()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return s, got
}

func TestDatagramsKeepTheirBoundsAndOrder(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			from, _ := serve(t, addr)
			a, gotA := serve(t, addr)
			b, gotB := serve(t, addr)
			sizes := []int{20, 1200, 1200, 1200, 300, 1200, 1, 1, 1400}
			for range 60 {
				sizes = append(sizes, 500)
			}
			content := func(i int) []byte { return bytes.Repeat([]byte{byte(i % quicBit)}, sizes[i]) }
			for i, size := range sizes {
				copy(from.Queue(Path{Remote: a.Addr()}, size), content(i))
				copy(from.Queue(Path{Remote: b.Addr()}, size), content(i))
			}
			from.Flush()
			for i := range sizes {
				for _, got := range []<-chan Datagram{gotA, gotB} {
					if d := <-got; d.Remote != from.Addr() || !bytes.Equal(d.Data, content(i)) {
						t.Fatalf("datagram %d: %d bytes from %v", i, len(d.Data), d.Remote)
					}
				}
			}
		})
	}
}

func TestUnreachableDestinationDoesNotHoldUpOthers(t *testing.T) {
	from, _ := serve(t, "127.0.0.1:0")
	to, got := serve(t, "127.0.0.1:0")
	from.Queue(Path{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), to.Addr().Port())}, 1)[0] = 1
	from.Queue(Path{Remote: to.Addr()}, 1)[0] = 2
	from.Flush()
	if d := <-got; d.Data[0] != 2 {
		t.Fatal(d)
	}
	if from.SendFailure() == nil {
		t.Fatal("an IPv4 socket sent to an IPv6 address")
	}
}

func TestQUICInTheSameTrainIsKeptApart(t *testing.T) {
	from, _ := serve(t, "127.0.0.1:0")
	to, got := serve(t, "127.0.0.1:0")
	to.shared.SyscallConn()
	for _, first := range []byte{1, 0x40, 0xc0, 2} {
		from.Queue(Path{Remote: to.Addr()}, 100)[0] = first
	}
	from.Flush()
	if a, b := <-got, <-got; a.Data[0] != 1 || b.Data[0] != 2 {
		t.Fatal(a, b)
	}
	for _, want := range []byte{0x40, 0xc0} {
		buffer := make([]byte, 1500)
		if n, _, err := to.shared.ReadFrom(buffer); n != 100 || buffer[0] != want || err != nil {
			t.Fatal(n, buffer[0], err)
		}
	}
}

func testTLS(t testing.TB) *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		NextProtos:         []string{"test"},
		InsecureSkipVerify: true,
	}
}

// transfer sends data rounds times over one QUIC stream, into sink.
func transfer(t testing.TB, from, to *quic.Transport, data []byte, rounds int, sink io.Writer) {
	config := testTLS(t)
	listener, err := to.Listen(config, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := from.Dial(t.Context(), to.Conn.LocalAddr(), config, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.CloseWithError(0, "")
	go func() {
		if stream, err := conn.OpenUniStream(); err == nil {
			for range rounds {
				stream.Write(data)
			}
			stream.Close()
		}
	}()
	accepted, err := listener.Accept(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	stream, err := accepted.AcceptUniStream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(sink, stream); err != nil {
		t.Fatal(err)
	}
}

func TestQUICStaysUnderItsLimitAndIsCounted(t *testing.T) {
	const bytesPerSecond = 1 << 20
	from, _ := serve(t, "127.0.0.1:0")
	to, _ := serve(t, "127.0.0.1:0")
	from.LimitQUIC(bytesPerSecond)
	data := make([]byte, 1<<20)
	rand.Read(data)
	var got bytes.Buffer
	start := time.Now()
	transfer(t, from.QUIC(), to.QUIC(), data, 1, &got)
	sent, allowed := from.TakeQUICSent(), (time.Since(start)+ackCredit).Seconds()*bytesPerSecond
	if !bytes.Equal(got.Bytes(), data) || sent < len(data) || float64(sent) > allowed {
		t.Fatalf("got %d of %d bytes; counted %d, allowed %.0f", got.Len(), len(data), sent, allowed)
	}
}

func TestLimiterDropsRatherThanWaitForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter()
		l.set(0)
		l.wait(1200, 1)
		if start := time.Now(); l.wait(1200, 1) || time.Since(start) != MaxQUICWait {
			t.Fatalf("waited %v", time.Since(start))
		}
	})
}

func TestLimiterFollowsARateThatFlickers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, seconds = 1e6, 5
		l, end := newLimiter(), time.Now().Add(seconds*time.Second)
		l.set(0)
		var senders sync.WaitGroup
		var each [4]int
		for i := range each {
			senders.Go(func() {
				for time.Now().Before(end) && l.wait(1200, 1) {
					each[i]++
				}
			})
		}
		for on := true; time.Now().Before(end); on = !on {
			l.set(map[bool]float64{true: fast}[on])
			time.Sleep(10 * time.Millisecond)
		}
		share := float64(l.sent.Load()) / (fast * seconds / 2)
		senders.Wait()
		if share < 0.98 || share > 1.01 || slices.Min(each[:]) < slices.Max(each[:])*9/10 {
			t.Fatalf("sent %.3f of what was allowed, shared as %v", share, each)
		}
	})
}

// BenchmarkQUIC compares QUIC on the shared socket with QUIC on one of its own.
func BenchmarkQUIC(b *testing.B) {
	for name, open := range map[string]func(*testing.B) *quic.Transport{
		"shared": func(b *testing.B) *quic.Transport {
			s, _ := serve(b, "127.0.0.1:0")
			return s.QUIC()
		},
		"alone": func(b *testing.B) *quic.Transport {
			conn, err := net.ListenPacket("udp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			b.Cleanup(func() { conn.Close() })
			return &quic.Transport{Conn: conn}
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(1 << 20)
			transfer(b, open(b), open(b), make([]byte, 1<<20), b.N, io.Discard)
		})
	}
}

func TestAnEmptyDatagramCountsAsItsHeaders(t *testing.T) {
	server, got := serve(t, "127.0.0.1:0")
	client, _ := serve(t, "127.0.0.1:0")
	client.Write(Path{Remote: server.Addr()}, nil)
	client.Write(Path{Remote: server.Addr()}, []byte{1})
	if <-got; server.Traffic() != int64(Cost(1, 2)) {
		t.Errorf("counted %d bytes, not %d", server.Traffic(), Cost(1, 2))
	}
}
