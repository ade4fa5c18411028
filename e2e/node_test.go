package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"umbra/internal/base/health"
	"umbra/internal/net/invite"
)

// anyPort keeps every test on loopback, where umbra also asks no router for a port.
const anyPort = "127.0.0.1:0"

// ownPort is an address for a node that stays down for a while. It is below the
// ports that the system hands out, so no other test's socket can take it meanwhile.
func ownPort() string { return fmt.Sprint("127.0.0.1:", firstOwnPort+ownPorts.Add(1)) }

var (
	firstOwnPort = 10000 + rand.Int32N(6000) // keeps two runs on one machine apart
	ownPorts     atomic.Int32
)

// node is a running origin, viewer or keeper, with what its ready line said.
type node struct {
	*process
	data string // its data folder

	HTTP    string `json:"http"`
	Link    string `json:"link"`
	RTMPURL string `json:"rtmp_url"`
	SRTURL  string `json:"srt_url"`
	Token   string `json:"token"`
}

// status is the part of /status that tests look at.
type status struct {
	State         string           `json:"state"`
	Peer          string           `json:"peer"`
	Parent        string           `json:"parent"`
	Depth         int              `json:"depth"`
	LagS          float64          `json:"lag_s"`
	MaxUploadMbps float64          `json:"max_upload_mbps"`
	Warnings      []health.Warning `json:"warnings"`
}

// umbra prepares a command with a home folder of its own.
func umbra(t *testing.T, args ...string) *exec.Cmd {
	home := t.TempDir()
	cmd := exec.Command(umbraPath, args...)
	cmd.Env = append(os.Environ(), "HOME="+home, "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=", "XDG_DATA_HOME=")
	return cmd
}

// nodeCommand prepares a long-running command on loopback, as a machine of its
// own. Later flags override earlier ones.
func nodeCommand(t *testing.T, role string, args ...string) *exec.Cmd {
	data := t.TempDir()
	cmd := umbra(t, slices.Concat([]string{role, "--json", "--data", data, "--listen", anyPort, "--http", anyPort}, args)...)
	cmd.Env = append(cmd.Env, "UMBRA_MACHINE_ID="+data)
	return cmd
}

// startNode runs cmd and waits for its ready line.
func startNode(t *testing.T, cmd *exec.Cmd) *node {
	t.Helper()
	n := &node{process: start(t, cmd)}
	if i := slices.Index(cmd.Args, "--data"); i >= 0 {
		n.data = cmd.Args[i+1]
	}
	eventually(t, "the ready line", func() bool { return strings.Contains(n.stdout.String(), "\n") || n.exited() })
	ready, _, _ := strings.Cut(n.stdout.String(), "\n")
	if err := json.Unmarshal([]byte(ready), n); err != nil {
		t.Fatalf("%v printed %q as its ready line: %v", cmd.Args, ready, err)
	}
	return n
}

func startOrigin(t *testing.T, args ...string) *node {
	t.Helper()
	return startNode(t, nodeCommand(t, "origin", append([]string{"--rtmp", anyPort}, args...)...))
}

func startViewer(t *testing.T, link string, args ...string) *node {
	t.Helper()
	return startNode(t, nodeCommand(t, "watch", append([]string{link}, args...)...))
}

func startKeeper(t *testing.T, link string, args ...string) *node {
	t.Helper()
	return startNode(t, nodeCommand(t, "keep", append([]string{link, "--keep", "1GB"}, args...)...))
}

// restart kills the node if it still runs, and starts it again on the same
// data. It insists only on the address that others hold, an origin's link or a
// viewer's page, because another test may take any port while the node is down.
func (n *node) restart() *node {
	n.t.Helper()
	n.kill()
	args := slices.Clone(n.cmd.Args[1:])
	if args[0] == "origin" {
		link, err := invite.Parse(n.Link)
		must(n.t, err)
		args = append(args, "--listen", link.Origins[0].String())
	} else {
		args = append(args, "--http", n.hostOf(n.HTTP))
	}
	cmd := exec.Command(umbraPath, args...)
	cmd.Env = n.cmd.Env
	return startNode(n.t, cmd)
}

func (n *node) hostOf(address string) string {
	u, err := url.Parse(address)
	must(n.t, err)
	return u.Host
}

// getJSON decodes the node's answer at path into v.
func (n *node) getJSON(path string, v any) {
	n.t.Helper()
	client := http.Client{Timeout: patience}
	resp, err := client.Get(n.HTTP + path)
	must(n.t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		n.t.Fatalf("GET %s: %s", path, resp.Status)
	}
	must(n.t, json.NewDecoder(resp.Body).Decode(v))
}

func (n *node) status() (s status) {
	n.t.Helper()
	n.getJSON("/status", &s)
	return s
}

func (n *node) waitState(want string) {
	n.t.Helper()
	eventually(n.t, "the state "+want, func() bool { return n.status().State == want })
}

// goodStream is ffmpeg's settings for a stream as the docs advise it.
const goodStream = "-f lavfi -i testsrc2=s=640x360:r=30 -f lavfi -i sine=r=48000 " +
	"-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -b:v 1800k -maxrate 1800k -bufsize 900k " +
	"-g 30 -sc_threshold 0 -c:a aac -b:a 96k"

// publish sends goodStream over RTMP in real time. Extra output options override it.
func publish(t *testing.T, rtmpURL string, extra ...string) *process {
	t.Helper()
	args := slices.Concat(strings.Fields("-nostdin -loglevel warning -re "+goodStream), extra, []string{"-f", "flv", rtmpURL})
	return start(t, exec.Command(need(t, "ffmpeg"), args...))
}

// oneSlot is an upload that feeds one child and no more.
const oneSlot = "3.5Mbps"

// startChain starts viewers that can feed one child each, under a live origin
// started with "--upload", oneSlot. It returns them by depth, the deepest last.
func startChain(t *testing.T, origin *node, hops int) []*node {
	t.Helper()
	var chain []*node
	for range hops {
		viewer := startViewer(t, origin.Link, "--max-upload", oneSlot)
		viewer.waitState("live")
		chain = append(chain, viewer)
	}
	// A newcomer may have been spliced in above the others.
	eventually(t, "the viewers to form a chain", func() bool {
		depths := map[*node]int{}
		for _, viewer := range chain {
			depths[viewer] = viewer.status().Depth
		}
		slices.SortFunc(chain, func(a, b *node) int { return depths[a] - depths[b] })
		return depths[chain[hops-1]] == hops
	})
	return chain
}

// startThreeHops puts a viewer below a chain of two relays. Those may change
// places at any time, but a viewer that feeds nobody stays last.
func startThreeHops(t *testing.T, origin *node) (relays []*node, viewer *node) {
	t.Helper()
	relays = startChain(t, origin, 2)
	viewer = startViewer(t, origin.Link, "--max-upload", "1Mbps")
	eventually(t, "the viewer to play three hops down", func() bool {
		s := viewer.status()
		return s.State == "live" && s.Depth == 3
	})
	return relays, viewer
}
