package peer

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

func TestACrowdedPeerFeedsItsChildrenAndTakesMore(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	port := listen(t)
	link := tree.Config{Origins: []netip.AddrPort{port.Addr()}}
	cfg := tree.OriginConfig{Config: link, Key: key, Rate: 2 * unit.Mbps, Began: unit.Instant(time.Now().UnixNano()), Reserve: func(uint64) {}}
	cfg.Upload = 1000 * unit.Mbps
	origin := run(t, Config{Socket: port, Broadcast: public, Sink: new(lastChunk), Origin: &failover.BroadcasterConfig{OriginConfig: cfg}})

	var children []*lastChunk
	for _, phase := range []struct {
		name  string
		lanes int
	}{{"few", 0}, {"crowded", hugeLanes}, {"few again", 0}} {
		origin.openLanes(phase.lanes)
		for origin.crowd.on.Load() != (phase.lanes > 0) {
			time.Sleep(loadEvery)
		}
		children = append(children, new(lastChunk))
		run(t, Config{Socket: listen(t), Broadcast: public, Sink: children[len(children)-1], Viewer: &tree.ViewerConfig{Config: link, Leaf: true}})
		text := strings.Repeat(phase.name, 2000)
		for began := time.Now(); slices.ContainsFunc(children, func(c *lastChunk) bool { return c.text() != text }); time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatalf("with %d more lanes, a child does not play", phase.lanes)
			}
			origin.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
				node.Feed.BeginChunk(now, true)
				node.Feed.Write(now, []byte(text))
				node.Feed.EndChunk(now)
			})
		}
	}
}

// openLanes leaves the peer with so many dials that its node knows nothing of. They have no address, and so go nowhere.
func (p *Peer) openLanes(count int) {
	p.Do(func(tree.Node, unit.Instant) {
		for name := range wire.ConnID(hugeLanes) {
			p.endpoint.Forget(name + 1)
			if int(name) < count {
				p.endpoint.Send(&wire.Packet{Local: name + 1, Msg: &wire.Dial{}})
			}
		}
	})
}
