package webrtc

import (
	"bytes"
	"net"
	"testing"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/dtls/v3/pkg/protocol"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
	"pgregory.net/rapid"

	"umbra/internal/net/datagram"
	"umbra/lab/standin"
)

func TestAFlightIsPutTogetherFromAnyParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var want, parts [][]byte
		for i, kind := range []message.Type{message.TypeServerHello, message.TypeCertificate, message.TypeServerHelloDone} {
			body := rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "body")
			part := func(from, to int) []byte {
				h := message.Header{Type: kind, Length: uint32(len(body)), MessageSequence: uint16(i), FragmentOffset: uint32(from), FragmentLength: uint32(to - from)}
				return append(sure(h.Marshal()), body[from:to]...)
			}
			cut := rapid.IntRange(0, len(body)).Draw(t, "cut")
			want, parts = append(want, part(0, len(body))), append(parts, part(0, cut), part(cut/2, len(body)), part(0, cut))
		}
		var f fragments
		for _, part := range rapid.Permutation(parts).Draw(t, "order") {
			f.add(part)
			if got := f.flight(); got != nil && !bytes.Equal(bytes.Join(got, nil), bytes.Join(want, nil)) {
				t.Fatalf("got %x", got)
			}
		}
		if f.flight() == nil {
			t.Fatal("the flight never became whole")
		}
	})
}

// onlyDTLS hides the answers to ICE checks.
type onlyDTLS struct{ net.Conn }

func (c onlyDTLS) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err == nil && b[0] == 0 {
		return c.Read(b)
	}
	return n, err
}

func TestHandshakeSuitsOtherKindsOfBrowser(t *testing.T) {
	for name, option := range map[string]dtls.ServerOption{
		"one that wants a cookie":            dtls.WithInsecureSkipVerifyHello(false),
		"one that sends small fragments":     dtls.WithMTU(60),
		"one with no extended master secret": dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProgram(t, "127.0.0.1:0")
			path := dial(t, p.addr)
			_, err := path.Write(standin.Check(standin.Channel, ""))
			must(t, err)
			browser, err := dtls.ServerWithOptions(dtlsnet.PacketConnFromConn(onlyDTLS{path}), path.RemoteAddr(), dtls.WithCertificates(certificate()),
				dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true), dtls.WithLoggerFactory(silent), option)
			must(t, err)
			defer browser.Close()
			eventually(t, "the link", func() bool { return p.Connections() == 1 })
			l := p.links.at(path.LocalAddr().(*net.UDPAddr).AddrPort())
			l.earn(1000) // as further checks would
			go browser.Handshake()
			eventually(t, "the handshake", l.proven.Load)
		})
	}
}

func FuzzFlight(f *testing.F) {
	hello := &message.MessageServerHello{CipherSuiteID: new(uint16(cipherSuite)), CompressionMethod: &protocol.CompressionMethod{}}
	f.Add(sure(hello.Marshal()), append([]byte{3, 0, 23, 65, 4}, make([]byte, 64)...))
	f.Fuzz(func(t *testing.T, hello, exchange []byte) {
		s, _, _ := offline(t)
		batch := []datagram.Datagram{from(1, 1000, standin.Check(standin.RTP, ""))}
		for i, body := range [][]byte{hello, exchange, nil} {
			raw := whole([]message.Type{message.TypeServerHello, message.TypeServerKeyExchange, message.TypeServerHelloDone}[i], uint16(i), body)
			batch = append(batch, from(1, 1000, append(appendRecordHeader(nil, handshakeRecord, uint64(i), len(raw)), raw...)))
		}
		s.receive(batch)
		s.running.Wait()
		if s.links.opened(batch[0].Path) != nil {
			t.Error("a link opened, and nobody has shown its keys")
		}
	})
}
