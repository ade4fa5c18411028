package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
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
	begun, proceed := make(chan struct{}), make(chan struct{})
	s.HandleFunc("PROPFIND /slow", func(w http.ResponseWriter, r *http.Request) {
		close(begun)
		<-proceed
		http.NewResponseController(w).Flush()
		fmt.Fprint(w, "cancelled: ", r.Context().Err())
	})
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
	slow := begin("PROPFIND /slow", "Content-Length: 4")
	select {
	case <-begun: // so the body comes after the server has read the headers
	case <-time.After(time.Second):
	}
	io.WriteString(slow, "body")
	for name, stranger := range map[string]net.Conn{
		"a page":    begin("GET /status", "Content-Length: 4"),
		"a control": begin("POST /control/set", "Transfer-Encoding: chunked"),
	} {
		if _, err := io.ReadAll(stranger); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a request for %s keeps its connection, though its body never comes", name)
		}
	}
	close(proceed)
	response, err := http.ReadResponse(bufio.NewReader(slow), nil)
	if err != nil {
		t.Fatal(err)
	}
	if answer, _ := io.ReadAll(response.Body); string(answer) != "cancelled: <nil>" {
		t.Errorf("a slow answer to a request with a body is %q", answer)
	}
	io.WriteString(owner, "late")
	if answer, _ := io.ReadAll(owner); !strings.HasSuffix(string(answer), "late") {
		t.Errorf("the owner's late body gives %q", answer)
	}
}
