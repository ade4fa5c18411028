package e2e

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"umbra/internal/base/lacking"
	"umbra/lab/knownbug"
)

func needIPv6(t *testing.T) {
	t.Helper()
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		lacking.Skip(t, "this machine has no IPv6: %v", err)
	}
	probe.Close()
}

func TestAFileIsFetchedFromAnotherAddressFamilyThanItsHolders(t *testing.T) {
	t.Parallel()
	needIPv6(t)
	_, port, _ := net.SplitHostPort(ownPort(t))
	origin := startOrigin(t, "--listen", ":"+port, "--advertise", "127.0.0.1:"+port, "--advertise", "[::1]:"+port)
	for range 3 {
		startKeeper(t, origin.Link, "--listen", "[::1]:0")
	}
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte("corona"))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	fetchFrom := func(address string) int {
		response, err := http.Get(startViewer(t, origin.Link, "--listen", address).HTTP + "/archive/files/east/frame")
		must(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	if code := fetchFrom("[::1]:0"); code != http.StatusOK {
		t.Fatalf("in the holders' own family, the answer is %d", code)
	}
	var failed error
	if code := fetchFrom(anyPort); code != http.StatusOK {
		failed = fmt.Errorf("with only IPv4, the answer is %d", code)
	}
	knownbug.Open(t, "Somebody who has only IPv4, or only IPv6, cannot fetch a file whose holders are all known by the other kind of address.", failed)
}
