package carriers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/launch"
	"umbra/internal/app/site"
	"umbra/internal/base/lacking"
	"umbra/internal/net/invite"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

const (
	// patience bounds each wait. No test here measures time.
	patience = 60 * time.Second
	// oneSlot is an upload in Mbps that can feed one child, and noSlot one that cannot.
	oneSlot, noSlot = 4.0, 1.0
)

func TestMain(m *testing.M) {
	var err error
	if fabric.Isolated() {
		err = fabric.Settle()
	} else if fabric.Usable() == nil {
		var code int
		if code, err = fabric.Isolate(context.Background(), false); err == nil {
			os.Exit(code)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	// A test starts up to four browsers, and a browser that is starved measures no upload.
	flag.Parse()
	flag.Set("test.parallel", fmt.Sprint(max(2, runtime.NumCPU()/5)))
	os.Exit(m.Run())
}

var (
	program = sync.OnceValues(func() (string, error) {
		path := filepath.Join(fabric.Scratch, "umbra")
		return path, launch.Build(context.Background(), path, "")
	})
	// The program writes the site, since packing it takes ten times as long under the race detector.
	plainSite = sync.OnceValues(func() (site.Files, error) {
		path, err := program()
		if err != nil {
			return nil, err
		}
		dir := filepath.Join(fabric.Scratch, "site")
		link := invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "127.0.0.1", Port: 1}}}
		write := exec.Command(path, "site", link.String(), "--out", dir)
		write.Stderr = os.Stderr
		err = fabric.Run(write)
		if err != nil {
			return nil, fmt.Errorf("umbra site: %w", err)
		}
		return site.Read(os.DirFS(dir), ".")
	})
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is a broadcast on a network of its own.
type world struct {
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup
	net     *fabric.Switch
	hosts   []*fabric.Host
	peers   []*peer
	origin  *peer
	flags   []string // the origin's
	link    invite.Link
	made    atomic.Int64 // chunks
	sent    sync.Map     // each chunk's hash, to its sentChunk
}

type sentChunk struct {
	index int
	ended time.Time
}

// newWorld starts an origin that has the given upload and flags, and feeds it.
func newWorld(t *testing.T, uploadMbps float64, flags ...string) *world {
	return newWorldIn(t, netmodel.IPv4, uploadMbps, flags...)
}

// newWorldIn gives the origin an address in each of the families.
func newWorldIn(t *testing.T, families netmodel.Family, uploadMbps float64, flags ...string) *world {
	t.Parallel()
	return newWorldAlone(t, families, uploadMbps, flags...)
}

// newWorldAlone is for a test that starts too many browsers to run beside the others.
func newWorldAlone(t *testing.T, families netmodel.Family, uploadMbps float64, flags ...string) *world {
	if !fabric.Isolated() {
		lacking.Skip(t, "%v", fabric.Usable())
	}
	began := time.Now()
	net, err := fabric.NewSwitch(fabric.Config{
		Now: func() time.Duration { return time.Since(began) }, Shards: 1, KindOf: func(byte) fabric.Kind { return fabric.Opaque },
	})
	must(t, err)
	w := &world{t: t, ctx: t.Context(), net: net, flags: append(flags, "--rtmp", "off", "--upload", fmt.Sprint(uploadMbps, "Mbps"))}
	t.Cleanup(w.close)
	w.origin = w.addPeer("origin", line{uploadMbps: 100, families: families})
	w.startOrigin()
	w.link, err = invite.Parse(w.origin.ready.Link)
	must(t, err)
	return w
}

func (w *world) startOrigin() {
	w.origin.startProgram("origin", w.flags...)
	ready := w.origin.ready
	w.running.Go(func() {
		feed(w.ctx, w.origin.client, ready, slices.Contains(w.flags, "--small"), func(chunk []byte, ends time.Time) {
			w.sent.Store(sha256.Sum256(chunk), sentChunk{int(w.made.Add(1)), ends})
		})
	})
}

func (w *world) restartOrigin() {
	must(w.t, w.origin.signal(syscall.SIGKILL))
	<-w.origin.exited
	w.startOrigin()
}

func (w *world) close() {
	w.running.Wait()
	for _, p := range w.peers {
		if w.t.Failed() || testing.Verbose() {
			w.t.Log(p.describe())
		}
	}
	for _, h := range w.hosts {
		h.Close()
	}
	w.net.Close()
}

// line is a host's connection. Unless it says otherwise, it has a round trip of 80 ms, a downlink of 100 Mbps and queues of 300 ms.
type line struct {
	uploadMbps   float64
	nat          netmodel.Filter
	noUDP        bool
	mtu          int
	downloadMbps float64
	rtt, queue   time.Duration
	shaper       netmodel.Shaper
	loss         float64 // a pair of hosts loses the mean of their two
	families     netmodel.Family
	sharing      netmodel.Sharing // its members are added one after the other
	lan          netmodel.LAN
	noHairpin    bool
}

func (l line) of(id int) fabric.Line {
	return fabric.Line{
		Host: id, Address: fabric.AddressOf(id-int(l.sharing.Member), 0), UploadMbps: l.uploadMbps, DownloadMbps: cmp.Or(l.downloadMbps, 100), NoUDP: l.noUDP, Seed: uint64(id),
		Access:  netmodel.Access{NAT: l.nat, Family: l.families, Sharing: l.sharing, LAN: l.lan, NoHairpin: l.noHairpin},
		Quality: netmodel.Quality{RTT: cmp.Or(l.rtt, 80*time.Millisecond), Loss: l.loss, Queue: cmp.Or(l.queue, 300*time.Millisecond), Uplink: l.shaper, MTU: l.mtu},
	}
}

func (w *world) addHost(l line) *fabric.Host {
	h, err := w.net.AddHost(l.of(len(w.hosts)))
	must(w.t, err)
	w.hosts = append(w.hosts, h)
	return h
}

func (w *world) eventually(what string, done func() bool) {
	w.t.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			w.t.Fatalf("waited %v for %s", patience, what)
		}
	}
	w.t.Logf("%5.2f s for %s", time.Since(began).Seconds(), what)
}
