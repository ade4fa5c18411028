package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/launch"
	"umbra/internal/base/health"
	"umbra/internal/net/invite"
	"umbra/lab/testport"
)

const anyPort = launch.AnyPort

// ownPort is an address for a node that stays down for a while. No other test takes it meanwhile.
func ownPort(t *testing.T) string { return fmt.Sprint("127.0.0.1:", testport.Reserve(t)) }

// node is a running origin, viewer or keeper, with what its ready line said.
type node struct {
	*process
	daemon.Ready
	data string // its data folder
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
	return launch.Host{Program: umbraPath, Home: t.TempDir(), Temp: tempOf(t)}.Command(context.Background(), args...)
}

// nodeCommand prepares a long-running command on loopback, as a machine of its
// own. Later flags override earlier ones.
func nodeCommand(t *testing.T, role string, args ...string) *exec.Cmd {
	data := t.TempDir()
	return launch.Host{Program: umbraPath, Home: t.TempDir(), Temp: tempOf(t), ID: data}.Node(context.Background(), data, role, args...)
}

// startNode runs cmd and waits for its ready line.
func startNode(t *testing.T, cmd *exec.Cmd) *node {
	t.Helper()
	n := &node{process: prepare(t, cmd)}
	if i := slices.Index(cmd.Args, "--data"); i >= 0 {
		n.data = cmd.Args[i+1]
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var err error
	if n.running, n.Ready, err = launch.StartNode(ctx, cmd); err != nil {
		t.Fatalf("%v printed %q: %v", cmd.Args, n.stdout.String(), err)
	}
	return n
}

// startAgain starts a stopped node's command once more, with further flags.
func (n *node) startAgain(args ...string) *node {
	n.t.Helper()
	cmd := exec.Command(n.cmd.Path, slices.Concat(n.cmd.Args[1:], args)...)
	cmd.Env = n.cmd.Env
	return startNode(n.t, cmd)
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
	if role := n.cmd.Args[1]; role == "keep" {
		return n.startAgain()
	} else if role != "origin" {
		return n.startAgain("--http", n.hostOf(n.HTTP))
	}
	link, err := invite.Parse(n.Link)
	must(n.t, err)
	return n.startAgain("--listen", link.Origins[0].String())
}

// ownPage is the address that unlocks the node's controls.
func (n *node) ownPage() string { return httpapi.OwnerURL(n.HTTP, n.Token) }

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

// awaitList is getJSON for the archive's lists. It asks again after a 503, which is the answer
// while a node that is ready still opens its archive, or has found nothing and cannot tell that nothing is there.
func (n *node) awaitList(path string, v any) {
	n.t.Helper()
	eventually(n.t, "an answer to "+path, func() bool {
		switch code, body := n.get(path); code {
		case http.StatusOK:
			must(n.t, json.Unmarshal([]byte(body), v))
			return true
		case http.StatusServiceUnavailable:
			n.t.Logf("GET %s: %d %s", path, code, body)
		default:
			n.t.Fatalf("GET %s: %d %s", path, code, body)
		}
		return false
	})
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
