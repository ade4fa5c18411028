package peer

import (
	"crypto/ed25519"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

type lastState struct {
	lastChunk
	state atomic.Value
}

func (l *lastState) State(s playout.State) { l.state.Store(s) }

// A resting peer would not hear of a reopening, so a gateway must not go on with what it last knew.
func TestARestingPeerCallsEachPictureBehindAlsoAfterAnEnd(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	port := listen(t)
	link := tree.Config{Origins: []netip.AddrPort{port.Addr()}}
	cfg := tree.OriginConfig{Config: link, Key: key, Rate: 2 * unit.Mbps, SmallRate: 300 * unit.Kbps, Began: unit.Instant(time.Now().UnixNano()), Reserve: func(uint64) {}}
	cfg.Upload = 20 * unit.Mbps
	origin := run(t, Config{Socket: port, Broadcast: public, Sink: new(lastChunk), Origin: &failover.BroadcasterConfig{OriginConfig: cfg}})
	origin.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { node.SetEnded(now, true) })
	var full, small lastState
	gateway := run(t, Config{Socket: listen(t), Broadcast: public, Sink: &full, SmallSink: new(lastChunk), WholeSmall: &small, Viewer: &tree.ViewerConfig{Config: link, Leaf: true}})
	for _, want := range []playout.State{playout.Ended, playout.Behind} {
		for began := time.Now(); full.state.Load() != want || want == playout.Behind && small.state.Load() != want; time.Sleep(50 * time.Millisecond) {
			if gateway.Rest(want == playout.Behind); time.Since(began) > 30*time.Second {
				t.Fatalf("the pictures are %v and %v, and not %v", full.state.Load(), small.state.Load(), want)
			}
		}
	}
}
