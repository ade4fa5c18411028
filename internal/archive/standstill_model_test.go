package archive_test

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/invite"
	"umbra/lab/memnet"
)

var standstillSeeds = flag.Int("standstill-seeds", 2, "how many schedules TestKeepersWithRoomNeverStandStill plays")

const (
	// A schedule lists at most listedBytes. A roomy keeper's pledge takes all of those, and one half beside them.
	listedBytes = 3 * store.MinHalvedBytes
	roomyPledge = listedBytes + store.MinHalvedBytes
	// standstillAfter is on the fake clock.
	standstillAfter = 10 * time.Minute
)

// A real origin and real keepers run on a fake clock and a network in memory. The seed picks what happens to them. Three
// keepers that stay always have room for all that is listed, so every upload, repair and retirement must finish.
func TestKeepersWithRoomNeverStandStill(t *testing.T) {
	for seed := range uint64(*standstillSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newRoomModel(t, seed)
				m.keepThreeRoomy()
				for range m.rand.IntN(6) {
					m.join(m.anyPledge())
				}
				time.Sleep(time.Minute)
				for range 5 {
					m.addFile()
					m.lost = 0
					for range 1 + m.rand.IntN(4) {
						m.disturb()
						time.Sleep(time.Duration(m.rand.IntN(3)*m.rand.IntN(20)) * time.Second)
					}
					m.settle()
				}
			})
		})
	}
}

type roomModel struct {
	t                *testing.T
	rand             *rand.Rand
	network          memnet.Network
	key              ed25519.PrivateKey
	link             invite.Link
	joined           int
	staying, leaving []*modelKeeper
	listed           []store.ID
	unspent          int // of listedBytes
	lost             int // keepers, since all was last in order
}

type modelKeeper struct {
	*keeper.Keeper
	name   string
	pledge keeper.Pledge
	stop   func()
}

func (h *modelKeeper) has(id store.ID) bool {
	_, err := h.FS.Size(id.Path())
	return err == nil
}

// memorySocket is a port on the network in memory.
type memorySocket struct {
	rpc.QUIC
	line *memnet.Host
}

func socketOn(line *memnet.Host) memorySocket {
	return memorySocket{rpc.QUIC{Transport: &quic.Transport{Conn: line}}, line}
}

func (s memorySocket) OnNewPort() (rpc.Socket, func(), error) {
	other := socketOn(s.line.NewPort())
	return other, func() { other.Transport.Close() }, nil
}

type noBootNote struct{}

func (noBootNote) Load() []byte       { return nil }
func (noBootNote) Store([]byte) error { return nil }

func newRoomModel(t *testing.T, seed uint64) *roomModel {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
	m := &roomModel{t: t, rand: rand.New(rand.NewPCG(seed, 0)), unspent: listedBytes}
	cfg := m.newNode("origin")
	cfg.Fresh, cfg.Link = true, invite.Link{Key: cfg.Key.Public().(ed25519.PublicKey), Origins: []invite.Address{invite.AddressOf(cfg.Socket.(memorySocket).line.Addr)}}
	m.key, m.link = cfg.Key, cfg.Link
	feed := registrar.NewFeed()
	feed.BootNote, feed.AwakeNote, feed.Uptime = noBootNote{}, noBootNote{}, func() time.Duration { return 0 }
	t.Cleanup(func() { feed.Close() })
	origin, err := registrar.Open(t.Context(), cfg, feed, func(registrar.Archived) {})
	must(t, err)
	m.run(cfg, origin.Run)
	return m
}

func (m *roomModel) newNode(name string) membership.Config {
	_, key, _ := ed25519.GenerateKey(nil)
	return membership.Config{
		FS: fakedisk.New(), Socket: socketOn(m.network.Add(0, 0)), Key: key, Link: m.link, Machine: placement.Machine(key[32:]),
		Tick: membership.DefaultTick, Log: slog.New(slog.NewTextHandler(m.t.Output(), nil)).With("host", name),
	}
}

// run starts a node. To its peers, stop looks like a power cut.
func (m *roomModel) run(cfg membership.Config, work func(context.Context, ...func(context.Context)) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	socket, done := cfg.Socket.(memorySocket), make(chan error)
	go func() { done <- work(ctx) }()
	stop = sync.OnceFunc(func() {
		socket.line.Cut.Store(true)
		cancel()
		if err := <-done; err != nil {
			m.t.Error(err)
		}
		socket.Transport.Close()
	})
	m.t.Cleanup(stop)
	return stop
}

func (m *roomModel) anyPledge() int64 { return 1<<20 + m.rand.Int64N(roomyPledge) }

func (m *roomModel) join(pledge int64) {
	m.joined++
	h, steady := &modelKeeper{name: fmt.Sprint("keeper", m.joined)}, m.rand.IntN(2) == 0
	m.t.Logf("%s joins with %d bytes, steady: %v", h.name, pledge, steady)
	h.pledge.Conduct = keeper.Honest{}
	h.pledge.Quota.Store(pledge)
	cfg := m.newNode(h.name)
	opened, err := keeper.Open(m.t.Context(), keeper.Config{Config: cfg, Pledge: &h.pledge, AlwaysOn: steady, Spare: func() float64 { return 0 }})
	must(m.t, err)
	h.Keeper, h.stop, m.staying = opened, m.run(cfg, opened.Run), append(m.staying, h)
}

func (m *roomModel) keepThreeRoomy() {
	roomy := slices.DeleteFunc(slices.Clone(m.staying), func(h *modelKeeper) bool { return h.pledge.Quota.Load() < roomyPledge })
	for range placement.Quorum - len(roomy) {
		m.join(roomyPledge)
	}
}

// asStation runs a new program of a station.
func (m *roomModel) asStation(telescope string, work func(context.Context, *upload.Depositor) error) error {
	file, err := station.Authorise(m.key, m.link, telescope)
	must(m.t, err)
	east, err := station.ParseCredentials(file)
	must(m.t, err)
	socket := socketOn(m.network.Add(0, 0))
	defer socket.Transport.Close()
	ctx, cancel := context.WithTimeout(m.t.Context(), standstillAfter)
	defer cancel()
	caller, err := archive.DialFrom(ctx, socket, m.link, east.Key)
	must(m.t, err)
	defer caller.Close()
	return work(ctx, east.Depositor(caller.Remote))
}

func (m *roomModel) add(telescope string, content []byte) error {
	night := frames(m.t, map[string][]byte{store.Describe(content).ID().String(): content})
	job := station.AddJob{Telescope: telescope, Paths: []string{night}, Receipt: filepath.Join(m.t.TempDir(), "receipt")}
	return m.asStation(telescope, func(ctx context.Context, d *upload.Depositor) error { return station.Add(ctx, job, m.link, d, ignore) })
}

func (m *roomModel) addFile() {
	size := min(m.unspent, []int{1, store.MinHalvedBytes}[m.rand.IntN(2)]+m.rand.IntN(1<<20))
	if size == 0 {
		return
	}
	content := noise(size)
	id := store.Describe(content).ID()
	m.t.Logf("a station adds %d bytes as %v", size, id)
	must(m.t, m.add("east", content))
	m.listed, m.unspent = append(m.listed, id), m.unspent-size
}

func (m *roomModel) disturb() {
	i := m.rand.IntN(len(m.staying))
	switch h, fault := m.staying[i], m.rand.IntN(6); {
	case fault == 0 && m.lost < placement.Quorum-1:
		m.t.Logf("%s is lost", h.name)
		m.staying, m.lost = slices.Delete(m.staying, i, i+1), m.lost+1
		h.stop()
	case fault <= 2:
		m.t.Logf("%s retires", h.name)
		m.staying, m.leaving = slices.Delete(m.staying, i, i+1), append(m.leaving, h)
		h.pledge.Retiring.Store(true)
	case fault == 3:
		h.pledge.Quota.Store(m.anyPledge())
		m.t.Logf("%s now lends %d bytes", h.name, h.pledge.Quota.Load())
	case fault == 4:
		m.join(m.anyPledge())
	default:
		content := noise(1 + m.rand.IntN(2*store.MinHalvedBytes))
		err := m.asStation("east", func(ctx context.Context, d *upload.Depositor) error {
			return d.Place(ctx, &upload.PendingShelf{Manifest: store.Describe(content), Read: upload.BytesSource(content)})
		})
		m.t.Logf("a station abandons an upload of %d bytes (%v)", len(content), err)
	}
	m.keepThreeRoomy()
}

// unfinished says what the keepers have yet to do.
func (m *roomModel) unfinished() (work []string) {
	m.leaving = slices.DeleteFunc(m.leaving, func(h *modelKeeper) bool {
		retired := h.Status().Retired
		if retired {
			h.stop()
		} else {
			work = append(work, h.name+" has not retired")
		}
		return retired
	})
	for _, h := range m.staying {
		if used := h.Status().UsedBytes; used > h.pledge.Quota.Load() {
			work = append(work, fmt.Sprintf("%s holds %d bytes, which is over its pledge", h.name, used))
		}
	}
	for _, id := range m.listed {
		lacks := func(h *modelKeeper) bool { return !h.has(id) }
		if copies := len(slices.DeleteFunc(slices.Clone(m.staying), lacks)); copies < placement.Quorum {
			work = append(work, fmt.Sprintf("%v has %d whole copies", id, copies))
		}
	}
	return work
}

func (m *roomModel) settle() {
	for began := time.Now(); ; time.Sleep(10 * time.Second) {
		work := m.unfinished()
		if len(work) == 0 {
			m.t.Logf("all is in order after %v", time.Since(began))
			return
		}
		if time.Since(began) > standstillAfter {
			for _, h := range slices.Concat(m.staying, m.leaving) {
				m.t.Logf("%s: %+v", h.name, h.Status())
			}
			m.t.Fatalf("after %v: %q", standstillAfter, work)
		}
	}
}
