package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/net/wire"
)

// These benchmarks hold a lane's handshake against QUIC's. Each counts both
// ends; with -cpu 1 -benchtime 500x, ns/op is their CPU time together.

func heldBytes() float64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}

func reportHandshakes(b *testing.B, wireBytes int, heldBefore float64, goroutinesBefore int) {
	ends := 2 * float64(b.N)
	b.ReportMetric(float64(wireBytes)/float64(b.N), "wire-B/op")
	b.ReportMetric((heldBytes()-heldBefore)/ends, "idle-B/end")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutinesBefore)/ends, "goroutines/end")
}

func BenchmarkHandshakeNoise(b *testing.B) {
	dialler, dialled := newHost(1, broadcast), newHost(2, broadcast)
	held, goroutines, wireBytes := heldBytes(), runtime.NumGoroutine(), 0
	for name := wire.ConnID(1); b.Loop(); name++ {
		dialler.now = dialler.now.Add(time.Second) // past the gate
		dialled.now = dialler.now
		dial := dialler.dialUnder(name)
		accept := dialled.answer(dial, name)[0]
		if dialler.take(accept) == nil {
			b.Fatal("no handshake")
		}
		wireBytes += len(dial.Data) + len(accept.Data) + 2*wire.IPOverhead
		if int(name) > maxUnproven {
			dialler.Forget(name - wire.ConnID(maxUnproven))
		}
	}
	reportHandshakes(b, wireBytes, held, goroutines)
	runtime.KeepAlive([]*host{dialler, dialled})
}

type countingConn struct {
	net.PacketConn
	bytes *atomic.Int64
}

func (c countingConn) WriteTo(b []byte, addr net.Addr) (int, error) {
	c.bytes.Add(int64(len(b) + wire.IPOverhead))
	return c.PacketConn.WriteTo(b, addr)
}

// BenchmarkHandshakeQUIC is QUIC at its leanest: Ed25519 keys in bare
// certificates, X25519 alone, no tickets and no search for the path's MTU.
func BenchmarkHandshakeQUIC(b *testing.B) {
	b.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	var wireBytes atomic.Int64
	open := func() *quic.Transport {
		conn := must(net.ListenPacket("udp", "127.0.0.1:0"))
		transport := &quic.Transport{Conn: countingConn{conn, &wireBytes}}
		b.Cleanup(func() { transport.Close(); conn.Close() })
		return transport
	}
	public, private, _ := ed25519.GenerateKey(nil)
	der := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private))
	secure := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		NextProtos:   []string{"bench"}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true,
	}
	config := &quic.Config{DisablePathMTUDiscovery: true}
	dialler, listener := open(), must(open().Listen(secure, config))
	held, goroutines := heldBytes(), runtime.NumGoroutine()
	for b.Loop() {
		must(dialler.Dial(b.Context(), listener.Addr(), secure, config))
		must(listener.Accept(b.Context()))
	}
	time.Sleep(100 * time.Millisecond) // for the last acknowledgements
	reportHandshakes(b, int(wireBytes.Load()), held, goroutines)
}
