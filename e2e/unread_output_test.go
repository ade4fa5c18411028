//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

// fullPipe is an output to which no more can be written, like a terminal that is paused.
func fullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	must(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	writer.Write(bytes.Repeat([]byte("\n"), 4<<20))
	return writer
}

func TestAPeerWhoseOutputIsNotReadWorksAndExits(t *testing.T) {
	t.Parallel()
	origin, page := startOrigin(t), ownPort(t)
	cmd := umbra(t, "watch", origin.Link, "--json", "--data", t.TempDir(), "--listen", anyPort, "--http", page, "--no-portmap", "--log-level", "debug")
	cmd.Stdout, cmd.Stderr = fullPipe(t), fullPipe(t)
	must(t, cmd.Start())
	defer cmd.Process.Kill()
	feed(t, origin, 'a')
	eventually(t, "the viewer to say that it plays", func() bool {
		response, err := (&http.Client{Timeout: time.Second}).Get("http://" + page + "/status")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var s status
		return json.NewDecoder(response.Body).Decode(&s) == nil && s.State == "live"
	})
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(patience, func() { cmd.Process.Kill() }).Stop()
	must(t, cmd.Wait())
}
