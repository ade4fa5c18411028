package carriers

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/launch"
	"umbra/internal/app/site"
	"umbra/internal/archive"
	"umbra/internal/base/wait"
	"umbra/internal/play/record"
	"umbra/lab/browser"
	"umbra/lab/fabric"
)

// peer is a program or a browser, with what it has been seen to do.
type peer struct {
	w      *world
	name   string
	dir    string
	host   *fabric.Host
	cmd    *exec.Cmd
	client *http.Client
	ready  daemon.Ready  // a program's
	exited chan struct{} // a program's
	tapped chan struct{} // a browser's

	mu      sync.Mutex
	status  status
	text    []byte // of the status
	played  int
	parents []string        // at each chunk that it played
	skipped int             // chunks between those that it played
	delays  []time.Duration // from each chunk's last byte at the origin, for the log
}

type status struct {
	Peer, Parent, Standby string
	Slots                 int
	Reach                 string
	Archive               archive.Status
	Indoors               httpapi.Indoors
	Showing               struct{ Picture, State string }
	Page                  struct{ Building string } // what a browser's page says
}

func (w *world) addPeer(name string, l line) *peer { return w.addPeerOn(name, w.addHost(l)) }

func (w *world) addPeerOn(name string, host *fabric.Host) *peer {
	dir, err := os.MkdirTemp(fabric.Scratch, "")
	must(w.t, err)
	p := &peer{w: w, name: name, dir: dir, host: host}
	p.client = &http.Client{Transport: &http.Transport{DialContext: p.host.Dial}}
	w.peers = append(w.peers, p)
	return p
}

// run starts the peer's command, and has its log kept.
func (p *peer) run(cmd *exec.Cmd) {
	log, err := os.Create(filepath.Join(p.dir, "log"))
	must(p.w.t, err)
	defer log.Close()
	p.cmd, cmd.Stderr, cmd.SysProcAttr = cmd, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	must(p.w.t, p.host.Start(cmd))
}

// addr is an open program's.
func (p *peer) addr() netip.AddrPort {
	return netip.AddrPortFrom(fabric.AddressOf(slices.Index(p.w.peers, p), 0).IP(), 7400)
}

func (p *peer) signal(s syscall.Signal) error { return syscall.Kill(-p.cmd.Process.Pid, s) }

func (w *world) startProgram(name string, l line, role string, args ...string) *peer {
	p := w.addPeer(name, l)
	p.startProgram(role, args...)
	return p
}

func (p *peer) startProgram(role string, args ...string) {
	path, err := program()
	must(p.w.t, err)
	cmd := launch.Host{Program: path, ID: p.dir, Home: p.dir, Temp: p.dir}.Node(p.w.ctx, filepath.Join(p.dir, "data"), role, append([]string{"--listen", ":7400", "--no-portmap"}, args...)...)
	events, err := cmd.StdoutPipe()
	must(p.w.t, err)
	p.run(cmd)
	must(p.w.t, json.NewDecoder(events).Decode(&p.ready))
	exited := make(chan struct{})
	p.exited = exited
	p.w.running.Go(func() { io.Copy(io.Discard, events); cmd.Wait(); close(exited) })
	p.watch(p.ready.HTTP)
}

func (w *world) startViewer(name string, l line) *peer {
	return w.startProgram(name, l, "watch", w.link.String())
}

// startRelay returns a program under the origin that need not measure its upload.
func (w *world) startRelay(l line) *peer {
	p := w.startProgram("relay", l, "relay", w.link.String(), "--upload", fmt.Sprint(l.uploadMbps, "Mbps"))
	w.eventually("the relay to have a parent", func() bool { return p.now().Parent != "" })
	return p.hasSlot()
}

// startBrowser opens the site. before is a script that runs before the page's own.
func (w *world) startBrowser(name string, l line, program, before string) *peer {
	return w.prepareBrowser(name, l, program, before).tap()
}

// tap lets a prepared browser have the page.
func (p *peer) tap() *peer {
	close(p.tapped)
	return p
}

// prepareBrowser starts a browser, which takes seconds, and keeps it waiting for the page.
func (w *world) prepareBrowser(name string, l line, program, before string) *peer {
	p := w.addPeer(name, l)
	p.tapped = make(chan struct{})
	files, err := plainSite()
	must(w.t, err)
	files, err = site.WithLink(w.ctx, files, w.link)
	must(w.t, err)
	var listener net.Listener
	must(w.t, p.host.Do(func() (err error) {
		listener, err = net.Listen("tcp", launch.AnyPort)
		return err
	}))
	observer := browser.NewObserver(files.WithScript(before))
	server := &http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		select {
		case <-p.tapped:
			observer.ServeHTTP(out, r)
		case <-w.ctx.Done():
		}
	})}
	go server.Serve(listener)
	context.AfterFunc(w.ctx, func() { server.Close() })

	address := "http://" + listener.Addr().String()
	cmd, err := browser.Command(w.ctx, browser.Config{Program: program, Profile: p.dir, Address: address})
	must(w.t, err)
	p.run(cmd)
	w.running.Go(func() { cmd.Wait() })
	p.watch(address)
	return p
}

func get(ctx context.Context, client *http.Client, url string, read func(io.Reader)) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if response, err := client.Do(request); err == nil {
		read(response.Body)
		response.Body.Close()
	}
}

// control uses one of a program's controls.
func (p *peer) control(name, body string) {
	request, err := http.NewRequestWithContext(p.w.ctx, http.MethodPost, p.ready.HTTP+"/control/"+name, strings.NewReader(body))
	must(p.w.t, err)
	request.Header.Set("Authorization", "Bearer "+p.ready.Token)
	response, err := p.client.Do(request)
	must(p.w.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		p.w.t.Fatalf("%s answered %s with %s", p.name, name, response.Status)
	}
}

// watch keeps the peer's status up to date, and checks all that it plays against what the origin was given.
func (p *peer) watch(url string) {
	w := p.w
	w.running.Go(func() {
		for wait.For(w.ctx, 100*time.Millisecond) {
			get(w.ctx, p.client, url+"/status", func(body io.Reader) {
				var s status
				if text, _ := io.ReadAll(body); json.Unmarshal(text, &s) == nil {
					p.mu.Lock()
					defer p.mu.Unlock()
					p.status, p.text = s, text
				}
			})
		}
	})
	w.running.Go(func() { get(w.ctx, p.client, url+"/played", p.check) })
}

func (p *peer) check(played io.Reader) {
	records, last := record.NewReader(played), -1
	for r, err := records.Next(); err == nil; r, err = records.Next() {
		chunk, err := io.ReadAll(records)
		if r.Event != record.Chunk || err != nil {
			continue
		}
		found, _ := p.w.sent.Load(sha256.Sum256(chunk))
		sent, ok := found.(sentChunk)
		if !ok || sent.index <= last {
			p.w.t.Errorf("%s played a chunk that was never sent, or was out of order", p.name)
			return
		}
		p.mu.Lock()
		if p.played++; last >= 0 {
			p.skipped += sent.index - last - 1
		}
		p.parents = append(p.parents, p.status.Parent)
		p.delays = append(p.delays, time.Since(sent.ended).Round(time.Millisecond))
		p.mu.Unlock()
		last = sent.index
	}
}

func (p *peer) now() status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status
}

func (p *peer) counts() (played, skipped int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.played, p.skipped
}

// playsUnder waits until the peer has played a chunk as the other's child.
func (p *peer) playsUnder(parent *peer) *peer {
	p.w.t.Helper()
	p.hasStarted()
	p.w.eventually(p.name+" to be the child of "+parent.name, func() bool { return p.now().Parent == parent.now().Peer })
	return p.plays()
}

func (p *peer) hasPlayedUnder(parent *peer) bool {
	id := parent.now().Peer
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Contains(p.parents, id)
}

// hasStarted waits until the peer gives its status.
func (p *peer) hasStarted() *peer {
	p.w.t.Helper()
	p.w.eventually(p.name+" to start", func() bool { return p.now().Peer != "" })
	return p
}

// plays waits until the peer has played another chunk.
func (p *peer) plays() *peer {
	p.w.t.Helper()
	before, _ := p.counts()
	p.w.eventually(p.name+" to play", func() bool { played, _ := p.counts(); return played > before })
	return p
}

// hasSlot waits until the peer has measured its upload.
func (p *peer) hasSlot() *peer {
	p.w.t.Helper()
	p.w.eventually(p.name+" to have a slot", func() bool { return p.now().Slots > 0 })
	return p
}

// keepPlaying waits until each of the peers has played some more chunks, and fails if one has ever skipped any.
func (w *world) keepPlaying(chunks int, peers ...*peer) {
	w.t.Helper()
	from := map[*peer]int{}
	for _, p := range peers {
		from[p], _ = p.counts()
	}
	for _, p := range peers {
		w.eventually(p.name+" to go on playing", func() bool { played, _ := p.counts(); return played >= from[p]+chunks })
		if _, skipped := p.counts(); skipped > 0 {
			w.t.Errorf("%s skipped %d chunks", p.name, skipped)
		}
	}
}

func (p *peer) describe() string {
	const logBytes = 2000
	log, _ := os.ReadFile(filepath.Join(p.dir, "log"))
	return fmt.Sprintf("%s played %d and skipped %d, after %v\n%s\n%s", p.name, p.played, p.skipped, p.delays, p.text, log[max(0, len(log)-logBytes):])
}
