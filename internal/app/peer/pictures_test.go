package peer

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/socket"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// lastChunk is a playout.Sink that keeps the newest chunk.
type lastChunk struct{ atomic.Pointer[chunk.Chunk] }

func (*lastChunk) State(playout.State)   {}
func (*lastChunk) Gap(_, _ uint64)       {}
func (l *lastChunk) Play(c *chunk.Chunk) { l.Store(c) }

func (l *lastChunk) text() string {
	if c := l.Load(); c != nil {
		return string(c.Bytes())
	}
	return ""
}

func listen(t *testing.T) *socket.Socket {
	s, err := socket.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// run starts a peer that lasts as long as the test.
func run(t *testing.T, cfg Config) *Peer {
	_, cfg.Key, _ = ed25519.GenerateKey(nil)
	cfg.Wall = func(t time.Time) time.Time { return t }
	p, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
	p.Status() // its first turn
	return p
}

func TestOnePortCarriesBothPictures(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	port := listen(t)
	link := tree.Config{Origins: []netip.AddrPort{port.Addr()}}
	var signed lastChunk
	cfg := tree.OriginConfig{Config: link, Key: key, Rate: 2 * unit.Mbps, SmallRate: 300 * unit.Kbps, Began: unit.Instant(time.Now().UnixNano()), Reserve: func(uint64) {}}
	cfg.Upload = 4 * unit.Mbps // one place for the full picture
	origin := run(t, Config{Socket: port, Broadcast: public, Sink: &signed, Origin: &failover.BroadcasterConfig{OriginConfig: cfg}})
	for picture := range chunk.Pictures {
		var played [chunk.Pictures]lastChunk
		run(t, Config{Socket: listen(t), Broadcast: public, Sink: &played[chunk.Full], SmallSink: &played[chunk.Small], Viewer: &tree.ViewerConfig{Config: link, Leaf: true}})
		for began := time.Now(); played[picture].text() != picture.String(); time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the viewer that should get the %s picture played %q and %q", picture, played[chunk.Full].text(), played[chunk.Small].text())
			}
			origin.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
				node.Feed.BeginChunk(now, true)
				node.Feed.Write(now, []byte("full"))
				node.Feed.EndChunk(now)
			})
			if full := signed.Load(); full != nil {
				origin.AddSmall(full.Header, []byte("small"))
			}
		}
	}
}
