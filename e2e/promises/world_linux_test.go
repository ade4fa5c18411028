package promises

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// world is one broadcast on the hosts 10.N.0.x. Only the test's goroutine
// starts, stops and parts peers.
type world struct {
	t       *testing.T
	number  int32
	dir     string
	temp    string // the temporary folder of all its peers
	began   time.Time
	random  *rand.Rand
	link    string
	all     []*peer
	clients string // the host of stations and fetchers
	ctx     context.Context
	workers sync.WaitGroup
	played  chan struct{} // tells whoever is waiting that a viewer has played a chunk

	mu sync.Mutex // guards the record, and is never held for long
	record
}

// peer is a data folder, its addresses, and its present process.
type peer struct {
	token atomic.Value // the string that its last start printed, which unlocks its controls
	rtmp  string       // where an origin takes an encoder
	*history
	role, data, listen, http string
	args                     []string
	steady                   bool   // its computer has been awake for a day
	switches                 string // for the lab build; empty runs the released one

	backedUp time.Duration
	life     *life
	cmd      *exec.Cmd
	exited   chan struct{}
}

var worlds atomic.Int32

// drawsFor returns a generator that depends only on the seed and a name.
func drawsFor(name string) *rand.Rand {
	return rand.New(rand.NewPCG(*seed, uint64(sha256.Sum256([]byte(name))[0])))
}

func newWorld(t *testing.T, originArgs ...string) *world {
	t.Parallel()
	w := &world{t: t, number: worlds.Add(1), dir: t.TempDir(), temp: t.TempDir(), began: time.Now(), played: make(chan struct{}), random: drawsFor(t.Name())}
	w.record = record{sent: map[string]sent{}, fullOf: map[string]string{}, nights: map[string]span{}, halves: map[string]string{}, ruined: map[string]bool{}, revoked: map[string]time.Duration{}, withdrawn: map[string]span{}, end: forever}
	ctx, cancel := context.WithCancel(context.Background())
	w.ctx, w.clients = ctx, w.host(250)
	t.Cleanup(func() {
		cancel()
		for _, p := range w.all {
			w.stop(p, syscall.SIGKILL)
		}
		w.workers.Wait()
		w.saveLogs()
		w.explainFailure()
	})
	w.workers.Go(w.watchForStalls)
	w.start(w.add("origin", "", append([]string{"--rtmp", "off"}, originArgs...)...))
	return w
}

func (w *world) now() time.Duration { return time.Since(w.began) }

// write changes the record.
func (w *world) write(change func(now time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.now())
}

func (w *world) surprised(format string, args ...any) {
	w.write(func(now time.Duration) {
		w.surprise = append(w.surprise, fmt.Sprintf("at %.1f s, ", now.Seconds())+fmt.Sprintf(format, args...))
	})
}

// watchForStalls notes when the machine is too busy for timings to count.
func (w *world) watchForStalls() {
	for w.ctx.Err() == nil {
		before := w.now()
		time.Sleep(20 * time.Millisecond)
		if after := w.now(); after-before > grace/2 {
			w.t.Logf("OVERLOADED from %v to %v: timings are not judged there", before, after)
			w.write(func(time.Duration) { w.stalls = append(w.stalls, span{before, after}) })
		}
	}
}

func (w *world) host(n int) string {
	host := fmt.Sprintf("10.%d.0.%d", w.number, n)
	must(w.t, addHost(host))
	return host
}

// add makes a peer, on a new host unless one is named.
func (w *world) add(role, host string, args ...string) *peer {
	n := len(w.all) + 1
	p := &peer{history: &history{name: fmt.Sprint(role, n), host: cmp.Or(host, w.host(n)), origin: role == "origin", unfed: spans{{0, forever}}, stopped: spans{{0, forever}}, keeps: slices.Contains(args, "--keep")}, role: role, args: args}
	p.data, p.listen, p.http = filepath.Join(w.dir, p.name), fmt.Sprint(p.host, ":", 7400+n), fmt.Sprintf("127.%d.0.%d:7480", w.number, n)
	w.write(func(time.Duration) { w.all, w.peers = append(w.all, p), append(w.peers, p.history) })
	return p
}

// crowd starts n peers, each on its own host.
func (w *world) crowd(n int, role string, args ...string) (peers []*peer) {
	for range n {
		peers = append(peers, w.start(w.add(role, "", args...)))
	}
	return peers
}

// start runs a peer on whatever its folder holds, and returns once it is being recorded.
func (w *world) start(p *peer) *peer {
	args := []string{p.role, "--json", "--no-portmap", "--data", p.data, "--listen", p.listen, "--http", p.http}
	if p.role != "origin" {
		args = append(args, w.link)
	}
	cmd := exec.Command(program(p.switches != ""), append(args, p.args...)...)
	// Each peer claims a machine of its own, so only addresses can merge hosts.
	cmd.Env = append(os.Environ(), "UMBRA_MACHINE_ID="+p.name, "UMBRA_LAB="+p.switches, "TMPDIR="+w.temp, "GOMAXPROCS=2")
	if p.steady {
		cmd = w.onSteadyComputer(p, cmd)
	}
	// In the test's group, one paused peer could bring SIGHUP on all.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	log, err := os.OpenFile(p.data+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	must(w.t, err)
	defer log.Close()
	fmt.Fprintf(log, "-- started at %v\n", w.now())
	cmd.Stderr = log
	stdout, err := cmd.StdoutPipe()
	must(w.t, err)
	l := &life{history: p.history, span: span{w.now(), forever}, previous: p.life}
	var switches struct {
		SkewS time.Duration `json:"skew_s"`
	}
	must(w.t, json.Unmarshal([]byte(cmp.Or(p.switches, "{}")), &switches))
	l.skew = switches.SkewS * time.Second
	must(w.t, cmd.Start())

	lines := json.NewDecoder(stdout)
	var ready struct {
		Link, Token, Peer string
		RTMP              string `json:"rtmp_url"`
	}
	if err := lines.Decode(&ready); err != nil {
		cmd.Wait()
		text, _ := os.ReadFile(log.Name())
		w.t.Fatalf("%s did not start: %v\n%s", p.name, err, text)
	}
	if w.link == "" {
		w.link = ready.Link
	}
	p.token.Store(ready.Token)
	p.rtmp = ready.RTMP
	exited := make(chan struct{})
	l.id, p.life, p.cmd, p.exited = ready.Peer, l, cmd, exited
	w.write(func(now time.Duration) { w.lives = append(w.lives, l); p.stopped.set(now, false) })
	w.workers.Go(func() {
		defer close(exited)
		for c := (claim{}); lines.Decode(&c) == nil; c = (claim{}) {
			w.noteOriginsClaim(l, c)
		}
		err := cmd.Wait()
		var expected bool
		if w.write(func(time.Duration) { expected = l.to != forever }); !expected {
			text, _ := os.ReadFile(log.Name()) // it names a signal that came from outside the test
			w.surprised("%v exited by itself: %v, and its log ends with:\n%s", l, err, text[max(0, len(text)-600):])
		}
	})
	if p.role == "watch" {
		played, err := http.Get("http://" + p.http + "/played?pictures=all")
		must(w.t, err)
		w.workers.Go(func() { w.recordPlayed(l, played.Body) })
	}
	return p
}

// onSteadyComputer runs a command as a container would: with a boot id of its own, and clocks
// that began 25 hours earlier. umbra ignores the uptime of a computer that UMBRA_MACHINE_ID names.
func (w *world) onSteadyComputer(p *peer, cmd *exec.Cmd) *exec.Cmd {
	const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
	must(w.t, os.WriteFile(p.data+".boot", []byte(p.name), 0o666))
	contained := exec.Command("unshare", append([]string{"--mount", "--time", "--boottime=90000", "--monotonic=90000", "sh", "-c", script, p.data + ".boot"}, cmd.Args...)...)
	contained.Env = append(cmd.Env, "UMBRA_MACHINE_ID=")
	return contained
}

// stop ends a peer's process, if it has one.
func (w *world) stop(p *peer, signal syscall.Signal) {
	if p.cmd == nil {
		return
	}
	w.write(func(now time.Duration) {
		p.life.to = now
		p.stopped.set(now, true)
		p.unfed.set(now, true)
	})
	p.signal(signal)
	<-p.exited
	p.cmd = nil
}

// signal reaches the peer's whole process group, since a browser is many processes.
func (p *peer) signal(signal syscall.Signal) error { return syscall.Kill(-p.cmd.Process.Pid, signal) }
