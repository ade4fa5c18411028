package archive_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

func TestFilesOfEveryShapeComeBack(t *testing.T) {
	s := newSwarm(t, 4)
	files := map[string][]byte{
		"empty": nil, "M42 [Hα] (1).fits": noise(store.PieceBytes), "deep/er/é.xml": noise(1000),
		"video.ser": noise(store.MaxBytes + 12345), "twin a": []byte("same"), "twin b": []byte("same"),
	}
	for i := range catalogue.MaxFiles + 10 {
		files[fmt.Sprint("side/", i)] = noise(i * 7)
	}
	path := s.add(files)
	s.add(map[string][]byte{"alone and empty": nil})
	files["alone and empty"] = nil
	s.origin.stop()

	// The receipt alone leads to the holders.
	f, err := os.Open(path)
	must(t, err)
	defer f.Close()
	r, err := station.ReadReceipt(f)
	must(t, err)
	dir := t.TempDir()
	outcomes := s.getInto(dir, r.Link, "east")
	if len(outcomes) != len(files) {
		t.Fatalf("%d items of %d", len(outcomes), len(files))
	}
	for name, content := range files {
		must(t, outcomes["east/night/"+name])
		sameFile(t, filepath.Join(dir, "east/night", name), content)
	}
}

// metered counts what a keeper receives.
type metered struct {
	net.PacketConn
	bytes *atomic.Int64
	at    func(total int64)
}

func (m metered) ReadFrom(p []byte) (int, net.Addr, error) {
	n, from, err := m.PacketConn.ReadFrom(p)
	m.at(m.bytes.Add(int64(n)))
	return n, from, err
}

func TestInterruptedAddAndGetResume(t *testing.T) {
	const size = 40 << 20
	s := newSwarm(t, 0)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var received atomic.Int64
	for range 3 {
		s.addKeeper(func(h *host) {
			h.wrap = func(c net.PacketConn) net.PacketConn {
				return metered{c, &received, func(total int64) {
					if total > 2*size {
						interrupt()
					}
				}}
			}
		})
	}
	s.awaitKeepers(3)
	content := noise(size)
	a, job := s.authority(), station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame.fits": content})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	if err := s.addAs(ctx, a, job, func(station.AddEvent) {}); err == nil {
		t.Fatal("it was not interrupted")
	}
	if _, ok := s.event(frame); ok {
		t.Fatal("archived when two thirds were sent")
	}
	must(t, s.addAs(t.Context(), a, job, func(station.AddEvent) {}))
	if copies := float64(received.Load()) / size; copies > 4.2 {
		t.Errorf("the keepers received %.1f copies, where starting again would take 5", copies)
	}

	// An interrupted fetch leaves a partial file. Here it is whole, but for one byte.
	dir := t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, "east/night"), 0o700))
	served := func() (total int64) {
		for _, h := range s.keepers {
			total += h.peer.Status().Keeper.ServedBytes
		}
		return total
	}
	id := s.archived(frame).Shelves[0]
	for _, h := range s.keepers {
		flip(t, h.shelfFile(id), 1)
	}
	if err := s.getInto(dir, s.link, frame)[frame]; !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("with the last piece rotten everywhere: %v", err)
	}
	flip(t, s.keepers[0].shelfFile(id), 1)
	before := served()
	must(t, s.getInto(dir, s.link, frame)[frame])
	sameFile(t, filepath.Join(dir, frame), content)
	if again := served() - before; again > size/4 {
		t.Errorf("resuming fetched %d bytes", again)
	}
}

func TestWatchWaitsUntilAFileIsQuiet(t *testing.T) {
	s := newSwarm(t, 3)
	dir := frames(t, map[string][]byte{"frame.fits": []byte("header")})
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	a, job := s.authority(), station.AddJob{Paths: []string{dir}, Receipt: filepath.Join(dir, "receipt"), Watch: true}
	go func() { done <- s.addAs(ctx, a, job, func(station.AddEvent) {}) }()
	var content []byte
	for range 12 {
		content = append(noise(10), content...)
		must(t, os.WriteFile(filepath.Join(dir, "frame.fits"), content, 0o600))
		time.Sleep(200 * time.Millisecond)
	}
	s.archived(frame)
	stop()
	must(t, <-done)
	out := t.TempDir()
	if got := s.getInto(out, s.link); len(got) != 1 {
		t.Fatalf("a half-written version, or the receipt, was added: %v", got)
	}
	sameFile(t, filepath.Join(out, frame), content)
}

func TestEveryVersionOfANameIsKept(t *testing.T) {
	s := newSwarm(t, 3)
	_, older := s.addFrame(100)
	_, newer := s.addFrame(200)
	dir := t.TempDir()
	for name, err := range s.getInto(dir, s.link) {
		if must(t, err); name == frame {
			sameFile(t, filepath.Join(dir, name), newer)
		} else {
			sameFile(t, filepath.Join(dir, name), older)
			older = nil
		}
	}
	if older != nil {
		t.Fatal("the older version is gone")
	}
}

func TestGetStaysInItsFolderAndOverwritesNothing(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(100)
	dir, outside := t.TempDir(), t.TempDir()
	if os.Symlink(outside, filepath.Join(dir, "east")) == nil {
		err := s.getInto(dir, s.link)[frame]
		if escaped, _ := os.ReadDir(outside); err == nil || len(escaped) > 0 {
			t.Fatalf("wrote %v outside: %v", escaped, err)
		}
	}
	dir = t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, "east/night"), 0o700))
	must(t, os.WriteFile(filepath.Join(dir, frame), []byte("mine"), 0o600))
	if err := s.getInto(dir, s.link)[frame]; !errors.Is(err, client.ErrDiffers) {
		t.Fatal(err)
	}
	sameFile(t, filepath.Join(dir, frame), []byte("mine"))
}

func TestNobodyWithoutAGrantCanAdd(t *testing.T) {
	s := newSwarm(t, 3)
	genuine := s.authority()
	_, stranger, _ := ed25519.GenerateKey(nil)
	entry := catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{Size: 1}}, Files: []catalogue.File{{Name: "x", Size: 1}}}
	for name, a := range map[string]station.Credentials{
		"none":        {Key: stranger},
		"another's":   {Key: stranger, Grant: genuine.Grant},
		"self-signed": {Key: stranger, Grant: catalogue.NewGrant(stranger, identity.KeyOf(stranger), "east")},
	} {
		client, err := archive.Dial(t.Context(), s.link, a.Key, "")
		must(t, err)
		defer client.Close()
		keeper := rpc.Contact{Addr: s.keepers[0].addr.AddrPort()}
		_, begin := rpc.Begin.Call(t.Context(), client.Endpoint, keeper, rpc.BeginRequest{Manifest: store.Describe([]byte("x")), Grant: a.Grant})
		_, keep := rpc.KeepChunk.Call(t.Context(), client.Endpoint, keeper, rpc.ChunkRef{})
		_, register := a.Depositor(client.Remote).Register(t.Context(), &entry)
		for _, err := range []error{begin, keep, register} {
			if !errors.Is(err, rpc.ErrRefused) {
				t.Errorf("grant %s: %v", name, err)
			}
		}
		forged := catalogue.Sign(stranger, catalogue.Position{Run: 1}, &entry)
		if count, err := rpc.Replicate.Call(t.Context(), client.Endpoint, keeper, rpc.ReplicateRequest{Run: 1, Entries: []catalogue.Signed{forged}}); err == nil || count > 0 {
			t.Errorf("a keeper took a forged entry")
		}
	}
	client, err := archive.Dial(t.Context(), s.link, genuine.Key, "")
	must(t, err)
	defer client.Close()
	for _, change := range []func(*catalogue.Entry){
		func(e *catalogue.Entry) { e.Telescope = "west" },
		func(e *catalogue.Entry) { e.Telescope = catalogue.Stream },
		func(e *catalogue.Entry) { e.Files = []catalogue.File{{Name: "../x", Size: 1}} },
	} {
		e := entry
		change(&e)
		if _, err := genuine.Depositor(client.Remote).Register(t.Context(), &e); !errors.Is(err, rpc.ErrRefused) {
			t.Errorf("%+v: %v", e, err)
		}
	}
	// Naming holders that do not hold it archives nothing.
	for _, h := range s.keepers {
		entry.Shelves[0].Holders = append(entry.Shelves[0].Holders, catalogue.Holder{Key: identity.KeyOf(h.cfg.Key), Addr: h.addr.AddrPort()})
	}
	if reply, err := genuine.Depositor(client.Remote).Register(t.Context(), &entry); err != nil || reply.Entry != nil || s.origin.origin.Status().Items > 0 {
		t.Errorf("archived with no acks: %v", err)
	}
}

func TestOnlyTheOriginsScopeIsDialled(t *testing.T) {
	for origin, allowed := range map[string][]string{
		"203.0.113.1:1": {"198.51.100.7:1"},
		"10.0.0.1:1":    {"198.51.100.7:1", "192.168.1.1:1"},
		"127.0.0.1:1":   {"198.51.100.7:1", "127.0.0.2:1", "[::ffff:127.0.0.2]:1"},
	} {
		// Names only: nothing here opens a socket.
		network := rpc.NewNetwork(invite.Link{
			Origins: []invite.Address{invite.AddressOf(netip.MustParseAddrPort(origin))},
			Keepers: []invite.Address{{Host: "127.0.0.2", Port: 1}},
		})
		network.Resolve(t.Context(), rpc.QUIC{})
		for _, text := range []string{"198.51.100.7:1", "192.168.1.1:1", "127.0.0.2:1", "[::ffff:127.0.0.2]:1", "[fe80::1]:1", "224.0.0.1:1", "0.0.0.0:1", "198.51.100.7:0"} {
			if got := network.Allowed(netip.MustParseAddrPort(text)); got != slices.Contains(allowed, text) {
				t.Errorf("with the origin at %s, %s is allowed: %v", origin, text, got)
			}
		}
	}
	// An endpoint asks before every dial. The forbidden address is this test's own socket.
	listener, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	_, key, _ := ed25519.GenerateKey(nil)
	socket, closeSocket, err := rpc.OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer closeSocket()
	endpoint, err := rpc.NewEndpoint(rpc.Config{Socket: socket, Key: key, Allowed: func(netip.AddrPort) bool { return false }})
	must(t, err)
	defer endpoint.Close()
	_, err = rpc.Held.Call(t.Context(), endpoint, rpc.Contact{Addr: listener.LocalAddr().(*net.UDPAddr).AddrPort()}, nil)
	listener.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, _ := listener.Read(make([]byte, 2000)); n > 0 || !errors.Is(err, rpc.ErrUnreachable) {
		t.Fatalf("%d bytes were sent: %v", n, err)
	}
}

func TestAddAtTheOriginAndBrowseFromAnyPeer(t *testing.T) {
	s := newSwarm(t, 3)
	content := noise(2 << 20)
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, map[string][]byte{`<b> "1".html`: content})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	must(t, archive.AddAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(station.AddEvent) {}))
	job.Paths = []string{s.origin.cfg.Dir}
	if archive.AddAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(station.AddEvent) {}) == nil {
		t.Error("the folder with the origin's key was not refused")
	}
	viewer := s.addKeeper(func(h *host) { h.cfg.KeepBytes = 0 })

	for _, handler := range []http.Handler{viewer.peer.Handler(), s.keepers[0].peer.Handler(), s.origin.origin.Handler()} {
		get := func(path, byteRange string) (*http.Response, []byte) {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "GET", path, nil)
			r.Header.Set("Range", byteRange)
			handler.ServeHTTP(w, r)
			body, _ := io.ReadAll(w.Body)
			return w.Result(), body
		}
		var list struct{ Items []struct{ URL string } }
		if _, body := get("/archive/items?telescope=EAST", ""); json.Unmarshal(body, &list) != nil || len(list.Items) != 1 {
			t.Fatalf("the list, which must not hold the origin's own folder: %s", body)
		}
		if response, body := get(list.Items[0].URL, ""); !slices.Equal(body, content) || response.Header.Get("Content-Type") != "application/octet-stream" {
			t.Errorf("the whole file: %v", response)
		}
		if response, body := get(list.Items[0].URL, "bytes=262000-900000"); response.StatusCode != http.StatusPartialContent || !slices.Equal(body, content[262000:900001]) {
			t.Errorf("a range: %v", response)
		}
		for path, status := range map[string]int{"/archive/items?from=noon": 400, "/archive/items?limit=-1": 400, "/archive/file/abc/x": 404, fmt.Sprintf("/archive/file/%064d/x", 0): 404} {
			if response, _ := get(path, ""); response.StatusCode != status {
				t.Errorf("%s: %d", path, response.StatusCode)
			}
		}
	}
}
