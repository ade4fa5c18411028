package fabric

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"umbra/lab/netmodel"
)

func TestOnlyTCPGetsThroughALineWithNoUDP(t *testing.T) {
	sw := testSwitch(t, 0, nil)
	server := addTestHost(t, sw, 0, func(l *Line) { l.Loss = 0.01 })
	office := addTestHost(t, sw, 1, func(l *Line) { l.NoUDP, l.NAT = true, netmodel.ConeNAT })
	expectPath(t, "UDP out of the office", office, server, server.addr(), false)

	var listener net.Listener
	if err := server.Do(func() (err error) { listener, err = net.Listen("tcp4", ":7000"); return err }); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sent := bytes.Repeat([]byte("0123456789"), 30_000)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			conn.Write(sent)
			conn.Close()
		}
	}()
	conn, err := office.Dial(t.Context(), "tcp", server.addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(sent), err)
	}
	traffic, _ := sw.Read()
	for _, line := range traffic {
		if counted := line.StreamFrom[0]; line.Host == 1 && counted < int64(len(sent))*9/10 {
			t.Errorf("%d bytes count as the stream", counted)
		}
	}
}
