package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/launch"
	"umbra/internal/net/wire"
)

// buildLab builds umbra with the lab's switches. Call it before t.Parallel, so
// that the compiler does not starve other tests.
func buildLab(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "umbra")
	must(t, launch.Build(t.Context(), path, "lab"))
	return path
}

func post(t *testing.T, url, token string, body io.Reader) (code int, answer string) {
	t.Helper()
	request, err := http.NewRequest("POST", url, body)
	must(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Timeout: patience}).Do(request)
	must(t, err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestSwitchesExistOnlyInTheLabBuild(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	for path, isLab := range map[string]bool{umbraPath: false, labPath: true} {
		program, err := os.ReadFile(path)
		must(t, err)
		for _, trace := range []string{"umbra/lab/", "UMBRA_LAB", "Misbehave"} {
			if bytes.Contains(program, []byte(trace)) != isLab {
				t.Errorf("%q in the program: %v; lab build: %v", trace, !isLab, isLab)
			}
		}
		cmd := nodeCommand(t, "origin", "--rtmp", "off")
		cmd.Path = path
		if code, _ := post(t, startNode(t, cmd).HTTP+"/lab", "", strings.NewReader(`{"skew_s":5}`)); (code == 200) != isLab {
			t.Errorf("POST /lab gives %d; lab build: %v", code, isLab)
		}
	}
}

func TestNobodyWithoutTheTokenPublishesOrEnds(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	r := recordPlayed(t, startViewer(t, origin.Link))
	r.waitFor(1)
	streamKey := origin.RTMPURL[strings.LastIndex(origin.RTMPURL, "/")+1:]
	for _, token := range []string{"", "wrong", streamKey} {
		for _, path := range []string{"/source", "/control/end"} {
			if code, _ := post(t, origin.HTTP+path, token, strings.NewReader("{\"event\":\"chunk\",\"size\":1}\nx")); code != 401 {
				t.Errorf("%s with token %q: %d", path, token, code)
			}
		}
	}
	for _, path := range []string{"/", "/status", "/metrics", "/history", "/control/ingest"} {
		response, err := http.Get(origin.HTTP + path)
		must(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if bytes.Contains(body, []byte(origin.Token)) || bytes.Contains(body, []byte(streamKey)) {
			t.Errorf("%s gives a secret away", path)
		}
	}
	r.waitFor(2)
	r.lostNothing()
}

func TestBadSourcesAreRefusedAndNeverPlayed(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	r := recordPlayed(t, startViewer(t, origin.Link))
	for body, want := range map[string]string{
		"not JSON\n": "400 record line is not valid JSON",
		`{"event":"chunk","size":99999999999}` + "\n":         "413 a chunk may have at most",
		`{"event":"chunk","size":500}` + "\nnot enough bytes": "400 unexpected EOF",
	} {
		code, answer := post(t, origin.HTTP+"/source", origin.Token, strings.NewReader(body))
		if got := fmt.Sprint(code, " ", answer); !strings.HasPrefix(got, want) {
			t.Errorf("%q: %s, want %s", body, got, want)
		}
	}

	// A source that froze in the middle of a chunk gives way to a new one.
	frozen, w := io.Pipe()
	defer w.Close()
	go func() {
		io.WriteString(w, `{"event":"chunk","size":90000}`+"\n"+strings.Repeat("x", 50000))
		time.Sleep(2 * time.Second)
		feed(t, origin, 'b')
	}()
	if code, answer := post(t, origin.HTTP+"/source", origin.Token, frozen); code != 409 {
		t.Errorf("the frozen source got %d %s", code, answer)
	}
	r.waitFor(2)
}

// The real peak is about 890 joins a second.
func TestTenTimesThePeakJoinRateCostsViewersNothing(t *testing.T) {
	const perSecond, seconds = 9000, 5
	origin := startOrigin(t)
	feed(t, origin, 'a')
	r := recordPlayed(t, startViewer(t, origin.Link))
	r.waitFor(1)

	conn, err := net.Dial("udp", origin.listenAddress())
	must(t, err)
	defer conn.Close()
	askBytes := len((&wire.Packet{Msg: &wire.Ask{Version: wire.Version}}).Append(nil))
	largestReply := make(chan int)
	go func() {
		largest, reply := 0, make([]byte, 1<<16)
		for n, err := conn.Read(reply); err == nil; n, err = conn.Read(reply) {
			largest = max(largest, n)
		}
		largestReply <- largest
	}()
	junk := make([]byte, wire.MaxDatagram)
	for sent, start := 0, time.Now(); sent < perSecond*seconds; sent++ {
		time.Sleep(time.Until(start.Add(time.Duration(sent) * time.Second / perSecond)))
		conn.Write((&wire.Packet{Msg: &wire.Ask{Version: wire.Version, Nonce: rand.Uint64()}}).Append(nil))
		if sent%10 == 0 {
			junk[0] = byte(rand.N(0x40))
			conn.Write(junk[:rand.N(len(junk))])
		}
	}
	conn.SetReadDeadline(time.Now().Add(time.Second))
	if largest := <-largestReply; largest == 0 || largest > askBytes {
		t.Errorf("the largest reply to %d bytes has %d", askBytes, largest)
	}
	r.waitFor(2)
	r.lostNothing()
}
