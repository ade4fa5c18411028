package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func TestOnlyTheOwnerMayKeepABodyWaiting(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, _ := testServer(OwnerGuard("secret"))
	s.listener = listener
	s.Guarded("POST /echo", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) }))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- s.Serve(ctx, slog.New(slog.DiscardHandler)) }()
	defer func() { stop(); <-served }()
	begin := func(request, headers string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, request+" HTTP/1.1\r\nHost: localhost\r\n"+headers+"\r\n\r\n")
		conn.SetDeadline(time.Now().Add(4 * requestTimeout))
		return conn
	}

	owner := begin("POST /echo", "Authorization: Bearer secret\r\nConnection: close\r\nContent-Length: 4")
	for name, stranger := range map[string]net.Conn{
		"a page":    begin("GET /status", "Content-Length: 4"),
		"a control": begin("POST /control/set", "Transfer-Encoding: chunked"),
	} {
		if _, err := io.ReadAll(stranger); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a request for %s keeps its connection, though its body never comes", name)
		}
	}
	io.WriteString(owner, "late")
	if answer, _ := io.ReadAll(owner); !strings.HasSuffix(string(answer), "late") {
		t.Errorf("the owner's late body gives %q", answer)
	}
}
