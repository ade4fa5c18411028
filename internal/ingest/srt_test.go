package ingest

import (
	"errors"
	"net"
	"testing"

	srt "github.com/datarhei/gosrt"
)

func TestAnSRTPortInUseIsRefused(t *testing.T) {
	addr := newRig(t).listenSRT()
	_, port, _ := net.SplitHostPort(addr)
	for _, again := range []string{addr, ":" + port} {
		if second, err := newRig(t).ListenSRT(again); err == nil {
			second.ln.Close()
			t.Errorf("%s was bound while %s is in use", again, addr)
		}
	}
}

func TestSRTListensOnAName(t *testing.T) {
	r := newRig(t)
	l, err := r.ListenSRT("localhost:0")
	if err != nil {
		t.Fatal(err)
	}
	r.serve(l.Serve)
	if !l.Addr().(*net.UDPAddr).IP.IsLoopback() {
		t.Errorf("it listens on %v", l.Addr())
	}
}

type failedSocket struct{ srt.Listener }

func (failedSocket) Accept2() (srt.ConnRequest, error) { return nil, errors.New("message too long") }

func TestAFailedSRTSocketIsOpenedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	l, err := r.ListenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l.ln = failedSocket{l.ln}
	r.serve(l.Serve)
	config := srt.DefaultConfig()
	config.Passphrase = testKey
	r.until("a caller to be taken", func() bool {
		conn, err := srt.Dial("srt", l.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
	r.wantWarning(codeConnection, "message too long")
}
