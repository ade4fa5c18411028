package archive_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
	"umbra/lab/testport"
)

const (
	tick     = 150 * time.Millisecond
	patience = 60 * time.Second
	pledge   = 200 << 20
)

// swarm is an origin and its keepers, each on a loopback socket and a folder
// of its own, and each with its own machine name unless a test shares one.
type swarm struct {
	t       *testing.T
	link    invite.Link
	origin  *host
	keepers []*host

	mu     sync.Mutex
	events map[string]archive.Event
}

// host is one process's stand-in. It can be stopped and started again.
type host struct {
	swarm *swarm
	cfg   archive.Config
	addr  *net.UDPAddr
	wrap  func(net.PacketConn) net.PacketConn
	stop  func()
	// wholeShow makes a keeper a server.
	wholeShow bool
	// bridged is what a backup gives any gateway.
	bridged *chunk.Chunk

	origin *archive.Origin
	peer   *archive.Peer
}

func newSwarm(t *testing.T, keepers int) *swarm {
	t.Parallel()
	return newSwarmAlone(t, keepers)
}

// newSwarmAlone is for a test that uses every core. Swarms beside it would take their keepers for gone.
// scripts/test must name such a test too.
func newSwarmAlone(t *testing.T, keepers int) *swarm {
	s := &swarm{t: t, events: map[string]archive.Event{}}
	s.origin = s.newHost("origin")
	s.origin.start()
	for range keepers {
		s.addKeeper(nil)
	}
	s.awaitKeepers(keepers)
	return s
}

func (s *swarm) newHost(name string) *host {
	_, key, _ := ed25519.GenerateKey(nil)
	log := slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("host", name)
	h := &host{swarm: s, addr: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, cfg: archive.Config{
		Dir: s.t.TempDir(), Key: key, Link: s.link, Fresh: true, KeepBytes: pledge, Machine: name, Tick: tick, Log: log, Health: health.NewSet(log),
		Archived: func(e archive.Event) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.events[e.Item] = e
		},
	}}
	h.stop = func() {} // until it has started
	s.t.Cleanup(func() {
		h.stop()
		checkAllIsOwn(s.t, h.cfg.Dir)
	})
	return h
}

func (s *swarm) addKeeper(adjust func(*host)) *host {
	h := s.newHost(fmt.Sprint("keeper", len(s.keepers)))
	if adjust != nil {
		adjust(h)
	}
	s.keepers = append(s.keepers, h)
	h.start()
	return h
}

// listen reserves a port for a host that has none, so that nothing takes it while the host is stopped.
func (h *host) listen() (*net.UDPConn, error) {
	port := h.addr.Port
	if port == 0 {
		port = testport.Reserve(h.swarm.t)
	}
	return net.ListenUDP("udp", &net.UDPAddr{IP: h.addr.IP, Port: port})
}

func (h *host) start() {
	t := h.swarm.t
	socket, err := h.listen()
	if err != nil {
		t.Fatal(err)
	}
	h.addr = socket.LocalAddr().(*net.UDPAddr)
	var conn net.PacketConn = socket
	if h.wrap != nil {
		conn = h.wrap(conn)
	}
	transport := &quic.Transport{Conn: conn}
	h.cfg.Transport = transport
	var run func(context.Context) error
	if h == h.swarm.origin {
		h.cfg.Fresh = h.swarm.link.Key == nil
		h.cfg.Link = invite.Link{Key: h.cfg.Key.Public().(ed25519.PublicKey), Origins: []invite.Address{invite.AddressOf(h.addr.AddrPort())}}
		h.swarm.link, h.origin = h.cfg.Link, archive.NewOrigin(h.cfg)
		run = h.origin.Run
	} else if h.cfg.Standby {
		h.origin = archive.NewOrigin(h.cfg)
		h.origin.ServeBridged(func(uint64) *chunk.Chunk { return h.bridged })
		run = h.origin.Run
	} else {
		h.peer = archive.NewPeer(h.cfg)
		h.peer.WholeShow = h.wholeShow
		run = h.peer.Run
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- run(ctx) }()
	h.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
		transport.Close()
		socket.Close()
		h.peer = nil
	})
}

func (h *host) wipe() {
	h.stop()
	must(h.swarm.t, os.RemoveAll(filepath.Join(h.cfg.Dir, archive.Folder)))
}

func (h *host) shelfFile(id store.ID) string {
	return filepath.Join(h.cfg.Dir, archive.Folder, "shelves", id.String())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *swarm) await(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(tick / 5) {
		if time.Now().After(deadline) {
			s.t.Fatalf("still waiting for this: %s", what)
		}
	}
}

// awaitKeepers waits until the origin and each running keeper know so many.
func (s *swarm) awaitKeepers(count int) {
	s.t.Helper()
	s.await("all know the keepers", func() bool {
		return s.origin.origin.Status().Keepers >= count &&
			!slices.ContainsFunc(s.keepers, func(h *host) bool { return h.peer != nil && h.peer.Status().Keepers < count })
	})
}

func (s *swarm) event(item string) (archive.Event, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, ok := s.events[item]
	return e, ok
}

func (s *swarm) archived(item string) archive.Event {
	s.t.Helper()
	s.await(item+" is archived", func() bool { _, ok := s.event(item); return ok })
	e, _ := s.event(item)
	return e
}

// holding looks at the disks of the running keepers, not at what they say.
func (s *swarm) holding(id store.ID, content []byte) (hosts []*host) {
	for _, h := range s.keepers {
		if data, err := os.ReadFile(h.shelfFile(id)); err == nil && h.peer != nil && bytes.HasSuffix(data, content) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (s *swarm) awaitCopies(id store.ID, content []byte, count int) []*host {
	s.t.Helper()
	s.await(fmt.Sprint(count, " copies"), func() bool { return len(s.holding(id, content)) >= count })
	return s.holding(id, content)
}

// freshLink asks a running keeper.
func (s *swarm) freshLink() invite.Link {
	running := slices.IndexFunc(s.keepers, func(h *host) bool { return h.peer != nil })
	link, err := invite.Parse(s.keepers[running].peer.Status().Link)
	must(s.t, err)
	return link
}

func noise(size int) []byte {
	data := make([]byte, size)
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	rand.NewChaCha8(seed).Read(data)
	return data
}

// frames writes files that have long been quiet, and returns their folder, named "night".
func frames(t testing.TB, files map[string][]byte) string {
	dir := filepath.Join(t.TempDir(), "night")
	for name, content := range files {
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, content, 0o600))
		must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	return dir
}

func (s *swarm) authority() station.Credentials {
	file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "east")
	must(s.t, err)
	a, err := station.ParseCredentials(file)
	must(s.t, err)
	return a
}

func (s *swarm) addAs(ctx context.Context, a station.Credentials, job station.AddJob, emit func(station.AddEvent)) error {
	caller, err := archive.Dial(ctx, a.Link, a.Key, "")
	if err != nil {
		return err
	}
	defer caller.Close()
	job.Telescope = a.Telescope
	depositor := a.Depositor(caller.Remote)
	depositor.Pause = tick / 3
	return station.Add(ctx, job, a.Link, depositor, emit)
}

// add archives files as east/night/NAME, and returns the receipt's path.
func (s *swarm) add(files map[string][]byte) string {
	s.t.Helper()
	receipt := filepath.Join(s.t.TempDir(), "receipt")
	must(s.t, s.addAs(s.t.Context(), s.authority(), station.AddJob{Paths: []string{frames(s.t, files)}, Receipt: receipt}, func(station.AddEvent) {}))
	return receipt
}

// getInto fetches with a new client, and returns each item's outcome.
func (s *swarm) getInto(dir string, link invite.Link, wanted ...string) map[string]error {
	s.t.Helper()
	caller, err := archive.Dial(s.t.Context(), link, nil, "")
	must(s.t, err)
	defer caller.Close()
	items, err := client.List(s.t.Context(), caller, catalogue.Filter{Wanted: wanted})
	must(s.t, err)
	root, err := os.OpenRoot(dir)
	must(s.t, err)
	defer root.Close()
	outcomes := map[string]error{}
	download := client.Download{Fetcher: caller.Fetcher, Root: root, Done: func(_ catalogue.Item, name string, err error) { outcomes[filepath.ToSlash(name)] = err }}
	download.Run(s.t.Context(), items)
	return outcomes
}

// expect fetches an item onto an empty disk and compares it.
func (s *swarm) expect(link invite.Link, item string, content []byte) {
	s.t.Helper()
	dir := s.t.TempDir()
	must(s.t, s.getInto(dir, link, item)[item])
	sameFile(s.t, filepath.Join(dir, item), content)
}

func sameFile(t testing.TB, path string, content []byte) {
	t.Helper()
	got, err := os.ReadFile(path)
	if must(t, err); !bytes.Equal(got, content) {
		t.Fatalf("%s has other bytes than were added", path)
	}
}

// show signs a chunk and gives it to the origin and, as the tree would, to viewers.
func (s *swarm) show(seq uint64, data []byte, viewers []*host) string {
	return s.showAt(1e18, seq, data, viewers)
}

// showAt is show for a chunk with the given time.
func (s *swarm) showAt(at unit.Instant, seq uint64, data []byte, viewers []*host) string {
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: at, Flags: chunk.Keyframe}, [][]byte{data})
	s.origin.origin.Chunk(c)
	for _, h := range viewers {
		h.peer.Chunk(c)
	}
	return catalogue.Stream + "/" + catalogue.ChunkName(c.Run, c.Seq)
}
