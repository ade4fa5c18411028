package httpapi

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"
)

func TestAControlThatWasSentLongAgoDoesNothing(t *testing.T) {
	s, done := New(nil, func(*http.Request) *Refusal { return nil }, func() Status { return Status{} }), false
	Direct(s, "end", func(Call, struct{}) error { done = true; return nil })
	for sent, want := range map[string]int{
		"": http.StatusNoContent, "noon": http.StatusBadRequest,
		fmt.Sprint(time.Now().Add(time.Minute).UnixMilli()):            http.StatusNoContent, // the clock has been set back
		fmt.Sprint(time.Now().Add(-MaxWait - time.Second).UnixMilli()): http.StatusGone,
	} {
		request, answer := httptest.NewRequest("POST", "/control/end", nil), httptest.NewRecorder()
		request.Header.Set("Umbra-Sent", sent)
		done = false
		s.ServeHTTP(answer, request)
		if answer.Code != want || done != (want == http.StatusNoContent) {
			t.Errorf("sent at %q, it gives %d, and is done: %v", sent, answer.Code, done)
		}
	}
}

// After an outage of the line, a request comes together with the close that followed it.
func TestACallWhoseSenderHasGivenUpIsLate(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := socketListener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	before := Call{Arrived: time.Now(), conn: socketOf(conn)}.CheckTime()
	sender.Close()
	conn.Read(make([]byte, 1)) // until the close has come
	if after := (Call{Arrived: time.Now(), conn: socketOf(conn)}).CheckTime(); before != nil || after != ErrLate {
		t.Errorf("it is %v before the close, and %v after it", before, after)
	}
}
