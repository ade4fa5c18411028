package pictures

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// outbox is one end of a line with no loss.
type outbox struct {
	recorder
	id   identity.ID
	addr netip.AddrPort
	sent []wire.Packet
	last *chunk.Chunk
}

func newOutbox(name identity.Name, addr string) *outbox {
	return &outbox{recorder: recorder{events: new([]string)}, id: identity.ID{Name: name, Rest: 1}, addr: netip.MustParseAddrPort(addr)}
}

func (o *outbox) Send(p *wire.Packet) { o.sent = append(o.sent, *p) }
func (*outbox) Forget(wire.ConnID)    {}
func (o *outbox) Play(c *chunk.Chunk) { o.last = c }

// deliver gives a node all that was sent, as packets of the given picture.
func (o *outbox) deliver(now unit.Instant, to tree.Node, as chunk.Picture) {
	for _, p := range o.sent {
		p.Addr, p.Local, p.Remote, p.Peer, p.Picture = o.addr, p.Remote, p.Local, o.id, as
		to.Receive(now, &p)
	}
	o.sent = nil
}

// watch has a viewer ask for one picture, from a parent that serves it the origin's own tree of the same or the other.
func watch(wanted, served chunk.Picture) (last *chunk.Chunk, forged int) {
	const step = 10 * time.Millisecond
	now, key := unit.Instant(1_800_000_000*time.Second), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	above, below := newOutbox(1, "203.0.113.1:7000"), newOutbox(2, "203.0.113.2:7000")
	cfg := tree.Config{Self: above.id, Origins: []netip.AddrPort{above.addr}, Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey)), Upload: 20 * unit.Mbps}
	origin := NewOrigin(now, failover.BroadcasterConfig{OriginConfig: tree.OriginConfig{
		Config: cfg, Key: key, Rate: 2 * unit.Mbps, SmallRate: 300 * unit.Kbps, Began: now, Reserve: func(uint64) {},
	}}, above)
	cfg.Self, cfg.Seed[0], cfg.Picture, cfg.Verifier = below.id, 1, wanted, wanted.Verifier(cfg.Verifier)
	viewer := tree.NewViewer(now, tree.ViewerConfig{Config: cfg}, below)
	for passed := time.Duration(0); passed < 8*time.Second; passed, now = passed+step, now.Add(step) {
		origin.Advance(now)
		if passed%time.Second == time.Second/2 {
			origin.Full.Feed.BeginChunk(now, true)
			origin.Full.Feed.Write(now, []byte("full"))
			origin.Full.Feed.EndChunk(now)
			origin.AddSmall(above.last.Header, []byte("small"))
		}
		above.deliver(now, viewer, wanted)
		viewer.Advance(now)
		below.deliver(now, origin, served)
	}
	return below.last, viewer.Status(now).Counters.Forged
}

func TestAParentThatPassesOnePictureOffAsTheOtherIsCaught(t *testing.T) {
	for wanted := range chunk.Pictures {
		for served := range chunk.Pictures {
			last, forged := watch(wanted, served)
			if wanted == served && (last == nil || string(last.Bytes()) != wanted.String() || forged > 0) || wanted != served && (last != nil || forged == 0) {
				t.Errorf("a viewer that wanted the %s picture and got the %s one found %d forged slices, and played %v", wanted, served, forged, last)
			}
		}
	}
}
