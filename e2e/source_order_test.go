package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
)

func TestAnOlderPostDoesNotDisplaceANewerOne(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	// The origin says "continue" once it reads the body, so the two requests have an order.
	open := func() (body io.WriteCloser, end func() int) {
		conn, err := net.Dial("tcp", strings.TrimPrefix(origin.HTTP, "http://"))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "POST /source HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", origin.Token)
		answers := bufio.NewReader(conn)
		status := func() int {
			response, err := http.ReadResponse(answers, nil)
			must(t, err)
			return response.StatusCode
		}
		if got := status(); got != http.StatusContinue {
			t.Fatalf("the request got %d", got)
		}
		body = httputil.NewChunkedWriter(conn)
		return body, func() int {
			body.Close()
			io.WriteString(conn, "\r\n")
			return status()
		}
	}
	older, endOlder := open()
	newer, endNewer := open()
	io.WriteString(newer, chunkRecord(1000))
	eventually(t, "the newer request to be on air", func() bool {
		_, status := origin.get("/status")
		return strings.Contains(status, `"posting":true`)
	})
	io.WriteString(older, chunkRecord(1000))
	if older, newer := endOlder(), endNewer(); older != http.StatusConflict || newer != http.StatusOK {
		t.Errorf("the older request got %d, and the newer %d", older, newer)
	}
}
