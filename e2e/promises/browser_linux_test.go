package promises

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// recorder is all that the test adds to the page. It posts each record of the documented events, in the form of /played.
const recorder = `let posted = Promise.resolve();
for (const name of ["umbra-played", "umbra-played-small"]) addEventListener(name, ({detail: {bytes, ...line}}) => {
	const body = new Blob([JSON.stringify({...line, size: bytes?.length}) + "\n", bytes ?? ""]);
	posted = posted.then(() => fetch("record", {method: "POST", body}));
});`

// writeSite has umbra write the page that needs no install, and gives its folder.
func (w *world) writeSite() string {
	dir := filepath.Join(w.dir, "site")
	if out, err := exec.Command(program(false), "site", w.link, "--out", dir).CombinedOutput(); err != nil {
		w.t.Fatalf("site: %v: %s", err, out)
	}
	index, err := os.ReadFile(filepath.Join(dir, "index.html"))
	must(w.t, err)
	index = bytes.Replace(index, []byte("</head>"), []byte(`<script src="recorder.js"></script></head>`), 1)
	must(w.t, errors.Join(os.WriteFile(filepath.Join(dir, "index.html"), index, 0o666), os.WriteFile(filepath.Join(dir, "recorder.js"), []byte(recorder), 0o666)))
	return dir
}

// openBrowser starts a Chromium on the page. It cannot be told which address to use, so it gets a network namespace of its own.
func (w *world) openBrowser(site string) *peer {
	subnet := fmt.Sprintf("10.%d.%d.", w.number, len(w.all)+1)
	p := w.add("browser", subnet+"2")
	must(w.t, addHost(subnet+"1"))
	listener, err := net.Listen("tcp", subnet+"1:0")
	must(w.t, err)
	address := "http://" + listener.Addr().String()
	log, err := os.Create(p.data + ".log")
	must(w.t, err)
	defer log.Close()
	cmd := exec.Command("sh", "-c", `read plugged && exec chromium "$@"`, "sh", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
		"--user-data-dir="+p.data, "--remote-debugging-port=0", "--no-proxy-server", "--disable-background-networking", "--disable-component-update",
		"--disable-crash-reporter", "--enable-logging=stderr", "--unsafely-treat-insecure-origin-as-secure="+address, address)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true, Cloneflags: syscall.CLONE_NEWNET}
	plugged, err := cmd.StdinPipe()
	must(w.t, err)
	must(w.t, cmd.Start())
	l, exited := &life{history: p.history, span: span{forever, forever}}, make(chan struct{})
	p.life, p.cmd, p.exited = l, cmd, exited
	w.workers.Go(func() { cmd.Wait(); listener.Close(); close(exited) })

	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServer(http.Dir(site)))
	routes.HandleFunc("POST /record", func(_ http.ResponseWriter, request *http.Request) {
		readPlayed(bufio.NewReader(request.Body), func(e event, _ []byte) {
			w.write(func(now time.Duration) { e.at, l.from = now, min(l.from, now); w.note(l, e) })
		})
	})
	go http.Serve(listener, routes)
	w.write(func(now time.Duration) { w.lives = append(w.lives, l); p.stopped.set(now, false) })
	must(w.t, plugIn(cmd.Process.Pid, subnet+"1", p.host))
	_, err = io.WriteString(plugged, "\n")
	must(w.t, err)
	return p
}

// plugIn gives a process's empty network namespace an address, and a cable to the test's.
func plugIn(pid int, gateway, host string) error {
	cable := netlink.NewVeth(netlink.NewLinkAttrs())
	cable.Name, cable.PeerName, cable.PeerNamespace = fmt.Sprint("to", pid), "eth0", netlink.NsPid(pid)
	if err := netlink.LinkAdd(cable); err != nil {
		return err
	}
	namespace, err := netns.GetFromPid(pid)
	if err != nil {
		return err
	}
	defer namespace.Close()
	inside, err := netlink.NewHandleAt(namespace)
	if err != nil {
		return err
	}
	defer inside.Close()
	end, err := inside.LinkByName(cable.PeerName)
	if err != nil {
		return err
	}
	err = errors.Join(
		netlink.LinkSetUp(cable), inside.LinkSetUp(end), inside.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}),
		inside.AddrAdd(end, &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(host), Mask: net.CIDRMask(24, 32)}}),
		inside.RouteAdd(&netlink.Route{LinkIndex: end.Attrs().Index, Gw: net.ParseIP(gateway)}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: cable.Index, Dst: only(host)}),
	)
	// Chromium aborts its requests whenever the network changes. So the link must be up, and its IPv6 address confirmed, before it starts.
	tentative := func(a netlink.Addr) bool { return a.Flags&syscall.IFA_F_TENTATIVE != 0 }
	for deadline := time.Now().Add(10 * time.Second); err == nil; time.Sleep(50 * time.Millisecond) {
		var addresses []netlink.Addr
		addresses, err = inside.AddrList(end, netlink.FAMILY_V6)
		if len(addresses) > 0 && !slices.ContainsFunc(addresses, tentative) || time.Now().After(deadline) {
			break
		}
	}
	return err
}

// Two browsers watch through a takeover. One is then frozen, and the other cut off, for longer than a viewer may lag,
// while the origin that acts restarts on an old disk. They are held to the same rules as the programs beside them.
func TestBrowsersKeepThePromises(t *testing.T) {
	needs(t, "chromium")
	s := newPair(t, "14Mbps")
	site := s.writeSite()
	browsers := []*peer{s.openBrowser(site), s.openBrowser(site)}
	s.viewers = slices.Concat(browsers, s.crowd(2, "watch", "--max-upload", "10Mbps"))
	s.waitUntilPlaying(s.viewers...)

	acting, standing := s.settle()
	t.Logf("%5.1f s: %s is killed", s.now().Seconds(), acting.name)
	restart := kill.do(s.world, acting)
	s.waitForResume(s.now()+time.Second, recoveryLimit)
	restart()
	s.backUp(standing)

	t.Logf("%5.1f s: one browser is frozen, and one cut off", s.now().Seconds())
	thaw, heal := s.pause(browsers[0]), s.partition(browsers[1])
	time.Sleep(liveLimit / 2)
	rollBack.do(s.world, standing)()
	time.Sleep(liveLimit)
	thaw()
	heal()
	s.waitForResume(s.now(), recoveryLimit)
	time.Sleep(staleLimit + time.Second)
	s.judge(s.judgeNumbers)
}
