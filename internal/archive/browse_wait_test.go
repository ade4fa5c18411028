package archive

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsThatWaitedForASearchShareItsFailure(t *testing.T) {
	var cache recent[int]
	var searches atomic.Int32
	var requests sync.WaitGroup
	const clients = 10
	for range clients {
		requests.Go(func() {
			_, err := cache.get(time.Second, func() (int, error) {
				searches.Add(1)
				time.Sleep(300 * time.Millisecond)
				return 0, errors.New("no keeper answers")
			})
			if err == nil {
				t.Error("a request got no error")
			}
		})
	}
	if requests.Wait(); searches.Load() > clients/2 {
		t.Errorf("%d requests searched in turn", searches.Load())
	}
	if n, err := cache.get(time.Second, func() (int, error) { return 1, nil }); n != 1 || err != nil {
		t.Errorf("a later request got %d, %v", n, err)
	}
}

// pipeWriter answers over a connection that buffers nothing.
type pipeWriter struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (w pipeWriter) Write(p []byte) (int, error)        { return w.conn.Write(p) }
func (w pipeWriter) SetWriteDeadline(t time.Time) error { return w.conn.SetWriteDeadline(t) }

func TestAnAnswerEndsOnceItsClientHasStoppedReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strides = 10
		long := errors.New(strings.Repeat("x", 2*strides<<15))
		handler := browseHandler(func(context.Context) (httpSource, error) { return httpSource{}, long })
		server, client := net.Pipe()
		defer client.Close()
		var ended atomic.Bool
		go func() {
			handler.ServeHTTP(pipeWriter{httptest.NewRecorder(), server}, httptest.NewRequest(http.MethodGet, "/archive/items", nil))
			ended.Store(true)
		}()
		for range strides {
			if time.Sleep(time.Minute); ended.Load() {
				t.Fatal("a slow client was cut off")
			}
			client.Read(make([]byte, 1<<15))
		}
		if time.Sleep(5 * time.Minute); !ended.Load() {
			t.Error("a paused client still has its connection")
		}
	})
}
