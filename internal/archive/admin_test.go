package archive_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/archive"
)

func TestTheAdminAPIHoldsOnlySoManyConnections(t *testing.T) {
	const most = 64
	s := newSwarm(t, 0)
	var desk struct{ Addr string }
	for began := time.Now(); desk.Addr == ""; time.Sleep(tick) {
		text, err := os.ReadFile(filepath.Join(s.origin.cfg.Dir, archive.Folder, "desk.json"))
		if json.Unmarshal(text, &desk); time.Since(began) > patience {
			t.Fatal("the desk did not open:", err)
		}
	}
	var silent []net.Conn
	for range most {
		conn, err := net.Dial("tcp", desk.Addr)
		must(t, err)
		defer conn.Close()
		silent = append(silent, conn)
	}
	ask := func(wait time.Duration) error {
		response, err := (&http.Client{Timeout: wait}).Get("http://" + desk.Addr)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	if ask(time.Second) == nil {
		t.Errorf("the desk took more than %d connections", most)
	}
	silent[0].Close()
	must(t, ask(patience))
}
